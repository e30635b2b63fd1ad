package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
)

// maxInspections bounds the sources that are inspected at once. An object store takes tens of milliseconds for each.
const maxInspections = 128

// ImportPlan is an import whose files have been compared with their groups. It can be run once.
//
// The leader decides again when each file commits, so a plan that has become
// stale causes an error or finds a duplicate, but never saves a file twice.
type ImportPlan struct {
	client  *Client
	options ImportOptions
	files   []*plannedFile
	groups  []*groupPlan
	// runID marks the records that this import saves.
	runID uint64
	// checksConditions also predicts the refusals of a fenced, sealed or full group.
	checksConditions           bool
	hashSlots, inspectionSlots chan struct{}
	directories                directoryCache
	limiter                    sendLimiter
	progress                   progressClock
}

// groupPlan checks the files of one group. It reads a large file only if its name is known to the group or
// repeated and no SHA-256 decides, so an import starts after one request for every api.MaxImportQueries files.
type groupPlan struct {
	*ImportPlan
	name   string
	listed []*plannedFile
	// group is nil until lookup has resolved the name.
	group           *Group
	lookup          *lookup
	lookupFailure   string
	lookupStartTime time.Time
	// router serves all checks, so that each tries the next replica.
	router *leaderRouter
	limits groupLimits
	// hasCheckBeforeRestore is set once a check saw no finished restore. Its answers lack the files that a later restore adds.
	hasCheckBeforeRestore bool
	// queryTimeoutCount counts the queries that timed out. Each lengthens the next timeout, so a slow group is checked in the end.
	queryTimeoutCount int
	// queryRefusal, if set, fails the queries of the current check, which still inspects the files.
	queryRefusal error
	// activity is the progress of this group's running files, resent bytes included.
	activity progressClock
	// distinct holds the valid files of listed, each once. checkCount is 0 until it is set.
	distinct   []*plannedFile
	checkCount int
	isChecked  bool
	// hasSavedFiles is set when the group finishes. Without it, the failed files are the group's full list.
	hasSavedFiles bool
}

func (c *Client) newImportPlan(files []ImportFile, options ImportOptions) (*ImportPlan, error) {
	if options.MaxInFlight < 0 || options.MaxBytesPerSecond < 0 || options.Timeout < 0 {
		return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "ImportOptions.MaxInFlight (%d), MaxBytesPerSecond (%d) or Timeout (%v) is negative",
			options.MaxInFlight, options.MaxBytesPerSecond, options.Timeout)
	}
	options.Timeout = cmp.Or(options.Timeout, DefaultImportTimeout)
	plan := &ImportPlan{
		client: c, options: options, runID: rand.Uint64() | 1,
		checksConditions: options.FailedCheckScope == BlockImport, limiter: newSendLimiter(options.MaxBytesPerSecond),
		hashSlots: make(chan struct{}, cmp.Or(options.MaxInFlight, DefaultMaxImportsInFlight)), inspectionSlots: make(chan struct{}, maxInspections),
	}
	groups := make(map[string]*groupPlan)
	for index, file := range files {
		name := file.GroupName
		if file.Group != nil {
			name = file.Group.name
		} else if err := api.ValidateName("group", name); err != nil {
			return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "ImportFile %d (%q) has no Group, and an %v", index, file.GetName(), err)
		}
		g := groups[name]
		if g == nil {
			g = &groupPlan{ImportPlan: plan, name: name}
			groups[name], plan.groups = g, append(plan.groups, g)
		}
		if g.group = cmp.Or(g.group, file.Group); file.Group != nil && file.Group.id != g.group.id {
			return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "the import has two groups named %q, with IDs %d and %d", name, g.group.id, file.Group.id)
		}
		planned := &plannedFile{ImportFile: file, plan: g, index: index}
		plan.files, g.listed = append(plan.files, planned), append(g.listed, planned)
	}
	return plan, api.ValidateJobID(options.JobID)
}

// reportCheck calls OnCheck. isProgress is false for work that a retry may be repeating.
func (p *ImportPlan) reportCheck(isProgress bool) {
	if isProgress {
		p.progress.record()
	}
	if p.options.OnCheck != nil {
		p.options.OnCheck()
	}
}

