package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

const (
	defaultSettleTime = 500 * time.Millisecond
	// importGCPercent replaces the runtime's 100, because most of the heap is the list, which stays to the end.
	importGCPercent = 40
	// importNotStarted is an annotation of the import command until its run begins.
	importNotStarted = "import-not-started"
)

// importCommand is one run of `sidelog import`.
type importCommand struct {
	*globalOptions
	importListFlags
	fileLister
	command   *cobra.Command
	remaining *remainingManifest

	isDryRun, keepsGoing, createsGroups bool
	remainingPath                       string
	settleTime                          time.Duration
	epoch                               uint64
	rateMiB                             rateValue
	options                             client.ImportOptions
}

func newImportCommand(options *globalOptions) *cobra.Command {
	c := &importCommand{globalOptions: options}
	c.command = &cobra.Command{
		Use:   "import {GROUP PATH... | --manifest FILE}",
		Short: "Append many files in parallel, one record each",
		Long: "Append files, s3:// objects, and all that is below directories and s3://BUCKET/PREFIX/, in parallel.\n" +
			"Each group receives its files in the given order. Every listed file is saved exactly once, or the\n" +
			"command fails and says why: a rerun within 30 days neither duplicates nor resends one.\n\n" +
			"A mistake in the input stops the import before its first byte, unless --keep-going is set. Any other\n" +
			"failure stays within its group. A group that is unavailable or out of space is retried until the\n" +
			"whole import has made no progress for --timeout.",
		Annotations: map[string]string{importNotStarted: "true"},
		RunE:        func(_ *cobra.Command, args []string) error { return c.run(args) },
	}
	flags := c.command.Flags()
	c.addFlags(flags)
	flags.BoolVar(&c.keepsGoing, "keep-going", false, "despite a mistake in the input, import all files except the later ones of its group")
	flags.StringVar(&c.remainingPath, "remaining", "", "write a manifest of the files that are not saved to `FILE`, every 10 s and at the end")
	flags.Var(&c.rateMiB, "rate", "limit on the bytes sent: MiB/s, or a size per second such as 500KiB (0: none)")
	flags.BoolVar(&c.options.AllowOpenFiles, "allow-open", false, "accept files that a process has open for writing")
	flags.BoolVar(&c.isDryRun, "dry-run", false, "change nothing, and show which files are saved, missing or in conflict")
	flags.BoolVar(&c.includesHidden, "include-hidden", false, "also import the names below a directory that start with a dot, and markers such as _SUCCESS")
	flags.DurationVar(&c.settleTime, "settle-time", defaultSettleTime, "how long a file must be unchanged to count as complete")
	flags.IntVar(&c.options.MaxInFlight, "in-flight", 0, "limit on files sent at once (0: the client's default)")
	flags.BoolVar(&c.createsGroups, "create", false, "create missing groups")
	flags.IntVar(&c.options.ReplicaCount, "replicas", 3, "3 or 5, for the groups that --create creates")
	addEpochFlag(flags, &c.epoch)
	flags.BoolVar(&c.options.IgnoreFences, "ignore-fences", false, "save the files at any writer epoch, so that a fence does not end the import")
	// All commands share options.timeout, so run sets the value of this default.
	timeoutFlag := options.addClientFlags(c.command).PersistentFlags().Lookup("timeout")
	timeoutFlag.DefValue = client.DefaultImportTimeout.String()
	timeoutFlag.Usage = fmt.Sprintf("fail when the whole import makes no progress for this long; %v with --dry-run", defaultTimeout)
	return c.command
}

