package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	maxGroupScans        = 256
	maxObjectInspections = 128
	// scanStepTimeout bounds each request of a scan, so that one group cannot hold up the report.
	scanStepTimeout = 10 * time.Second
	// --wait pauses for minScanInterval, and for scanIntervalPerGroup for each incomplete group.
	minScanInterval      = 500 * time.Millisecond
	scanIntervalPerGroup = 500 * time.Microsecond
	// It also pauses for this multiple of the time that the listing took.
	scanIntervalPerListingTime = 4
)

// importStatusCommand is one run of `sidelog import-status`.
type importStatusCommand struct {
	*session
	importListFlags
	fileLister
	prefix            string
	waits, listsFiles bool
	entries           []importEntry
	groups            []*jobGroup
	// objectsMutex guards objects and objectsError during a scan.
	objectsMutex sync.Mutex
	objectsError error
	// inspectionSlots has the capacity maxObjectInspections.
	inspectionSlots chan struct{}
}

func newImportStatusCommand(options *globalOptions) *cobra.Command {
	c := &importStatusCommand{fileLister: fileLister{isListingOnly: true}, inspectionSlots: make(chan struct{}, maxObjectInspections)}
	command := &cobra.Command{
		Use:   "import-status --job-id ID [--manifest FILE [--wait]]",
		Short: "Show how much of an import job is saved, or wait until all of it is",
		Long: "Show how much of an import job the groups have saved. It needs no source, so it works on any machine.\n" +
			"A source that it can see is compared with its record, and read if it may have changed.\n" +
			"--wait fails once the job has made no progress for --timeout, whose default is then 1h.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := c.listFiles(command); err != nil {
				return err
			}
			if c.waits && !command.Flags().Changed("timeout") {
				options.timeout = client.DefaultImportTimeout
			}
			return options.runClient(command, c.run)
		},
	}
	flags := command.Flags()
	c.addFlags(flags)
	flags.Lookup("job-id").Usage = "the job, unless the manifest has the column job_id"
	flags.BoolVar(&c.waits, "wait", false, "return once every file of the manifest is saved")
	flags.BoolVar(&c.listsFiles, "list", false, "first print each file of the manifest or, without one, each saved file")
	flags.StringVar(&c.prefix, "prefix", "", "without a manifest, look only at the groups whose name starts with this")
	flags.BoolVar(&c.includesHidden, "include-hidden", false, "as for import")
	return command
}

func (c *importStatusCommand) listFiles(command *cobra.Command) (err error) {
	if c.report = command.ErrOrStderr(); len(c.manifestPaths) > 0 {
		if c.entries, err = c.loadEntries(nil, c.report); err == nil {
			err = c.listEntries(command.Context(), c.entries)
		}
		if err != nil || len(c.entries) == 0 {
			return err
		}
	} else if c.waits {
		return errors.New("--wait needs --manifest, which says when the job is complete")
	}
	if c.jobID == "" {
		return errors.New("--job-id is not set; 'import --dry-run' checks an import that has none")
	}
	return nil
}

func (c *importStatusCommand) listGroups(ctx context.Context) error {
	if len(c.manifestPaths) == 0 {
		routes, err := c.client.ListGroups(ctx, c.prefix)
		for _, route := range routes {
			if c.shard.ownsGroup(route.Group) {
				c.groups = append(c.groups, &jobGroup{name: route.Group})
			}
		}
		return err
	}
	c.assignFiles()
	return nil
}

// assignFiles gives each group its files of the latest listing. Every listing has the same groups.
func (c *importStatusCommand) assignFiles() {
	groups := map[string]*jobGroup{}
	for _, g := range c.groups {
		groups[g.name], g.files = g, nil
	}
	for index, file := range c.files {
		if groups[file.group] == nil {
			groups[file.group] = &jobGroup{name: file.group, digests: map[sourceKey]*sourceDigests{}}
			c.groups = append(c.groups, groups[file.group])
		}
		groups[file.group].files = append(groups[file.group].files, &c.files[index])
	}
}