// check sets the result of each file that is saved or cannot be. After an error it can be
// called again, and then repeats only its requests. A file's own error is final.
func (g *groupPlan) check(ctx context.Context) error {
	if g.checkCount++; g.checkCount == 1 {
		g.identifyFiles()
	}
	err := g.findStates(ctx, g.distinct)
	if err == nil {
		err = g.checkLimits(ctx, g.distinct)
	}
	if err != nil {
		assignCopies(g.distinct) // For ImportResult.Copy, in case no later check succeeds.
	}
	for _, file := range g.distinct {
		if file.check = nil; err != nil {
			file.identity.CorrectsOffset, file.identity.OriginalOffset = nil, nil
		}
	}
	return err
}

func (g *groupPlan) identifyFiles() {
	firstListings, ids := make(map[listingKey]*plannedFile), make(map[string]*plannedFile)
	for _, file := range g.listed {
		file.result.Err = file.identify()
		key := file.getListingKey()
		if first := firstListings[key]; first != nil && file.result.Err == nil {
			file.firstListing, first.result.Err = first, cmp.Or(first.result.Err, first.mergeListing(file))
			continue
		}
		if g.distinct = append(g.distinct, file); key.path != "" {
			firstListings[key] = file
		}
		if other := ids[file.ID]; other != nil {
			file.result.Err = api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "the ID %.140q is also that of %q, in the same group", file.ID, other.Path)
		} else if file.ID != "" {
			ids[file.ID] = file
		}
	}
	names, sourcesWithID := groupByName(g.distinct), make(map[string]bool)
	for _, file := range g.distinct {
		source := string(file.identity.Source)
		if file.followsIDListing = sourcesWithID[source]; file.ID != "" && source != "" {
			sourcesWithID[source] = true
		}
		file.dependsOnList = file.Copy != nil || file.ID == "" && len(names[string(file.identity.Name)]) > 1
		file.identity.SharesName = file.dependsOnList && file.ID == ""
		file.removeAliases(func(alias string) bool { return names[alias] != nil && file.ID == "" })
		if other := ids[string(file.identity.Name)]; other != nil && file.ID == "" {
			file.result.Err = api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "the name %.140q is the ID of %q, in the same group", file.identity.Name, other.Path)
		}
	}
}

func (g *groupPlan) findStates(ctx context.Context, files []*plannedFile) error {
	// This much needs no cluster, so it finds the mistakes of an unavailable group too.
	if err := g.prepareFiles(ctx, selectFiles(files, func(f *plannedFile) bool { return !f.hasSHA256() })); err != nil {
		return err
	}
	localFiles := selectFiles(files, func(f *plannedFile) bool { return f.identity.Fingerprint == 0 && f.Source == nil && f.Store == nil })
	if err := runOnFiles(ctx, localFiles, g.inspectionSlots, (*plannedFile).readFingerprints); err != nil {
		return err
	}
	if err := g.query(ctx, files); api.GetCode(err) == api.Code_CODE_GROUP_NOT_FOUND && g.options.HashAll {
		// No file is saved, and the caller may intend to create the group.
		return cmp.Or(g.prepareFiles(ctx, selectFiles(files, (*plannedFile).hasSHA256)), err)
	} else if err != nil {
		return err
	}
	corrections := selectFiles(files, func(f *plannedFile) bool { return f.IsCorrection && f.result.Digest != nil && !f.isHashed })
	if err := runOnFiles(ctx, corrections, g.hashSlots, (*plannedFile).verifyCorrection); err != nil {
		return err
	}
	unhashed := selectFiles(files, func(f *plannedFile) bool { return f.result.Digest == nil })
	uninspected := selectFiles(files, func(f *plannedFile) bool { return f.identity.Fingerprint == 0 })
	if err := g.prepareFiles(ctx, selectFiles(files, func(f *plannedFile) bool { return f.hasSHA256() && !f.isSaved() })); err != nil {
		return err
	}
	if err := g.query(ctx, selectFiles(uninspected, func(f *plannedFile) bool { return f.identity.Fingerprint != 0 })); err != nil {
		return err
	}
	if err := g.hashFiles(ctx, selectUndecidedFiles(files)); err != nil {
		return err
	}
	if err := g.hashFiles(ctx, selectFiles(files, func(f *plannedFile) bool { return f.check.SameFingerprint != nil })); err != nil {
		return err
	}
	// The bytes of a missing file matter only if they may have been saved before cluster version 2, or under another name.
	if err := g.query(ctx, selectFiles(unhashed, func(f *plannedFile) bool {
		return f.result.Digest != nil && (g.hashesAll() || f.check.State != api.ImportCheck_STATE_MISSING || f.check.SameFingerprint != nil)
	})); err != nil {
		return err
	}
	if err := g.queryUnlistedCopies(ctx, files); err != nil {
		return err
	}
	if err := g.queryCopies(ctx, files); err != nil {
		return err
	}
	if err := g.removeOmittedAliases(ctx, files); err != nil {
		return err
	}
	if err := g.removeListedAliases(ctx, files); err != nil {
		return err
	}
	// A file whose SHA-256 matched the record of another copy has not been inspected.
	if err := g.inspectFiles(ctx, selectFiles(files, func(f *plannedFile) bool { return !f.isSaved() })); err != nil {
		return err
	}
	files = selectValidFiles(files)
	ignoreVacatedPaths(files)
	if err := g.checkOtherFileSystems(ctx, files); err != nil {
		return err
	}
	findRenamedFiles(files)
	acceptMovedFiles(files, g.options.JobID)
	checkDistinctRecords(files)
	checkMovedCorrections(files)
	if err := g.checkUnlistedAliases(ctx, files); err != nil {
		return err
	}
	for _, sameName := range groupByName(files) {
		checkSharedName(sameName, g.options.JobID)
		checkLinkedFile(sameName, g.options.JobID)
	}
	keepAmbiguousLocations(files)
	if err := g.markSharedNames(ctx, files); err != nil {
		return err
	}
	acceptCorrections(files)
	for _, file := range files {
		g.setResult(file)
	}
	refuseRecordsOfOtherIDs(files)
	return nil
}