func (c *importCommand) run(args []string) error {
	delete(c.command.Annotations, importNotStarted)
	if err := cmp.Or(c.invalidateRemaining(), c.validateFlags(), validateReplicaCount(c.options.ReplicaCount)); err != nil {
		return err
	}
	debug.SetGCPercent(importGCPercent)
	if !c.isDryRun && !c.command.Flags().Changed("timeout") {
		c.timeout = client.DefaultImportTimeout
	}
	c.retryTimeout = c.timeout
	if err := c.listFiles(args); err != nil {
		return err
	}
	c.remaining = newRemainingManifest(c.remainingPath, &c.importListFlags, c.files)
	if err := c.remaining.write(); err != nil {
		return err
	}
	if !c.isDryRun && !c.keepsGoing && slices.ContainsFunc(c.files, func(file importFile) bool { return file.err != nil }) {
		return c.reportImport(c.refuseFiles)
	}
	c.options.JobID, c.options.Timeout = c.jobID, c.timeout
	c.options.HashAll, c.options.CreateGroups, c.options.SkipAmbiguous = c.isDryRun, c.createsGroups && !c.isDryRun, c.skipsAmbiguous
	if c.options.FailedCheckScope = client.BlockImport; c.keepsGoing {
		c.options.FailedCheckScope = client.BlockLaterFiles
	}
	return c.runClient(c.command, func(ctx context.Context, s *session) error {
		s.watchdog.disable() // The import applies --timeout itself.
		if c.isDryRun {
			return c.runDry(ctx, s.client)
		}
		return c.reportImport(func() ([]client.ImportResult, error) {
			return s.client.Import(ctx, c.buildRequestsWithEpochs(), c.options)
		})
	})
}

func (c *importCommand) validateFlags() (err error) {
	switch c.options.MaxBytesPerSecond, err = c.rateMiB.getBytesPerSecond(); {
	case c.options.MaxInFlight < 0:
		return fmt.Errorf("--in-flight is %d, expected at least 0", c.options.MaxInFlight)
	case c.remainingPath != "" && c.isDryRun:
		return errors.New("--remaining and --dry-run exclude each other")
	}
	return err
}

// invalidateRemaining marks the remaining manifest of an earlier run. After a crash or an error, it would claim that this run's files are saved.
func (c *importCommand) invalidateRemaining() error {
	if c.remainingPath == "" || c.isDryRun {
		return nil
	}
	if info, err := os.Stat(c.remainingPath); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("--remaining %s is not a regular file", c.remainingPath)
	}
	if c.readsRemaining() {
		return nil
	}
	// Any other file may be an input, which only the list can tell.
	if isManifest, err := isRemainingManifest(c.remainingPath); !isManifest {
		return err
	}
	if err := markOutdated(c.remainingPath); err != nil {
		return fmt.Errorf("cannot write --remaining %s: %w", c.remainingPath, err)
	}
	return nil
}

// invalidateRemainingOfArgs is invalidateRemaining for an import that an invalid flag or variable kept from
// starting. The parser of commandFlags has stopped at its first error, so this parses args again and skips the errors.
func invalidateRemainingOfArgs(commandFlags *pflag.FlagSet, args []string) error {
	var c importCommand
	flags := pflag.NewFlagSet("import", pflag.ContinueOnError)
	flags.SetOutput(io.Discard)
	flags.ParseErrorsAllowlist.UnknownFlags = true
	remainingPaths := flags.StringArray("remaining", nil, "")
	flags.StringArrayVar(&c.manifestPaths, "manifest", nil, "")
	flags.BoolVar(&c.isDryRun, "dry-run", false, "")
	flags.AddFlagSet(commandFlags)
	args = slices.DeleteFunc(slices.Clone(args), func(arg string) bool { return strings.HasPrefix(arg, "---") || strings.HasPrefix(arg, "--=") })
	// The caller reports the first of these errors.
	_ = flags.ParseAll(args, func(flag *pflag.Flag, value string) error {
		_ = flags.Set(flag.Name, value)
		return nil
	})
	_ = applyEnvironment(flags)
	var errs []error
	for _, c.remainingPath = range *remainingPaths {
		errs = append(errs, c.invalidateRemaining())
	}
	return errors.Join(errs...)
}

