package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

const defaultSettleTime = 500 * time.Millisecond

type importFlags struct {
	manifestPath   string
	createGroups   bool
	isDryRun       bool
	includesHidden bool
	settleTime     time.Duration
	epoch          uint64
	correctedPaths []string
	options        client.ImportOptions
}

func newImportCommand(options *globalOptions) *cobra.Command {
	var flags importFlags
	command := &cobra.Command{
		Use:   "import {GROUP PATH... | --manifest FILE}",
		Short: "Append many files in parallel, one record each",
		Long: "Append files, and the files below directories, in parallel. Each group receives its files in\n" +
			"the given order. Every listed file is saved exactly once, or the command fails and says why: a\n" +
			"rerun within 30 days neither duplicates nor resends one. Nothing is sent unless all files pass\n" +
			"the checks that --dry-run shows.",
		RunE: func(command *cobra.Command, args []string) error {
			if flags.options.MaxInFlight < 0 {
				return fmt.Errorf("--in-flight is %d, expected at least 0", flags.options.MaxInFlight)
			}
			files, err := flags.listFiles(command, args)
			if err != nil {
				return err
			}
			return options.runClient(command, func(ctx context.Context, s *session) error {
				return runImport(ctx, s, files, flags)
			})
		},
	}
	command.Flags().StringVar(&flags.manifestPath, "manifest", "", "`FILE` with one GROUP[@EPOCH] PATH per line, or - for standard input")
	command.Flags().StringVar(&flags.options.JobID, "job-id", "", "names the import, whose files then cannot change; a new value imports the same files again")
	command.Flags().StringArrayVar(&flags.correctedPaths, "correct", nil, "save the listed file `PATH` as a new record if its job has saved other bytes for it; can be repeated")
	command.Flags().BoolVar(&flags.options.AllowOpenFiles, "allow-open", false, "accept files that a process has open for writing")
	command.Flags().BoolVar(&flags.isDryRun, "dry-run", false, "change nothing, and show which files are saved, missing or in conflict")
	command.Flags().BoolVar(&flags.options.SkipAmbiguous, "skip-ambiguous", false, "treat a file as saved if its bytes are, but it may be another file or version")
	command.Flags().BoolVar(&flags.includesHidden, "include-hidden", false, "also import the names below a directory that start with a dot")
	command.Flags().DurationVar(&flags.settleTime, "settle-time", defaultSettleTime, "how long a file must be unchanged to count as complete")
	command.Flags().IntVar(&flags.options.MaxInFlight, "in-flight", 0, "limit on files sent at once (0: the client's default)")
	command.Flags().BoolVar(&flags.createGroups, "create", false, "create missing groups, with 3 replicas")
	addEpochFlag(command.Flags(), &flags.epoch)
	return command
}

// listFiles makes the checks that need no cluster.
func (f *importFlags) listFiles(command *cobra.Command, args []string) ([]importFile, error) {
	entries, err := listImportEntries(f.manifestPath, args)
	if err := cmp.Or(err, api.ValidateJobID(f.options.JobID)); err != nil {
		return nil, err
	}
	for index := range entries {
		entries[index].epoch, entries[index].includesHidden = cmp.Or(entries[index].epoch, &f.epoch), f.includesHidden
	}
	files, err := listImportFiles(entries)
	if err != nil {
		return nil, err
	}
	files = removeHiddenFiles(files, command.ErrOrStderr())
	if err := markCorrections(files, f.correctedPaths); err != nil {
		return nil, err
	}
	return files, checkFilesSettled(command.Context(), files, f.settleTime)
}

// markCorrections sets isCorrection of the files that paths name, by any spelling.
func markCorrections(files []importFile, paths []string) error {
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			return fmt.Errorf("--correct: %w", err)
		}
		isListed := false
		for index, file := range files {
			if os.SameFile(info, file.info) {
				files[index].isCorrection, isListed = true, true
			}
		}
		if !isListed {
			return fmt.Errorf("--correct %s is not a file of this import", path)
		}
	}
	return nil
}

func listImportEntries(manifestPath string, args []string) ([]importEntry, error) {
	if manifestPath != "" && len(args) == 0 {
		return loadManifest(manifestPath)
	}
	if manifestPath != "" || len(args) < 2 {
		return nil, errors.New("expected either GROUP PATH... or --manifest FILE")
	}
	var entries []importEntry
	for _, path := range args[1:] {
		entries = append(entries, importEntry{group: args[0], path: path})
	}
	return entries, api.ValidateName("group", args[0])
}