// queryUnlistedCopies repeats the check of each file with an ID whose alias has found the record of another listed
// file, from the next copy index that no listed file has. assignCopies removes the alias only if that finds no record.
func (g *groupPlan) queryUnlistedCopies(ctx context.Context, files []*plannedFile) error {
	type copyKey struct {
		name, digest string
		index        uint32
	}
	makeKey := func(f *plannedFile, index uint32) copyKey {
		return copyKey{string(f.check.SavedAs.GetName()), string(f.result.Digest), index}
	}
	pending := selectFiles(files, func(f *plannedFile) bool { return f.ID != "" && f.check.State == api.ImportCheck_STATE_OTHER_SOURCE })
	if len(pending) == 0 {
		return nil
	}
	owners := make(map[copyKey]*plannedFile)
	moved := selectFiles(pending, func(f *plannedFile) bool { return f.wasMovedFrom(f.check) })
	for _, file := range slices.Concat(moved, selectFiles(files, (*plannedFile).isSavedFromSource)) {
		owners[makeKey(file, file.check.SavedAs.GetCopy())] = file
	}
	for len(pending) > 0 {
		pending = selectFiles(pending, func(f *plannedFile) bool {
			index := f.check.SavedAs.GetCopy()
			owner, firstOwner := owners[makeKey(f, index)], owners[makeKey(f, 0)]
			// A leader of an earlier release always answers with index 0.
			return f.check.State == api.ImportCheck_STATE_OTHER_SOURCE && index >= f.identity.Copy &&
				owner != nil && owner != f && firstOwner != nil && firstOwner.isSavedFromSource()
		})
		for _, file := range pending {
			file.identity.Copy = file.check.SavedAs.GetCopy()
			for owners[makeKey(file, file.identity.Copy)] != nil {
				file.identity.Copy++
			}
		}
		if err := g.query(ctx, pending); err != nil {
			return err
		}
	}
	return nil // assignCopies resets each identity.Copy, also after an error.
}

// queryCopies gets the answers by which the files of a shared name are judged together. A file without a digest keeps an
// older answer, which another run of the import may have outdated. Such answers never make a conflict: the file is hashed.
func (g *groupPlan) queryCopies(ctx context.Context, files []*plannedFile) error {
	for {
		if err := g.query(ctx, assignCopies(files)); err != nil {
			return err
		}
		var outdated []*plannedFile
		for _, sameName := range groupByName(selectFiles(files, func(f *plannedFile) bool { return f.identity.SharesName })) {
			if !isRerun(sameName, (*plannedFile).isSaved) {
				outdated = append(outdated, selectFiles(sameName, func(f *plannedFile) bool { return f.result.Digest == nil })...)
			}
		}
		if err := g.hashFiles(ctx, outdated); err != nil || len(outdated) == 0 && !skipTakenCopies(files) {
			return err
		}
	}
}

