package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/importer"
)

// groupCheck is one application of package importer's rule to the files of a group. It supplies what the
// rule asks for, and reads no more: a new large file is hashed only in its turn, so an import starts early.
type groupCheck struct {
	recordSet
	// files holds the distinct files that have a valid identity, including those that have failed or are done.
	files []*checkedFile
}

// check sets the result of each file that is saved or cannot be. It can be called again, after
// an error or a refused append, and then repeats only its requests. A file's own error is final.
func (g *groupPlan) check(ctx context.Context) error {
	if g.checkCount++; g.checkCount == 1 {
		g.identifyFiles()
	}
	c := &groupCheck{recordSet: recordSet{plan: g, byOffset: make(map[uint64]*api.ImportRecord), sentLookups: make(map[lookupKey]bool)}}
	for _, file := range g.distinct {
		if file.isIdentified {
			file.identity.CorrectsOffset = file.CorrectsOffset
			c.files = append(c.files, &checkedFile{plannedFile: file})
		}
	}
	// This much needs no cluster, so it finds the mistakes of an unavailable group too.
	if err := runOnFiles(ctx, c.files, g.inspectionSlots, (*plannedFile).prepare); err != nil {
		return err
	}
	if err := c.hashFiles(ctx, selectFiles(c.files, func(f *checkedFile) bool { return !f.hasSHA256() && f.Store == nil && f.isHashedEarly() })); err != nil {
		return err
	}
	err := c.fetchMatches(ctx, c.files)
	// The status of a group that does not exist is that of an empty one, and a plan still finds the mistakes of its files.
	isGroupMissing := api.GetCode(err) == api.Code_CODE_GROUP_NOT_FOUND && (g.options.HashAll || g.isStatus())
	if err != nil && !isGroupMissing {
		return err
	}
	if err := c.checkSavedOffsets(); err != nil {
		return err
	}
	if err := c.decideFiles(ctx, !isGroupMissing); err != nil {
		return err
	}
	if !isGroupMissing && !g.isStatus() {
		if err := c.checkLimits(ctx); err != nil {
			return err
		}
	}
	if err := c.fetchVerdictRecords(ctx, c.files); err != nil {
		return err
	}
	if c.setResults(); g.isStatus() {
		return nil
	}
	return err
}

// checkSavedOffsets refuses to import a part of a list if the group has lost records of the files that the part omits.
func (c *groupCheck) checkSavedOffsets() error {
	g := c.plan
	// Without files, no response has set g.limits.
	if g.isStatus() || len(c.files) == 0 {
		return nil
	}
	for _, offsets := range g.savedOffsets {
		if offsets.Last >= g.limits.nextOffset {
			return api.Refusedf(api.Code_CODE_CONFLICT, "the list omits a file that was saved at offset %d (saved_offsets), but the next offset of group %q is %d, "+
				"as after a restore or a recovery; import the full list", offsets.Last, g.name, g.limits.nextOffset)
		}
	}
	return nil
}

// decideFiles sets the verdicts, and repeats that until neither the records nor the sources can change one.
func (c *groupCheck) decideFiles(ctx context.Context, hasGroup bool) error {
	for {
		c.applyRule()
		// An object's ETag can replace its digest, so the rule sees each inspection before the file is hashed.
		if uninspected := selectFiles(c.files, (*checkedFile).needsInspection); len(uninspected) > 0 {
			if err := runOnFiles(ctx, uninspected, c.plan.inspectionSlots, (*plannedFile).inspect); err != nil {
				return err
			}
			continue
		}
		unhashed := selectFiles(c.files, (*checkedFile).needsDigest)
		// Once a saved file has its digest, its record no longer casts doubt on the new files of its name.
		if matched := selectFiles(unhashed, func(f *checkedFile) bool { return len(f.matches) > 0 }); len(matched) > 0 {
			unhashed = matched
		}
		if err := c.hashFiles(ctx, unhashed); err != nil {
			return err
		}
		if len(unhashed) > 0 {
			continue
		}
		if !hasGroup {
			return nil
		}
		undecided := selectFiles(c.files, func(f *checkedFile) bool { return f.verdict.State != importer.StateDuplicate || f.verdict.IsAssumed })
		switch hasNewRecords, err := c.fetchCandidates(ctx, undecided); {
		case err != nil:
			return err
		case hasNewRecords:
		case !c.plan.hashesAll && slices.ContainsFunc(undecided, func(f *checkedFile) bool { return f.verdict.State == importer.StateAmbiguous }):
			c.plan.hashesAll = true
		default:
			return nil
		}
	}
}

