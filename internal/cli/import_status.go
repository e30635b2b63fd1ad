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
	"time"

	"github.com/spf13/cobra"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// --wait pauses for minScanInterval, and for this multiple of the time that the listing and the scan took.
	minScanInterval         = 500 * time.Millisecond
	scanIntervalPerScanTime = 2
	maxScanInterval         = 10 * time.Second
)

// importStatusCommand is one run of `sidelog import-status`.
type importStatusCommand struct {
	*session
	importListFlags
	fileLister
	prefix            string
	waits, listsFiles bool
	entries           []importEntry
	monitor           *client.ImportMonitor
	objectCache       objectCache
	// groups holds the result of the latest scan of each group.
	groups []*jobGroup
}

// jobGroup is one group's part of a job.
type jobGroup struct {
	name    string
	results []fileResult
	// err is set if the group could not be read.
	err error
}

func newImportStatusCommand(options *globalOptions) *cobra.Command {
	c := &importStatusCommand{fileLister: fileLister{isListingOnly: true}}
	command := newCommand("import-status --job-id ID [--manifest FILE [--wait]]", "Show how much of an import job is saved, or wait until all of it is")
	command.Long = "Show how much of an import job the groups have saved. It needs no source, and finds a file as import does:\n" +
		"by its id, or else by its absolute path. A source that it can see is read, unless the manifest has its sha256.\n" +
		"--wait fails once the job has made no progress for --timeout, whose default is then 1h."
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := c.listFiles(command); err != nil {
			return err
		}
		if c.waits && !command.Flags().Changed("timeout") {
			options.timeout = client.DefaultImportTimeout
		}
		return options.runClient(command, c.run)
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
			err = c.updateListing(command.Context())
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
	_, err := c.applyOverrides(c.files) // A flag may name a file that has yet to appear.
	return err
}

func (c *importStatusCommand) run(ctx context.Context, s *session) error {
	c.session = s
	scan := c.listSavedFiles
	if len(c.manifestPaths) > 0 {
		scan = c.waitForJob
	}
	if err := scan(ctx); err != nil {
		return err
	}
	status := c.getStatus()
	if err := c.printFiles(); err != nil {
		return err
	}
	if err := c.print(status, "%s", status); err != nil {
		return err
	}
	if c.waits && !*status.IsComplete {
		return errors.Join(fmt.Errorf("job %q is incomplete", c.jobID), c.getAdvice())
	} else if advice := c.getAdvice(); advice != nil && !c.json {
		fmt.Fprintln(c.command.ErrOrStderr(), escapeLines(advice.Error()))
	}
	return nil
}

func (c *importStatusCommand) getStatus() *jobStatus {
	return newJobStatus(c.jobID, c.groups, len(c.manifestPaths) > 0)
}

// getAdvice returns an error that says how to count the ambiguous files as saved, or nil.
func (c *importStatusCommand) getAdvice() error {
	var files []importFile
	for _, g := range c.groups {
		for _, result := range g.results {
			if result.Conflict != nil && result.Conflict.AcceptsAssumeSaved {
				files = append(files, importFile{importEntry: importEntry{path: result.path, override: override{assumption: client.AssumeSaved}}})
			}
		}
	}
	if len(files) == 0 {
		return nil
	}
	command := newCommandLine(c.args, c.command.Flags(), &c.importListFlags, c.files).formatCommand(files)
	return fmt.Errorf("%d files may have been saved from other paths. If they were, this command counts them:\n  %s", len(files), command)
}