// removeListedAliases removes, from each file with an ID, the aliases that name listed files
// without one, or files at its OtherOffsets. It keeps an alias that finds a record of none of those files.
func (g *groupPlan) removeListedAliases(ctx context.Context, files []*plannedFile) error {
	names := groupByName(slices.DeleteFunc(slices.Clone(files), func(f *plannedFile) bool { return f.ID != "" }))
	hasListedRecord := func(f *plannedFile) bool {
		saved := f.check.SavedAs
		return f.ID != "" && f.check.State == api.ImportCheck_STATE_OTHER_SOURCE && !f.wasMovedFrom(f.check) &&
			(hasCopy(names[string(saved.GetName())], f.result.Digest, saved.GetCopy()) || saved != nil && f.hasOmittedRecord())
	}
	takenNames, needsRepetition := make(map[*plannedFile][]string), false
	// A record from before cluster version 2 has no name to compare.
	outdated := selectFiles(files, func(f *plannedFile) bool {
		return hasListedRecord(f) || f.ID != "" && f.check.State == api.ImportCheck_STATE_OTHER_SOURCE && f.check.SavedAs == nil
	})
	for pending := outdated; len(pending) > 0; {
		pending = selectFiles(pending, func(f *plannedFile) bool { return hasListedRecord(f) && f.check.SavedAs.GetCopy() >= f.identity.Copy })
		for _, file := range pending {
			saved := file.check.SavedAs
			takenNames[file] = append(takenNames[file], string(saved.GetName()))
			for file.identity.Copy = saved.GetCopy() + 1; hasCopy(names[string(saved.GetName())], file.result.Digest, file.identity.Copy); {
				file.identity.Copy++
			}
		}
		if err := g.query(ctx, pending); err != nil {
			return err
		}
	}
	for _, file := range files {
		if file.ID == "" {
			continue
		}
		keepsRecord := file.check.GetSavedAs() != nil && !hasListedRecord(file)
		file.identity.Copy = file.getMinCopy()
		file.removeAliases(func(alias string) bool {
			if keepsRecord && alias == string(file.check.SavedAs.Name) {
				return false
			}
			isTaken := names[alias] != nil || slices.Contains(takenNames[file], alias)
			needsRepetition = needsRepetition || isTaken && len(file.OtherOffsets) > 0
			return isTaken
		})
	}
	err := g.query(ctx, selectFiles(outdated, func(f *plannedFile) bool { return f.check.SavedAs == nil || hasListedRecord(f) }))
	if err != nil || !needsRepetition {
		return err
	}
	return g.removeListedAliases(ctx, files) // A remaining alias may have found another of the OtherOffsets.
}

func (g *groupPlan) hashesAll() bool { return g.options.HashAll || g.options.SkipAmbiguous }

// prepareFiles inspects files, and hashes those that need it whatever the group knows: equal bytes under
// one name must be known before any of them is sent, and a small file is sent without waiting for an answer.
func (g *groupPlan) prepareFiles(ctx context.Context, files []*plannedFile) error {
	if err := g.inspectFiles(ctx, files); err != nil || len(files) == 0 {
		return err
	}
	repeated := groupByName(selectValidFiles(g.distinct)).findRepeatedContents()
	return g.hashFiles(ctx, selectFiles(files, func(f *plannedFile) bool {
		return g.hashesAll() || f.IsCorrection || f.isInline() && f.Store == nil || repeated[string(f.identity.Name)]
	}))
}

func selectValidFiles(files []*plannedFile) []*plannedFile {
	return selectFiles(files, func(*plannedFile) bool { return true })
}

// selectFiles omits the files that have an error.
func selectFiles(files []*plannedFile, isSelected func(*plannedFile) bool) []*plannedFile {
	return slices.DeleteFunc(slices.Clone(files), func(file *plannedFile) bool { return file.result.Err != nil || !isSelected(file) })
}

func (g *groupPlan) inspectFiles(ctx context.Context, files []*plannedFile) error {
	return runOnFiles(ctx, selectFiles(files, func(f *plannedFile) bool { return f.info == nil }), g.inspectionSlots, (*plannedFile).inspect)
}

func (g *groupPlan) hashFiles(ctx context.Context, files []*plannedFile) error {
	return runOnFiles(ctx, selectFiles(files, func(f *plannedFile) bool { return f.result.Digest == nil }), g.hashSlots, (*plannedFile).computeDigest)
}

