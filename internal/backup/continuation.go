package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/backup/backuppb"
)

// continuation is how a group relates to the previous copy of its name.
type continuation int

const (
	// continuationBroken means that the copy may hold a record that the group has lost.
	continuationBroken continuation = iota
	// continuationUnconfirmed means that the group lacks the copy's records, after a truncation or a rollback.
	continuationUnconfirmed
	continuationAccepted
	// continuationSameLog means that the group is the saved one, and has the copy's last record.
	continuationSameLog
)

// checkContinuation compares the group, whose status saved holds, with the copy that previous reads.
// isLost means that the copy has a loss marker, so that another group may have its ID.
func (s *groupSaver) checkContinuation(ctx context.Context, previous *copyReader, saved *backuppb.GroupCopy, isLost bool) (continuation, error) {
	former, status := previous.saved.Status, saved.Status
	if former.NextOffset == 0 {
		return continuationAccepted, nil
	}
	// Only a descendant can have truncated the saved records that it lacks. A recovery that loses the first records leaves none.
	// One that loses later records issues their offsets again, so it must have kept the saved ones that the group now lacks.
	truncatedEnd := min(status.FirstOffset, former.NextOffset)
	isSameGroup := s.isSameGroup(former)
	hasReusedID := !isSameGroup && former.GroupId == status.GroupId
	hadTruncatedRecords := isSameGroup || truncatedEnd <= former.FirstOffset || findRecoveredEnd(former, s.lastKeyPage.KeptLogs) >= truncatedEnd
	restoreID := previous.computeRestoreID()
	isRestored := bytes.Equal(status.Restore.GetId(), restoreID) || findRestoredEnd(restoreID, s.lastKeyPage) >= max(truncatedEnd, 1)
	isDescendant := isRestored || (!isLost && !hasReusedID && hadTruncatedRecords && getOriginalGroupID(previous.saved) == getOriginalGroupID(saved))
	holdsSavedRange := status.FirstOffset <= former.FirstOffset && former.FirstOffset < former.NextOffset
	if status.NextOffset < former.NextOffset || (!isDescendant && !holdsSavedRange) {
		return continuationBroken, nil
	}
	// A recovery or a restore can replace any record. One group's log changes only at its end, if disk images roll it back.
	fromOffset := max(former.FirstOffset, status.FirstOffset)
	if isSameGroup {
		fromOffset = max(fromOffset, former.NextOffset-1)
	}
	if fromOffset >= former.NextOffset && (isRestored || former.FirstOffset == former.NextOffset) {
		return continuationAccepted, nil
	} else if fromOffset >= former.NextOffset {
		return compareLeaderTokens(former, s.lastKeyPage.LeaderHistory), nil
	}
	var readError error
	compareRecords := func(fromOffset uint64) error {
		readRecord := newRecordReader(ctx, s.group, fromOffset, s.reportProgress)
		return previous.visitRecords(fromOffset, func(expected *api.Record) error {
			var actual *api.Record
			// Equal times tell one log from another with the same bytes. Restores and recoveries keep them.
			if actual, readError = readRecord(); readError != nil || !isSameRecord(expected, actual) || expected.TimeUnixMs != actual.TimeUnixMs {
				return errStopVisit
			}
			return nil
		})
	}
	err := compareRecords(fromOffset)
	if err != nil && !errors.Is(err, errStopVisit) && isSameGroup {
		err = compareRecords(max(former.FirstOffset, status.FirstOffset)) // The records before the damage still show a rollback.
	}
	switch {
	case s.checkCopyReadable(err) != nil:
		return continuationBroken, s.checkCopyReadable(err)
	case errors.Is(err, errStopVisit), err != nil && (!isSameGroup || isLost):
		return continuationBroken, readError
	case err == nil && isSameGroup:
		return continuationSameLog, nil
	case err == nil:
		return continuationAccepted, nil
	}
	// A damaged copy of the same group is fetched again.
	return compareLeaderTokens(former, s.lastKeyPage.LeaderHistory), nil
}

// compareLeaderTokens checks a group without reading a record. Two logs agree through an offset that one leader has issued in both.
func compareLeaderTokens(former *api.GroupStatus, history *api.LeaderHistory) continuation {
	switch expected, actual := loadIdentity(former).GetLeaderToken(), findLeaderToken(history, former.NextOffset); {
	case expected == 0, actual == 0 && history != nil:
		return continuationUnconfirmed
	case expected == actual:
		return continuationAccepted
	}
	return continuationBroken
}

// checkCopyReadable fails if err is a failed read of the previous copy, which may therefore be intact and the only one.
func (s *groupSaver) checkCopyReadable(err error) error {
	if !isFailedRead(err) || s.options.AcceptReplaced {
		return nil
	}
	return fmt.Errorf("cannot compare it with its previous copy; if that persists, pass --accept-replaced: %w", err)
}

// isFailedRead reports whether err is an I/O error, which shows neither damaged content nor a missing file.
func isFailedRead(err error) bool {
	_, isSystemError := errors.AsType[syscall.Errno](err)
	return isSystemError && !errors.Is(err, fs.ErrNotExist)
}

func (s *groupSaver) isSameGroup(former *api.GroupStatus) bool {
	return isSavedGroup(former, s.lastKeyPage.Status.GroupId, s.lastKeyPage.GetIssuerToken())
}

// findRecoveredEnd returns the offset before which the recoveries of keptLogs provably kept the records of the saved status former.
func findRecoveredEnd(former *api.GroupStatus, keptLogs []*api.KeptLog) uint64 {
	index := slices.IndexFunc(keptLogs, func(kept *api.KeptLog) bool { return isSavedGroup(former, kept.GroupId, kept.IssuerToken) })
	if index < 0 {
		return 0
	}
	endOffset := former.NextOffset
	if first := keptLogs[index]; first.LastTerm < former.Term {
		// Two logs agree through their common entries of one term. A later term below former.Term proves nothing: its leader may have lacked the saved records.
		endOffset = max(first.CommittedOffset, first.EndOffsetsByTerm[loadIdentity(former).GetLastRecordTerm()])
	}
	return min(endOffset, findKeptEnd(keptLogs[index:]))
}

// findRestoredEnd returns the offset before which the group's recoveries kept the records of the restore with restoreID, or 0.
func findRestoredEnd(restoreID []byte, page *api.ListKeysResponse) uint64 {
	index := slices.IndexFunc(page.KeptLogs, func(kept *api.KeptLog) bool { return bytes.Equal(kept.RestoreId, restoreID) })
	// A recovery that loses the first records resets the original ID.
	if !slices.ContainsFunc(page.KeptLogs[:index+1], func(kept *api.KeptLog) bool { return kept.GroupId == page.OriginalGroupId }) {
		return 0
	}
	return findKeptEnd(page.KeptLogs[index:])
}

// findKeptEnd returns the offset before which each of keptLogs kept the records.
// A recovery commits all that it keeps, so the next one finds no other records at those offsets.
func findKeptEnd(keptLogs []*api.KeptLog) uint64 {
	return slices.MinFunc(keptLogs, func(a, b *api.KeptLog) int { return cmp.Compare(a.BeforeOffset, b.BeforeOffset) }).BeforeOffset
}

func getOriginalGroupID(saved *backuppb.GroupCopy) uint64 {
	return cmp.Or(saved.OriginalGroupId, saved.Status.GroupId)
}
