package api

import (
	"strings"
	"time"
)

const (
	// MaxJobWeight is the highest Job.weight.
	MaxJobWeight = 1000
	// ImportReportInterval is the period of a running importer's ReportImport calls.
	ImportReportInterval = 5 * time.Second
)

// Label returns the state's name in lower case, such as "paused".
func (s JobState) Label() string {
	return strings.ToLower(strings.TrimPrefix(s.String(), "JOB_STATE_"))
}

// MarshalText returns Label, as the JSON of the CLI has it.
func (s JobState) MarshalText() ([]byte, error) { return []byte(s.Label()), nil }

// UnmarshalText is the inverse of MarshalText.
func (s *JobState) UnmarshalText(label []byte) error {
	value, isKnown := JobState_value["JOB_STATE_"+strings.ToUpper(string(label))]
	if *s = JobState(value); !isKnown {
		return Refusedf(Code_CODE_INVALID_ARGUMENT, "invalid job state %.140q", label)
	}
	return nil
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
func (j *Job) HasActivity() bool {
	return j.LastActivityUnixMs != 0 || j.UploadsInFlight > 0 || len(j.Runs) > 0
}

// GetLastEventUnixMs returns the time of the job's last activity, change or report.
func (j *Job) GetLastEventUnixMs() int64 {
	lastUnixMs := max(j.LastActivityUnixMs, j.ChangeTimeUnixMs)
	for _, run := range j.Runs {
		lastUnixMs = max(lastUnixMs, run.ReportTimeUnixMs)
	}
	return lastUnixMs
}
