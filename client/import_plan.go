package client

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
)

// maxGroupChecks bounds the groups that PlanImport checks at once.
const maxGroupChecks = 64

// ImportPlan is an import whose files have been compared with their groups. It can be run once.
//
// The leader decides again when each file commits, so a plan that has become
// stale causes an error or finds a duplicate, but never saves a file twice.
type ImportPlan struct {
	client  *Client
	options ImportOptions
	files   []*plannedFile
	groups  []*groupPlan
	// checksConditions also predicts the refusals of a fenced, sealed or full group.
	checksConditions bool
	hashSlots        chan struct{}
}

// groupPlan checks the files of one group. It reads a large file only if its
// name is known to the group or repeated, so a new import starts after one
// request for every api.MaxImportQueries files.
type groupPlan struct {
	*ImportPlan
	group     *Group
	checkOnce sync.Once
	listed    []*plannedFile
	// response is the leader's latest answer.
	response *api.CheckImportResponse
	// refusal, if set, is the error of every missing file that has none of its own.
	refusal error
}

// PlanImport makes every check that needs no write: which files are saved,
// missing, ambiguous or in conflict, and whether their groups would accept them.
// The plan's Results has the findings. The error is that of invalid arguments.
func (c *Client) PlanImport(ctx context.Context, files []ImportFile, options ImportOptions) (*ImportPlan, error) {
	plan, err := c.newImportPlan(files, options)
	if err != nil {
		return nil, err
	}
	plan.checksConditions = true
	var checks errgroup.Group
	checks.SetLimit(maxGroupChecks)
	for _, group := range plan.groups {
		checks.Go(func() error {
			group.checkOnce.Do(func() { group.check(ctx) })
			return nil
		})
	}
	return plan, checks.Wait()
}

func (c *Client) newImportPlan(files []ImportFile, options ImportOptions) (*ImportPlan, error) {
	if options.MaxInFlight < 0 {
		return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "ImportOptions.MaxInFlight is negative: %d", options.MaxInFlight)
	}
	options.MaxInFlight = cmp.Or(options.MaxInFlight, DefaultMaxImportsInFlight)
	plan := &ImportPlan{client: c, options: options, hashSlots: make(chan struct{}, options.MaxInFlight)}
	groups := make(map[uint64]*groupPlan)
	for i, file := range files {
		if file.Group == nil {
			return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "ImportFile %d (%q) has no Group", i, file.GetName())
		}
		group := groups[file.Group.id]
		if group == nil {
			group = &groupPlan{ImportPlan: plan, group: file.Group}
			groups[file.Group.id], plan.groups = group, append(plan.groups, group)
		}
		planned := &plannedFile{ImportFile: file, plan: group}
		plan.files, group.listed = append(plan.files, planned), append(group.listed, planned)
	}
	return plan, api.ValidateJobID(options.JobID)
}

func (p *ImportPlan) reportProgress() {
	if p.options.OnCheck != nil {
		p.options.OnCheck()
	}
}

// check sets the result of each file that is saved or cannot be.
func (g *groupPlan) check(ctx context.Context) {
	files := g.inspectFiles()
	err := g.findStates(ctx, files)
	if err == nil {
		err = g.checkLimits(ctx, files)
	}
	for _, file := range g.listed {
		switch first := file.firstListing; {
		case first != nil:
			file.result = first.result
		case err != nil && file.result.Err == nil:
			file.result.Err = withOutcome(err, false)
		}
		if code := api.GetCode(file.result.Err); g.refusal == nil && (code == api.Code_CODE_KEY_CONFLICT || code == api.Code_CODE_TOO_LARGE) {
			g.refusal = api.Refusedf(code, "not sent because of the file %q: %v", file.GetName(), file.result.Err)
		}
	}
}

// inspectFiles returns the readable files, each once.
func (g *groupPlan) inspectFiles() (files []*plannedFile) {
	firstListings := make(map[listingKey]*plannedFile)
	for _, file := range g.listed {
		g.reportProgress()
		if file.result.Err = file.inspect(g.options.JobID); file.result.Err != nil {
			continue
		}
		key := file.getListingKey()
		if file.firstListing = firstListings[key]; file.firstListing == nil {
			files = append(files, file)
		}
		if key.path != "" && file.firstListing == nil {
			firstListings[key] = file
		}
	}
	return files
}