// runOnFiles makes each error of step its file's, except one that may pass, which it returns.
func runOnFiles(ctx context.Context, files []*plannedFile, slots chan struct{}, step func(*plannedFile, context.Context) error) error {
	running, untilFailure := errgroup.WithContext(context.Background())
	for _, file := range files {
		if untilFailure.Err() != nil {
			break
		}
		slots <- struct{}{}
		running.Go(func() error {
			defer func() { <-slots }()
			err := step(file, ctx)
			if isTransient(api.GetCode(err)) {
				return err
			}
			file.result.Err = err
			return nil
		})
	}
	return running.Wait()
}

// query sets the check of each file that has no error. It asks for the last
// files first: another run of the import commits in order, so the files that the
// answers show as saved are a prefix even while that run advances.
func (g *groupPlan) query(ctx context.Context, files []*plannedFile) error {
	files = selectValidFiles(files)
	slices.Reverse(files)
	for chunk := range slices.Chunk(files, api.MaxImportQueries) {
		if err := g.queryChunk(ctx, chunk); err != nil {
			return err
		}
		g.reportCheck(g.checkCount == 1)
	}
	return nil
}

// queryChunk also updates limits. Without files, it only proves that the group has a leader and a majority.
func (g *groupPlan) queryChunk(ctx context.Context, files []*plannedFile) error {
	if err := cmp.Or(g.resolveGroup(ctx), g.queryRefusal); err != nil {
		return err
	}
	var response *api.CheckImportResponse
	err := g.callWithQueryTimeout(ctx, func(ctx context.Context) (err error) {
		ctx, cancel := g.group.watchLeader(ctx)
		defer cancel()
		response, err = g.group.checkImport(ctx, g.router, g.buildCheckRequest(files))
		return err
	})
	if err != nil {
		return err
	}
	g.limits = newGroupLimits(response)
	if len(files) > 0 && !response.Status.GetRestore().GetFinished() {
		g.hasCheckBeforeRestore = true
	}
	for index, file := range files {
		if file.check = response.Files[index]; len(file.check.Digest) > 0 {
			file.result.Digest = file.check.Digest
		}
	}
	return nil
}

// callWithQueryTimeout bounds the time for which an unavailable group occupies one of the maxGroupChecks.
func (g *groupPlan) callWithQueryTimeout(ctx context.Context, call func(context.Context) error) error {
	deadline := time.Now().Add(importStallTime * time.Duration(1+g.queryTimeoutCount))
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	err := call(ctx)
	if err != nil && time.Until(deadline) < pollInterval {
		g.queryTimeoutCount++
	}
	return err
}

func (g *groupPlan) buildCheckRequest(files []*plannedFile) *api.CheckImportRequest {
	request := &api.CheckImportRequest{Group: g.name, GroupId: g.group.id, JobId: g.options.JobID}
	for _, file := range files {
		settings := file.buildSettings(nil)
		request.Files = append(request.Files, &api.ImportQuery{
			File: file.identity, Digest: file.result.Digest, Metadata: settings.metadata, SnapshotCoversBefore: settings.snapshotCoversBefore,
		})
	}
	return request
}

// setResult turns the file's check into its result.
func (g *groupPlan) setResult(file *plannedFile) {
	check, result := file.check, &file.result
	if check.Result != nil {
		result.AppendResult = g.group.newAppendResult(check.Result, true)
	}
	result.IsAmbiguous = check.State == api.ImportCheck_STATE_AMBIGUOUS || check.State == api.ImportCheck_STATE_OTHER_SOURCE
	switch result.Duplicate = file.isSaved() || (result.IsAmbiguous && g.options.SkipAmbiguous); {
	case !result.Duplicate && check.State != api.ImportCheck_STATE_MISSING:
		result.Err = api.Refusedf(api.Code_CODE_KEY_CONFLICT, "%s", check.Reason)
	case file.info == nil && check.SavedAs != nil && check.SavedAs.SizeBytes != nil:
		result.Err = file.setSize(int64(*check.SavedAs.SizeBytes))
		result.Duplicate = result.Err == nil
	}
	canStore := result.Err == nil && file.isSaved() && g.limits.clusterVersion >= addedIDVersion
	file.lacksID, file.lacksLocation = canStore && check.LacksId, canStore && check.LacksLocation
}