func (c *groupCheck) applyRule() {
	list := importer.List{JobID: c.plan.options.JobID, Rows: make([]importer.Row, len(c.files)), SavedOffsets: c.plan.savedOffsets}
	for index, file := range c.files {
		list.Rows[index] = file.buildRow()
	}
	decide := importer.Decide
	if c.plan.isStatus() {
		decide = importer.DecideStatus
	}
	for index, verdict := range decide(list, c.records) {
		c.files[index].verdict = verdict
	}
}

func (f *checkedFile) needsInspection() bool {
	if f.info != nil {
		return false
	}
	switch state := f.verdict.State; {
	case state == importer.StateDuplicate:
		return f.isUnverifiedCorrection()
	case f.plan.isStatus():
		return state == importer.StateNeedsDigest
	default:
		return state == importer.StateNeedsDigest || state == importer.StateSave
	}
}

func (f *checkedFile) needsDigest() bool {
	if f.result.Digest != nil || f.info == nil {
		return false
	}
	switch f.verdict.State {
	case importer.StateDuplicate:
		return f.isUnverifiedCorrection()
	case importer.StateSave:
		return !f.plan.isStatus() && f.isHashedEarly()
	default:
		return f.verdict.State == importer.StateNeedsDigest
	}
}

// isUnverifiedCorrection reports whether an outdated SHA-256 may have made corrected bytes a duplicate.
func (f *checkedFile) isUnverifiedCorrection() bool {
	hasSavedVersion := f.identity.SourceVersion != 0 && f.identity.SourceVersion == f.verdict.Record.SourceVersion
	return f.isCorrection() && f.hasSHA256() && f.result.Digest == nil && !f.isAbsent && !hasSavedVersion
}

func (c *groupCheck) hashFiles(ctx context.Context, files []*checkedFile) error {
	return runOnFiles(ctx, selectFiles(files, func(f *checkedFile) bool { return f.result.Digest == nil && f.info != nil }), c.plan.hashSlots, (*plannedFile).computeDigest)
}

// selectFiles omits the files that have failed or are done.
func selectFiles(files []*checkedFile, isSelected func(*checkedFile) bool) (selected []*checkedFile) {
	for _, file := range files {
		if file.result.Err == nil && !file.isDone && isSelected(file) {
			selected = append(selected, file)
		}
	}
	return selected
}

// runOnFiles makes each error of step its file's, except one that an import can wait for, which it returns.
func runOnFiles(ctx context.Context, files []*checkedFile, slots chan struct{}, step func(*plannedFile, context.Context) error) error {
	running, untilFailure := errgroup.WithContext(context.Background())
	for _, file := range selectFiles(files, func(*checkedFile) bool { return true }) {
		if untilFailure.Err() != nil {
			break
		}
		slots <- struct{}{}
		running.Go(func() error {
			defer func() { <-slots }()
			err := step(file.plannedFile, ctx)
			if isTransient(api.GetCode(err)) && (!file.plan.isStatus() || ctx.Err() != nil) {
				return err
			}
			file.result.Err = err
			return nil
		})
	}
	return running.Wait()
}

// setResults ends the check.
func (c *groupCheck) setResults() {
	// A file that has failed explains no record, so a verdict that rests on one of its matches may be wrong.
	failedFiles := make(map[uint64]*plannedFile)
	for _, file := range c.files {
		if file.result.Err != nil && file.verdict.State == importer.StateNeedsDigest {
			for _, match := range file.matches {
				failedFiles[match.Result.GetOffset()] = file.plannedFile
			}
		}
	}
	for _, file := range c.files {
		verdict := &file.verdict
		isInDoubt := verdict.State == importer.StateAmbiguous || verdict.State == importer.StateDuplicate && verdict.IsAssumed
		switch {
		case file.isDone:
		case file.result.Err != nil && c.plan.isStatus():
			file.result.Err = file.convertStatusError()
		case file.result.Err != nil:
		case isInDoubt && failedFiles[verdict.Record.Offset] != nil:
			file.result.Err, file.result.IsBlocked = newBlockError(failedFiles[verdict.Record.Offset]), true
		default:
			c.setResult(file)
		}
	}
}