// waitForJob scans the manifest's groups, and with --wait the incomplete ones again until the job is complete or ctx has ended. It lists the
// directories for each scan, and accepts only a scan of all groups, because either may have changed. It fails if ctx ends before that scan.
func (c *importStatusCommand) waitForJob(ctx context.Context) error {
	report, isFirst := c.report, true
	c.report = io.Discard // The first listing has reported the hidden files.
	c.objectCache.store = c.objects
	c.monitor = c.client.NewImportMonitor(client.ImportOptions{
		JobID: c.jobID, SkipAmbiguous: c.skipsAmbiguous, Timeout: min(c.timeout, scanStepTimeout),
		OnCheck: func() {
			if isFirst { // A repeated check is no progress.
				c.watchdog.reportProgress()
			}
		},
	})
	for printed, scansAll, startTime := "", true, time.Now(); ; isFirst = false {
		previous := c.getStatus()
		hasSkipped, err := c.scanGroups(ctx, scansAll)
		status := c.getStatus()
		switch {
		case err != nil, !c.waits, *status.IsComplete && !hasSkipped:
			return err
		case isFirst || status.SavedCount > previous.SavedCount || status.LastSavedUnixMs > previous.LastSavedUnixMs:
			c.watchdog.reportProgress()
		}
		if scansAll = *status.IsComplete; !scansAll {
			if line := status.String(); line != printed {
				printed = line
				fmt.Fprintln(report, escapeText(line))
			}
			wakeup.Sleep(ctx, minScanInterval+min(scanIntervalPerScanTime*time.Since(startTime), maxScanInterval))
		}
		startTime = time.Now()
		if err := c.updateListing(ctx); err != nil && (scansAll || ctx.Err() == nil) {
			return fmt.Errorf("confirm that job %q is complete: %w", c.jobID, err)
		} else if err != nil {
			return nil
		}
	}
}

// scanGroups replaces groups. Unless scansAll, it skips those whose files were all saved and have not changed in number.
func (c *importStatusCommand) scanGroups(ctx context.Context, scansAll bool) (hasSkipped bool, err error) {
	groups, previousGroups := groupFiles(c.files), map[string]*jobGroup{}
	for _, g := range c.groups {
		previousGroups[g.name] = g
	}
	var (
		scannedGroups []*jobGroup
		files         []importFile
	)
	for index, g := range groups {
		previous := previousGroups[g.name]
		if !scansAll && len(previous.results) == len(g.results) && !slices.ContainsFunc(previous.results, func(result fileResult) bool { return !result.Duplicate }) {
			groups[index], hasSkipped = previous, true
			continue
		}
		scannedGroups = append(scannedGroups, g)
		for _, result := range g.results {
			files = append(files, result.importFile)
		}
	}
	c.objectCache.startScan(ctx, files, scansAll)
	results, err := c.monitor.GetStatus(ctx, c.buildRequests(files, &c.objectCache))
	if err != nil || ctx.Err() != nil && !scansAll {
		return hasSkipped, err // The previous scan says more than an interrupted one.
	}
	for _, g := range scannedGroups {
		for index := range g.results {
			result := &g.results[index]
			if result.ImportResult, results = results[0], results[1:]; !result.Duplicate {
				c.objectCache.infos.Delete(result.path)
			}
			if result.getPlannedState() == "unknown" && result.Conflict == nil && result.err == nil && !errors.Is(result.Err, client.ErrStoreUnavailable) {
				g.err = cmp.Or(g.err, result.Err)
			}
		}
	}
	c.groups = groups
	return hasSkipped, nil
}

// groupFiles returns the groups in the order of their first files.
func groupFiles(files []importFile) (groups []*jobGroup) {
	groupsByName := map[string]*jobGroup{}
	for _, file := range files {
		if groupsByName[file.group] == nil {
			groupsByName[file.group] = &jobGroup{name: file.group}
			groups = append(groups, groupsByName[file.group])
		}
		groupsByName[file.group].results = append(groupsByName[file.group].results, fileResult{importFile: file})
	}
	return groups
}

func (c *importStatusCommand) printFiles() error {
	if !c.listsFiles {
		return nil
	}
	writer := bufio.NewWriter(watchedWriter{c.command.OutOrStdout(), c.watchdog})
	for _, g := range c.groups {
		for _, result := range g.results {
			output := result.buildOutput(result.getStatusState())
			output.SizeBytes = result.getKnownSize()
			_ = output.print(writer, c.json, "") // The writer's error is sticky.
		}
	}
	return writer.Flush()
}

