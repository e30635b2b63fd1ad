package control

import (
	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// maxKeptErrors is the number of verification errors whose text the catalog keeps.
const maxKeptErrors = 10

// verificationState holds the results of the Verify calls.
type verificationState struct {
	record *metapb.Verification
	status *api.VerificationStatus // derived from record
	// isUnsaved is set while the catalog lacks record.
	isUnsaved bool
}

func newVerificationState(record *metapb.Verification) verificationState {
	if record == nil {
		return verificationState{}
	}
	status := &api.VerificationStatus{LastTimeUnixMs: record.LastTimeUnixMs, LastPrefix: record.LastPrefix, LastResult: record.LastResult}
	for _, failure := range record.Failures {
		status.ErrorCount += failure.ErrorCount
		if failure.GroupId != 0 {
			status.FailedGroupCount++
		}
		if failure.FirstError != "" && len(status.Errors) < maxKeptErrors {
			status.Errors = append(status.Errors, failure.FirstError)
		}
	}
	return verificationState{record: record, status: status}
}

// VerificationRun is the outcome of one Verify call.
type VerificationRun struct {
	Prefix string
	// PriorRunCount is GetVerificationRunCount from before the call's first check.
	PriorRunCount uint64
	Result        *api.VerifyResponse
	// CheckedIDs holds the groups that have a verdict.
	CheckedIDs map[uint64]bool
	// Failures has at most one entry for each group ID.
	Failures []*metapb.VerificationFailure
}

// GetVerificationRunCount returns the number of recorded Verify calls.
func (c *Controller) GetVerificationRunCount() uint64 { return c.verification.record.GetRunCount() }

// RecordVerification adds a call's failures. An earlier failure stays unless the call
// began after it and checked its group again. Every call checks the nodes, and
// only a call without a prefix can tell that nothing is left of a deleted group.
func (c *Controller) RecordVerification(run VerificationRun) {
	record := &metapb.Verification{
		RunCount: c.GetVerificationRunCount() + 1, LastTimeUnixMs: c.now.UnixMilli(), LastPrefix: run.Prefix, LastResult: run.Result.CloneVT(),
	}
	record.LastResult.Errors = nil
	hasFailed := map[uint64]bool{}
	for _, failure := range run.Failures {
		failure.RunNumber, hasFailed[failure.GroupId] = record.RunCount, true
		record.Failures = append(record.Failures, failure)
	}
	for _, failure := range c.verification.record.GetFailures() {
		isCovered := failure.GroupId == 0 || run.Prefix == "" || run.CheckedIDs[failure.GroupId]
		if !hasFailed[failure.GroupId] && (!isCovered || failure.RunNumber > run.PriorRunCount) {
			record.Failures = append(record.Failures, failure.CloneVT())
		}
	}
	textCount := 0
	for _, failure := range record.Failures {
		if failure.FirstError != "" {
			if textCount++; textCount > maxKeptErrors {
				failure.FirstError = ""
			}
		}
	}
	c.verification = newVerificationState(record)
	c.verification.isUnsaved = true
}

// saveVerification waits for cluster version 2, because an older binary would drop
// the record from its snapshot of the catalog. Until then only this controller has it.
func (c *Controller) saveVerification() {
	if c.verification.isUnsaved && c.activeVersion >= pb.ClusterVersion2 {
		c.mutation.Verification, c.verification.isUnsaved = c.verification.record, false
	}
}