func (g *groupPlan) findStates(ctx context.Context, files []*plannedFile) error {
	names := groupByName(files)
	for _, file := range files {
		file.identity.SharesName = len(names[string(file.identity.Name)]) > 1
		file.removeAliases(func(alias string) bool { return names[alias] != nil })
	}
	// Equal bytes under one name must be known before any of them is sent. A small
	// file is read now because sending it would not wait for the leader's answer.
	hashAll, repeated := g.options.HashAll || g.options.SkipAmbiguous, names.findRepeatedSizes()
	g.hashFiles(ctx, selectFiles(files, func(f *plannedFile) bool {
		return hashAll || f.result.SizeBytes < api.SideloadThresholdBytes || repeated[string(f.identity.Name)]
	}))
	if err := g.query(ctx, files); err != nil {
		return err
	}

	// The files of one name are judged together, so they all need a digest or none does.
	known := make(map[string]bool)
	for _, file := range files {
		if file.check.GetState() != api.ImportCheck_STATE_MISSING {
			known[string(file.identity.Name)] = true
		}
	}
	if err := g.hashAndQuery(ctx, selectFiles(files, func(f *plannedFile) bool { return known[string(f.identity.Name)] })); err != nil {
		return err
	}
	if err := g.query(ctx, assignCopies(files)); err != nil {
		return err
	}
	files = selectValidFiles(files)
	acceptMovedFiles(files, g.options.JobID)
	for _, sameName := range groupByName(files) {
		checkSharedName(sameName, g.options.JobID)
		checkLinkedFile(sameName, g.options.JobID)
	}
	for _, file := range files {
		acceptCorrection(file)
		g.setResult(file)
	}
	return nil
}

func selectValidFiles(files []*plannedFile) []*plannedFile {
	return selectFiles(files, func(*plannedFile) bool { return true })
}

// selectFiles omits the files that have an error.
func selectFiles(files []*plannedFile, isSelected func(*plannedFile) bool) []*plannedFile {
	return slices.DeleteFunc(slices.Clone(files), func(file *plannedFile) bool { return file.result.Err != nil || !isSelected(file) })
}

// hashAndQuery asks again for those of files that had no digest.
func (g *groupPlan) hashAndQuery(ctx context.Context, files []*plannedFile) error {
	files = selectFiles(files, func(file *plannedFile) bool { return file.result.Digest == nil })
	g.hashFiles(ctx, files)
	return g.query(ctx, files)
}

func (g *groupPlan) hashFiles(ctx context.Context, files []*plannedFile) {
	var running sync.WaitGroup
	for _, file := range files {
		g.hashSlots <- struct{}{}
		running.Go(func() {
			defer func() { <-g.hashSlots }()
			file.result.Err = file.read(func(source io.ReaderAt, checkUnchanged func() error) error {
				err := g.computeDigest(ctx, file, source)
				return cmp.Or(checkUnchanged(), err)
			})
		})
	}
	running.Wait()
}

// query sets the check of each file that has no error. It asks for the last
// files first: another run of the import commits in order, so the files that the
// answers show as saved are a prefix even while that run advances.
func (g *groupPlan) query(ctx context.Context, files []*plannedFile) (err error) {
	files = selectValidFiles(files)
	slices.Reverse(files)
	for chunk := range slices.Chunk(files, api.MaxImportQueries) {
		request := &api.CheckImportRequest{Group: g.group.name, GroupId: g.group.id, JobId: g.options.JobID}
		for _, file := range chunk {
			request.Files = append(request.Files, &api.ImportQuery{
				File: file.identity, Digest: file.result.Digest, Metadata: file.settings.metadata, SnapshotCoversBefore: file.settings.snapshotCoversBefore,
			})
		}
		if g.response, err = g.group.checkImport(ctx, request); err != nil {
			return err
		}
		for i, file := range chunk {
			file.check = g.response.Files[i]
		}
		g.reportProgress()
	}
	return nil
}