// updateListing lists the entries again. A directory that was deleted or emptied, as after its import, keeps its files.
func (c *importStatusCommand) updateListing(ctx context.Context) error {
	formerFiles := map[string][]importFile{}
	for _, file := range c.files {
		if file.err == nil && file.directory != "" {
			formerFiles[file.origin] = append(formerFiles[file.origin], file)
		}
	}
	if err := c.listEntries(ctx, c.entries); err != nil {
		return err
	}
	files := make([]importFile, 0, len(c.files))
	for _, file := range c.files {
		if former := formerFiles[file.origin]; former != nil && file.directory == "" && (errors.Is(file.err, fs.ErrNotExist) || errors.Is(file.err, errNoFiles)) {
			files = append(files, former...)
		} else {
			files = append(files, file)
		}
	}
	c.files = files
	c.assignFiles()
	return nil
}

// waitForJob returns the last status once it is complete or ctx has ended. It lists the manifest's
// directories for each scan, and accepts only a scan of all groups, because either may have changed. It fails if ctx ends before that scan.
func (c *importStatusCommand) waitForJob(ctx context.Context, status *jobStatus, scanCount int) (*jobStatus, error) {
	var listingTime time.Duration
	report := c.report
	c.report = io.Discard // The first listing has reported the hidden files.
	for printed := ""; !*status.IsComplete || scanCount < len(c.groups); {
		if line := status.String(); line != printed && !*status.IsComplete {
			printed = line
			fmt.Fprintln(report, escapeText(line))
		}
		if !*status.IsComplete {
			wakeup.Sleep(ctx, minScanInterval+time.Duration(scanCount)*scanIntervalPerGroup+scanIntervalPerListingTime*listingTime)
		}
		startTime := time.Now()
		if err := c.updateListing(ctx); err != nil && *status.IsComplete {
			return nil, fmt.Errorf("confirm that job %q is complete: %w", c.jobID, err)
		} else if err != nil {
			break // After the first listing, only the end of ctx is an error.
		}
		listingTime = time.Since(startTime)
		status, scanCount = c.scanGroups(ctx, false, *status.IsComplete)
	}
	return status, nil
}

func (c *importStatusCommand) run(ctx context.Context, s *session) error {
	c.session = s
	if err := c.listGroups(ctx); err != nil {
		return err
	}
	status, scanCount := c.scanGroups(ctx, true, true)
	if c.waits {
		var err error
		if status, err = c.waitForJob(ctx, status, scanCount); err != nil {
			return err
		}
	}
	if err := c.printFiles(); err != nil {
		return err
	}
	if err := c.print(status, "%s", status); err != nil || !c.waits || *status.IsComplete {
		return err
	}
	return fmt.Errorf("job %q is incomplete", c.jobID)
}

// scanGroups updates the results of all groups. Unless scansAll, it reads the keys only of those that were incomplete.
func (c *importStatusCommand) scanGroups(ctx context.Context, isFirst, scansAll bool) (status *jobStatus, scanCount int) {
	c.objectsError = nil
	var scans errgroup.Group
	scans.SetLimit(maxGroupScans)
	for _, g := range c.groups {
		isScanned := scansAll || !g.isComplete
		if isScanned {
			scanCount++
		}
		scans.Go(func() error {
			recordCount := len(g.records)
			if isScanned {
				if err := g.scanKeys(ctx, c.client, c.jobID); isFirst || ctx.Err() == nil {
					g.err = err
				}
			}
			if c.updateResults(ctx, g, isScanned); isFirst || len(g.records) > recordCount {
				c.watchdog.reportProgress()
			}
			return nil
		})
	}
	_ = scans.Wait() // The functions return nil.
	return newJobStatus(c.jobID, c.groups, len(c.manifestPaths) > 0), scanCount
}

func (c *importStatusCommand) printFiles() error {
	writer := bufio.NewWriter(watchedWriter{c.command.OutOrStdout(), c.watchdog})
	for _, g := range c.groups {
		for index, result := range g.results {
			if c.listsFiles {
				_ = newFileStateOutput(*g.files[index], getPlannedState(result), result).print(writer, c.json, "") // The writer's error is sticky.
			}
		}
	}
	return writer.Flush()
}

// jobGroup is one group's part of a job.
type jobGroup struct {
	name  string
	files []*importFile
	group *client.Group
	// records holds the job's files among the group's keys through lastSequence.
	records      []*pb.KeyRecord
	lastSequence uint64
	addedIDs     addedIDs
	// locations holds the last location of a record by its offset.
	locations map[uint64]*pb.KeyRecord
	// reportedInodes holds the latest location of each inode, also if its record has another one since.
	reportedInodes map[uint64]*pb.KeyRecord
	// digests holds those of the sources that were read.
	digests map[sourceKey]*sourceDigests
	// objectInfos maps the URL of each inspected object to its client.ObjectInfo, or to an error that may pass.
	objectInfos *sync.Map

	// results has one element for each of files. err is that of the latest scan.
	results    []client.ImportResult
	err        error
	isComplete bool
}