// listFiles makes the checks that need no cluster.
func (c *importCommand) listFiles(args []string) error {
	c.report = c.command.ErrOrStderr()
	entries, err := c.loadEntries(args, c.report)
	if err != nil {
		return err
	}
	for index := range entries {
		entry := &entries[index]
		if entry.includesHidden = entry.includesHidden || c.includesHidden; c.command.Flags().Changed("epoch") {
			entry.defaultEpoch = &c.epoch
		}
	}
	if err := c.expandEntries(entries); err != nil {
		return err
	}
	// All shards of a job can have the same flags, as can all runs that replace their manifest by the remaining one.
	if unusedFlag, err := c.applyOverrides(c.files); err != nil {
		return err
	} else if unusedFlag != "" && c.shard.count == 0 && !c.readsRemaining() {
		return fmt.Errorf("%s names no file of this import", unusedFlag)
	}
	return checkFilesSettled(c.command.Context(), c.files, c.settleTime)
}

// readsRemaining reports whether a manifest is the file of --remaining.
func (c *importCommand) readsRemaining() bool {
	remaining, _ := os.Stat(c.remainingPath) // A missing file is the same as no other.
	return slices.ContainsFunc(c.manifestPaths, func(path string) bool {
		manifest, _ := os.Stat(path)
		return os.SameFile(remaining, manifest)
	})
}

// expandEntries sets files. That may take long, so the remaining manifest first gets the entries themselves.
func (c *importCommand) expandEntries(entries []importEntry) error {
	if c.remainingPath == "" {
		return c.listEntries(c.command.Context(), entries)
	}
	if err := c.checkRemainingIsNotInput(entries); err != nil {
		return err
	}
	files := make([]importFile, len(entries))
	for index, entry := range entries {
		files[index].importEntry = entry
	}
	// A row cannot hold the override of one file below its directory, and must not give that file the directory's.
	overriddenFiles := slices.Clone(files)
	if unusedFlag, err := c.applyOverrides(overriddenFiles); unusedFlag == "" && err == nil {
		files = overriddenFiles
	}
	err := newRemainingManifest(c.remainingPath, &c.importListFlags, files).write()
	if err == nil {
		c.excludedFile, err = os.Stat(c.remainingPath)
	}
	if err != nil {
		return err
	}
	return c.listEntries(c.command.Context(), entries)
}

func (c *importCommand) getEpoch(file importFile) uint64 {
	return *cmp.Or(file.epoch, file.defaultEpoch, &c.epoch)
}

func (c *importCommand) buildRequestsWithEpochs() []client.ImportFile {
	requests, optionsByEpoch := c.buildRequests(c.files, c.objects), map[uint64][]client.AppendOption{}
	for index, file := range c.files {
		epoch := c.getEpoch(file)
		if optionsByEpoch[epoch] == nil {
			optionsByEpoch[epoch] = []client.AppendOption{client.WithEpoch(epoch)}
		}
		requests[index].Options = optionsByEpoch[epoch]
	}
	return requests
}

// refuseFiles stands in for an import that a mistake has stopped before it reached the cluster.
func (c *importCommand) refuseFiles() ([]client.ImportResult, error) {
	results := make([]client.ImportResult, len(c.files))
	notSent := fmt.Errorf("%w: %w", api.Refusedf(api.Code_CODE_CONFLICT, "neither looked up nor sent"), client.ErrNotSent)
	for index, file := range c.files {
		if results[index] = (client.ImportResult{Err: notSent, IsBlocked: true}); file.err != nil {
			results[index] = client.ImportResult{Err: api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "%v", file.err)}
		}
		c.options.OnDone(index, results[index])
	}
	return results, nil
}

// reportImport prints the progress and the results of importFiles, which must use c.options.
func (c *importCommand) reportImport(importFiles func() ([]client.ImportResult, error)) error {
	startTime, progress := time.Now(), newImportProgress(c)
	c.options.OnStart, c.options.OnProgress, c.options.OnWait = progress.startFile, progress.updateFile, progress.printWait
	c.options.OnDone = func(fileIndex int, result client.ImportResult) {
		c.remaining.recordResult(fileIndex, result)
		progress.finishFile(fileIndex, result)
	}
	stopUpdates := c.remaining.startUpdates(remainingInterval)
	results, err := importFiles()
	outputError := errors.Join(progress.close(), stopUpdates())
	if results == nil {
		return err
	}
	return errors.Join(cmp.Or(c.summarize(results, time.Since(startTime), progress.hasSent.Load()), err), outputError)
}