// setResult turns the file's check into its result.
func (g *groupPlan) setResult(file *plannedFile) {
	check, result := file.check, &file.result
	if check.Result != nil {
		result.AppendResult = g.group.newAppendResult(check.Result, true)
	}
	result.IsAmbiguous = check.State == api.ImportCheck_STATE_AMBIGUOUS || check.State == api.ImportCheck_STATE_OTHER_SOURCE
	result.Duplicate = check.State == api.ImportCheck_STATE_SAVED || (result.IsAmbiguous && g.options.SkipAmbiguous)
	if !result.Duplicate && check.State != api.ImportCheck_STATE_MISSING {
		result.Err = api.Refusedf(api.Code_CODE_KEY_CONFLICT, "%s", check.Reason)
	}
}

func (f *plannedFile) removeAliases(isTaken func(alias string) bool) {
	f.identity.Aliases = slices.DeleteFunc(f.identity.Aliases, func(alias []byte) bool { return isTaken(string(alias)) })
}

// isSavedFromSource reports whether the group has the file's bytes from this very path.
func (f *plannedFile) isSavedFromSource() bool {
	return f.check.GetState() == api.ImportCheck_STATE_SAVED && len(f.identity.Source) > 0 && bytes.Equal(f.check.SavedAs.GetSource(), f.identity.Source)
}

func (f *plannedFile) isMissing() bool { return f.result.Err == nil && !f.result.Duplicate }

// checkLimits fails the missing files that the leader would refuse.
func (g *groupPlan) checkLimits(ctx context.Context, files []*plannedFile) error {
	missing := selectFiles(files, (*plannedFile).isMissing)
	if len(missing) == 0 {
		return nil
	}
	if g.response.MaxRecordBytes == 0 {
		largest := slices.MaxFunc(missing, func(a, b *plannedFile) int { return cmp.Compare(a.result.SizeBytes, b.result.SizeBytes) })
		largest.result.Err = g.group.probeRecordLimit(ctx, uint64(largest.result.SizeBytes))
	}
	refused := g.predictRefusals(missing)
	// A file without a digest may have been saved before cluster version 2. The
	// first one shows whether reading the others could change the outcome.
	for _, suspects := range [][]*plannedFile{missing[:1], missing[1:]} {
		if len(refused) == 0 {
			break
		}
		if err := g.hashAndQuery(ctx, suspects); err != nil {
			return err
		}
		for _, file := range selectFiles(suspects, (*plannedFile).isMissing) {
			g.setResult(file)
		}
		if refused = g.predictRefusals(missing); !missing[0].result.Duplicate {
			break
		}
	}
	for file, refusal := range refused {
		file.result.Err = refusal
	}
	return nil
}

func (g *groupPlan) predictRefusals(files []*plannedFile) map[*plannedFile]error {
	refusals := make(map[*plannedFile]error)
	status, maxRecordBytes := g.response.Status, g.response.MaxRecordBytes
	retention, logBytes := status.GetRetention(), status.GetLogSizeBytes()
	for _, file := range selectFiles(files, (*plannedFile).isMissing) {
		sizeBytes := uint64(file.result.SizeBytes)
		// A policy that truncates may make room while the import runs.
		if retention.GetDropOldest() || retention.GetTruncateConsumed() || retention.GetMaxAgeMs() > 0 {
			logBytes = 0
		}
		logBytes += sizeBytes + uint64(len(file.settings.metadata))
		switch {
		case maxRecordBytes > 0 && sizeBytes > maxRecordBytes:
			refusals[file] = api.Refusedf(api.Code_CODE_TOO_LARGE, "the record has %d bytes, over the limit of %d", sizeBytes, maxRecordBytes)
		case !g.checksConditions:
		case status.GetSealed():
			refusals[file] = api.Refusedf(api.Code_CODE_SEALED, "group %q is sealed at offset %d", g.group.name, status.NextOffset)
		case status.GetEpoch() != file.settings.epoch:
			refusals[file] = api.Refusedf(api.Code_CODE_FENCED, "group %q is at writer epoch %d, not %d", g.group.name, status.GetEpoch(), file.settings.epoch)
		case retention.GetMaxBytes() > 0 && logBytes > retention.MaxBytes && file.settings.snapshotCoversBefore == nil:
			refusals[file] = api.Refusedf(api.Code_CODE_RETENTION_LIMIT, "group %q would hold %d bytes, over its retention limit of %d", g.group.name, logBytes, retention.MaxBytes)
		}
	}
	return refusals
}