// scanKeys reads the keys that the group has stored since the last call.
func (g *jobGroup) scanKeys(ctx context.Context, logClient *client.Client, jobID string) (err error) {
	for isLast := false; !isLast && err == nil; {
		stepContext, cancel := context.WithTimeout(ctx, scanStepTimeout)
		if g.group == nil {
			g.group, err = logClient.OpenGroup(stepContext, g.name)
		}
		if err == nil {
			isLast, err = g.readKeyPage(stepContext, jobID)
		}
		cancel()
	}
	// The import may yet create the group, or a recovery has replaced it.
	if api.GetCode(err) == api.Code_CODE_GROUP_NOT_FOUND {
		*g = jobGroup{name: g.name, files: g.files, digests: g.digests}
		return nil
	}
	return err
}

func (g *jobGroup) readKeyPage(ctx context.Context, jobID string) (isLast bool, err error) {
	page, err := g.group.TryListKeys(ctx, g.lastSequence)
	for _, key := range page.GetKeys() {
		record := &pb.KeyRecord{}
		if err := record.UnmarshalVT(key.Record); err != nil {
			return false, fmt.Errorf("decode key %d of group %q: %w", key.Sequence, g.name, err)
		}
		if record.IsImportKey(jobID) || replica.IsAddedID(jobID, record) {
			g.addRecord(record)
		} else if replica.IsLastLocation(jobID, record) {
			if g.locations == nil {
				g.locations = map[uint64]*pb.KeyRecord{}
			}
			g.locations[record.Result.GetOffset()] = record
		} else if replica.IsInodeLocation(jobID, record) {
			if g.reportedInodes == nil {
				g.reportedInodes = map[uint64]*pb.KeyRecord{}
			}
			g.reportedInodes[record.ImportLocation.EntryFingerprint] = record
		}
		g.lastSequence = key.Sequence
	}
	return page.GetStatus() != nil, err
}

// addRecord takes records in the order of their sequences. Their offsets ascend, except for a record that adds an ID to a saved file.
func (g *jobGroup) addRecord(record *pb.KeyRecord) {
	offset := record.Result.GetOffset()
	if !record.ImportFile.NameIsId || len(g.records) == 0 || offset > g.records[len(g.records)-1].Result.GetOffset() {
		g.records = append(g.records, record)
		return
	}
	if g.addedIDs == nil {
		g.addedIDs = addedIDs{}
	}
	g.addedIDs[record.ImportFile.GetOriginOffset(offset)] = string(record.ImportFile.Name)
	// A file that was saved before cluster version 2 has no other record of its job.
	compareOffset := func(other *pb.KeyRecord, offset uint64) int { return cmp.Compare(other.Result.GetOffset(), offset) }
	if index, isFound := slices.BinarySearchFunc(g.records, offset, compareOffset); !isFound {
		g.records = slices.Insert(g.records, index, record)
	}
}

// updateResults follows a scan. Without a manifest, the saved files become the group's files.
func (c *importStatusCommand) updateResults(ctx context.Context, g *jobGroup, isScanned bool) {
	if g.files == nil {
		for _, record := range g.records {
			file := newSavedFile(g.name, record.ImportFile, g.addedIDs.getID(record))
			g.files, g.results = append(g.files, file), append(g.results, compareWithRecord(file, record))
		}
		return
	}
	matches, results := matchFiles(g.files, g.records, g.addedIDs, g.locations, g.reportedInodes)
	g.results, g.isComplete = results, true
	c.inspectObjects(ctx, g, isScanned && !slices.ContainsFunc(results, func(result client.ImportResult) bool { return !result.Duplicate }))
	for index := range results {
		result := &results[index]
		if result.Duplicate {
			result.Err = c.compareSource(ctx, g, g.files[index], matches[index])
			result.Duplicate = result.Err == nil
		}
		if g.isComplete = g.isComplete && result.Duplicate; !result.Duplicate && g.err != nil {
			result.Err = g.err
		}
	}
}