// jobStatus is the result of import-status. The pointers are nil without a manifest.
type jobStatus struct {
	JobID         string `json:"job_id"`
	IsComplete    *bool  `json:"complete"`
	FileCount     *int   `json:"file_count"`
	SavedCount    int    `json:"saved_count"`
	MissingCount  int    `json:"missing_count"`
	ConflictCount int    `json:"conflict_count"`
	UnknownCount  int    `json:"unknown_count"`
	// The sizes cover the files whose size the manifest, the source or the group knows. The counts are those of the others.
	SavedBytes                int64 `json:"saved_bytes"`
	RemainingBytes            int64 `json:"remaining_bytes"`
	SavedWithoutSizeCount     int   `json:"saved_without_size_count"`
	RemainingWithoutSizeCount int   `json:"remaining_without_size_count"`
	LastSavedUnixMs           int64 `json:"last_saved_unix_ms"`
	// UnavailableGroupCount counts the groups that could not be read. Error is the cause of the first, or of the first unknown file.
	UnavailableGroupCount int    `json:"unavailable_group_count"`
	Error                 string `json:"error,omitempty"`
}

func newJobStatus(jobID string, groups []*jobGroup, hasManifest bool) *jobStatus {
	s, fileCount := &jobStatus{JobID: jobID}, 0
	for _, g := range groups {
		s.addGroup(g)
		fileCount += len(g.results)
	}
	if hasManifest {
		s.FileCount, s.IsComplete = &fileCount, new(s.SavedCount == fileCount)
	}
	return s
}

func (s *jobStatus) addGroup(g *jobGroup) {
	if g.err != nil {
		if s.UnavailableGroupCount++; s.UnavailableGroupCount == 1 {
			s.Error = g.err.Error()
		}
	}
	for _, result := range g.results {
		totalBytes, withoutSizeCount := &s.RemainingBytes, &s.RemainingWithoutSizeCount
		switch result.getStatusState() {
		case "saved":
			s.SavedCount++
			s.LastSavedUnixMs = max(s.LastSavedUnixMs, result.SavedTime.UnixMilli())
			totalBytes, withoutSizeCount = &s.SavedBytes, &s.SavedWithoutSizeCount
		case "missing":
			s.MissingCount++
		case "conflict":
			s.ConflictCount++
		default:
			s.UnknownCount++
		}
		if sizeBytes := result.getKnownSize(); sizeBytes != nil {
			*totalBytes += *sizeBytes
		} else {
			*withoutSizeCount++
		}
		if s.Error == "" && result.Err != nil {
			s.Error = fmt.Sprintf("%s%s: %v", result.origin, result.path, result.Err)
		}
	}
}

func (s *jobStatus) String() string {
	size := formatSize(uint64(s.SavedBytes))
	if s.SavedWithoutSizeCount > 0 && s.SavedWithoutSizeCount == s.SavedCount {
		size = "size unknown"
	} else if s.SavedWithoutSizeCount > 0 {
		size += fmt.Sprintf(", and %d of unknown size", s.SavedWithoutSizeCount)
	}
	text := fmt.Sprintf("%d files (%s) are saved", s.SavedCount, size)
	if s.FileCount != nil {
		text = fmt.Sprintf("%d of %d files (%s) are saved, %d missing, %d in conflict and %d unknown",
			s.SavedCount, *s.FileCount, size, s.MissingCount, s.ConflictCount, s.UnknownCount)
	}
	if s.LastSavedUnixMs > 0 {
		text += "; the last was saved at " + time.UnixMilli(s.LastSavedUnixMs).Format(time.RFC3339)
	}
	if s.UnavailableGroupCount > 0 {
		text += fmt.Sprintf("; %d groups could not be read", s.UnavailableGroupCount)
	}
	if s.Error != "" {
		text += "; " + s.Error
	}
	return text
}