// openImportGroups opens every group that files name. An error names the first
// manifest line that uses a missing group. A dry run omits the groups that it would create.
func openImportGroups(ctx context.Context, s *session, files []importFile, flags importFlags) (map[string]*client.Group, error) {
	var names []string
	origins := map[string]string{}
	for _, file := range files {
		if _, ok := origins[file.group]; !ok {
			names, origins[file.group] = append(names, file.group), file.origin
		}
	}
	groups, err := s.client.OpenGroups(ctx, names)
	if api.GetCode(err) == api.Code_CODE_GROUP_NOT_FOUND && flags.createGroups && !flags.isDryRun {
		groups, err = s.client.CreateGroups(ctx, names, 0)
	} else if api.GetCode(err) == api.Code_CODE_GROUP_NOT_FOUND {
		groups, err = nil, nil
		for _, name := range names {
			if group, err := s.client.OpenGroup(ctx, name); err == nil {
				groups = append(groups, group)
			} else if !flags.createGroups || api.GetCode(err) != api.Code_CODE_GROUP_NOT_FOUND {
				return nil, fmt.Errorf("%s%w; --create creates missing groups", origins[name], err)
			}
			s.watchdog.reportProgress()
		}
	}
	if err != nil {
		return nil, err
	}
	groupsByName := map[string]*client.Group{}
	for _, group := range groups {
		groupsByName[group.Name()] = group
	}
	return groupsByName, nil
}

// planImport returns one result for each file.
func planImport(ctx context.Context, s *session, files []importFile, flags importFlags) (*client.ImportPlan, []client.ImportResult, error) {
	groups, err := openImportGroups(ctx, s, files, flags)
	if err != nil {
		return nil, nil, err
	}
	var requests []client.ImportFile
	for _, file := range files {
		if group := groups[file.group]; group != nil {
			options := []client.AppendOption{client.WithEpoch(*file.epoch)}
			requests = append(requests, client.ImportFile{Group: group, Path: file.path, Directory: file.directory, IsCorrection: file.isCorrection, Options: options})
		}
	}
	flags.options.HashAll, flags.options.OnCheck = flags.isDryRun, s.watchdog.reportProgress
	plan, err := s.client.PlanImport(ctx, requests, flags.options)
	if err != nil {
		return nil, nil, err
	}
	planned, _ := plan.Results() // Each result has its own error.
	results := make([]client.ImportResult, len(files))
	for index, file := range files {
		if groups[file.group] != nil {
			results[index], planned = planned[0], planned[1:]
		}
	}
	return plan, results, nil
}

func runImport(ctx context.Context, s *session, files []importFile, flags importFlags) error {
	if flags.isDryRun {
		_, results, err := planImport(ctx, s, files, flags)
		if err != nil {
			return err
		}
		return cmp.Or(printImportPlan(s, files, results), checkImportPlan(files, results))
	}
	startTime := time.Now()
	progress := newImportProgress(s, files)
	flags.options.OnStart, flags.options.OnProgress, flags.options.OnDone = progress.startFile, progress.updateFile, progress.finishFile
	plan, results, err := planImport(ctx, s, files, flags)
	if err := cmp.Or(err, checkImportPlan(files, results)); err != nil {
		return cmp.Or(err, progress.close())
	}
	results, err = plan.Run(ctx)
	outputError := progress.close()
	return cmp.Or(summarizeImport(s, files, results, time.Since(startTime)), err, outputError)
}

// summarizeImport prints the totals to standard error and returns the failures.
func summarizeImport(s *session, files []importFile, results []client.ImportResult, elapsed time.Duration) error {
	var (
		savedCount, duplicateCount int
		savedBytes                 uint64
	)
	for index, result := range results {
		if result.Duplicate && result.MovedFrom != "" {
			fmt.Fprintf(s.command.ErrOrStderr(), "%s counts as moved from %s, which is saved at offset %d; a new --job-id imports it again\n",
				escapeText(files[index].path), escapeText(result.MovedFrom), result.Offset)
		}
		switch {
		case result.Err != nil:
		case result.Duplicate:
			duplicateCount++
		default:
			savedCount++
			savedBytes += uint64(result.SizeBytes)
		}
	}
	if !s.json {
		fmt.Fprintf(s.command.ErrOrStderr(), "imported %d files (%s) in %v at %s/s; %d were already imported\n", savedCount,
			formatSize(savedBytes), elapsed.Round(time.Millisecond), formatSize(uint64(float64(savedBytes)/elapsed.Seconds())), duplicateCount)
	}
	errs, failedCount := listImportErrors(files, results)
	if failedCount == 0 {
		return nil
	}
	summary := fmt.Sprintf("%d of %d files failed; rerunning the command imports only those", failedCount, len(files))
	if isInterrupted := s.command.Context().Err() != nil; isInterrupted {
		return errors.New(summary)
	}
	return fmt.Errorf("%s. The first failure in each group:\n%w", summary, joinFirstErrors(errs))
}