// convertStatusError handles a source that cannot be read, or that differs from its expected size or SHA-256.
func (f *checkedFile) convertStatusError() error {
	switch err := f.result.Err; {
	case f.verdict.State == importer.StateSave:
		return nil // No record has its ID, path or name.
	case api.GetCode(err) == api.Code_CODE_DIGEST_MISMATCH && len(f.matches) > 0:
		return api.Refusedf(api.Code_CODE_KEY_CONFLICT, "%s", api.AsError(err).Message)
	case errors.Is(err, fs.ErrNotExist):
		return newLocalError(api.Code_CODE_INVALID_ARGUMENT, err, "the file was saved without the expected size or SHA-256, so only its source can be compared")
	default:
		return err
	}
}

func (c *groupCheck) setResult(file *checkedFile) {
	verdict, result := &file.verdict, &file.result
	*result, file.lacksID = ImportResult{SizeBytes: result.SizeBytes, Digest: result.Digest}, false
	// decideFiles has looked up the digest of each missing file that has one.
	file.checkedOffset, file.checkedState = c.checkedOffset, checkedState{c.otherRunsEndOffset, result.Digest != nil}
	if verdict.State == importer.StateDuplicate && slices.ContainsFunc(file.matches, func(match *api.ImportRecord) bool {
		return match.HasOtherMetadata && match.Result.GetOffset() == verdict.Record.Offset
	}) {
		verdict.State, verdict.Cause = importer.StateConflict, importer.CauseOtherMetadata
	}
	switch record := verdict.Record; {
	case verdict.IsRefusal():
		c.setRefusal(file)
	case verdict.State == importer.StateSave:
		if file.identity.CorrectsOffset = nil; record != nil {
			file.identity.CorrectsOffset = new(record.Offset)
		}
	case record.RunID == c.plan.runID && !verdict.IsAssumed:
		// A turn with an unknown outcome has saved the file, which its next turn reports.
	default:
		saved := c.byOffset[record.Offset]
		if file.info == nil && record.SizeBytes != nil {
			result.Err = file.setSize(int64(*record.SizeBytes))
		}
		if result.Err == nil {
			result.AppendResult, result.Digest, result.SavedTime = c.plan.group.newAppendResult(saved.Result, true), bytes.Clone(record.Digest), time.UnixMilli(saved.TimeUnixMs)
			result.Duplicate, result.IsAssumed, result.IsAmbiguous, result.MustStayListed = true, verdict.IsAssumed, verdict.IsAssumed, !verdict.CanBeOmitted
			file.lacksID = verdict.AddsID
		}
	}
}

func (c *groupCheck) setRefusal(file *checkedFile) {
	verdict, result, row := &file.verdict, &file.result, file.buildRow()
	reason, record := verdict.DescribeRefusal(c.plan.options.JobID, &row), verdict.Record
	if record == nil {
		result.Err = api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "%s", reason)
		return
	}
	result.Err, result.IsAmbiguous = api.Refusedf(api.Code_CODE_KEY_CONFLICT, "%s", reason), verdict.State == importer.StateAmbiguous
	result.AppendResult = c.plan.group.newAppendResult(c.byOffset[record.Offset].Result, false)
	result.Conflict = &ImportConflict{
		Offset: record.Offset, Path: record.Path, Name: cmp.Or(record.ID, record.Name),
		AcceptsAssumeSaved:   result.IsAmbiguous && !verdict.MayBeNextVersion() && !verdict.IsMatchedCorrection && file.Assumption != AssumeSaved,
		AcceptsSkipAmbiguous: verdict.HasSameName, AcceptsAssumeNew: result.IsAmbiguous, AcceptsCorrection: verdict.Cause == importer.CauseChanged,
		IsNextVersion: verdict.IsMatchedCorrection || verdict.IsReverted,
	}
	if result.Conflict.IsByName = verdict.MayBeNextVersion() && !verdict.IsMatchedCorrection; verdict.HasPredecessor {
		result.Conflict.CorrectsOffset = new(record.Offset)
	}
}
