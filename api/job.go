package api

import "strings"

// MaxJobWeight is the highest Job.weight.
const MaxJobWeight = 1000

// Label returns the state's name in lower case, such as "paused".
func (s JobState) Label() string {
	return strings.ToLower(strings.TrimPrefix(s.String(), "JOB_STATE_"))
}

// Validate checks the request's fields.
func (r *SetJobRequest) Validate() error {
	switch state := r.GetState(); {
	case r.JobId == "":
		return Refusedf(Code_CODE_INVALID_ARGUMENT, "the job ID is empty: imports without one have no settings")
	case state < JobState_JOB_STATE_RUNNING || state > JobState_JOB_STATE_CANCELLED:
		return Refusedf(Code_CODE_INVALID_ARGUMENT, "invalid job state %s: expected running, paused or cancelled", state.Label())
	case r.Weight != nil && (*r.Weight < 1 || *r.Weight > MaxJobWeight):
		return Refusedf(Code_CODE_INVALID_ARGUMENT, "invalid job weight %d: expected 1 to %d", *r.Weight, MaxJobWeight)
	}
	return ValidateJobID(r.JobId)
}

// HasActivity reports whether any node has had a request of the job.
func (j *Job) HasActivity() bool { return j.LastActivityUnixMs != 0 || j.UploadsInFlight > 0 }
