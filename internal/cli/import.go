package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

type importFlags struct {
	manifestPath string
	createGroups bool
	epoch        uint64
	options      client.ImportOptions
}

func newImportCommand(options *globalOptions) *cobra.Command {
	var flags importFlags
	command := &cobra.Command{
		Use:   "import {GROUP PATH... | --manifest FILE}",
		Short: "Append many files in parallel, one record each",
		Long: "Append files, and the files below directories, in parallel. Each group receives its files in\n" +
			"the given order. A file's idempotency key is its name, its content digest and --job-id, so a\n" +
			"rerun neither duplicates nor resends it. Nothing is sent unless all files and groups exist.",
		RunE: func(command *cobra.Command, args []string) error {
			if flags.options.MaxInFlight < 0 {
				return fmt.Errorf("--in-flight is %d, expected at least 0", flags.options.MaxInFlight)
			}
			entries, err := listImportEntries(flags.manifestPath, args)
			if err != nil {
				return err
			}
			files, err := listImportFiles(entries)
			if err != nil {
				return err
			}
			return options.runClient(command, func(ctx context.Context, s *session) error {
				return runImport(ctx, s, files, flags)
			})
		},
	}
	command.Flags().StringVar(&flags.manifestPath, "manifest", "", "`FILE` with one GROUP PATH per line, or - for standard input")
	command.Flags().StringVar(&flags.options.JobID, "job-id", "", "part of each file's key; a new value imports the same files again")
	command.Flags().IntVar(&flags.options.MaxInFlight, "in-flight", 0, "limit on files sent at once (0: the client's default)")
	command.Flags().BoolVar(&flags.createGroups, "create", false, "create missing groups, with 3 replicas")
	addEpochFlag(command.Flags(), &flags.epoch)
	return command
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
// manifest line that uses a missing group.
func openImportGroups(ctx context.Context, s *session, files []importFile, create bool) (map[string]*client.Group, error) {
	var names []string
	origins := map[string]string{}
	for _, file := range files {
		if _, ok := origins[file.group]; !ok {
			names, origins[file.group] = append(names, file.group), file.origin
		}
	}
	groups, err := s.client.OpenGroups(ctx, names)
	if api.GetCode(err) == api.Code_CODE_GROUP_NOT_FOUND && create {
		groups, err = s.client.CreateGroups(ctx, names, 0)
	} else if api.GetCode(err) == api.Code_CODE_GROUP_NOT_FOUND {
		for _, name := range names {
			if _, err := s.client.OpenGroup(ctx, name); err != nil {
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

func runImport(ctx context.Context, s *session, files []importFile, flags importFlags) error {
	groups, err := openImportGroups(ctx, s, files, flags.createGroups)
	if err != nil {
		return err
	}
	requests := make([]client.ImportFile, len(files))
	for index, file := range files {
		requests[index] = client.ImportFile{
			Group: groups[file.group], Path: file.path, Name: file.name,
			Options: []client.AppendOption{client.WithEpoch(flags.epoch)},
		}
	}
	startTime := time.Now()
	progress := newImportProgress(s, files)
	options := flags.options
	options.OnStart, options.OnProgress, options.OnDone = progress.startFile, progress.updateFile, progress.finishFile
	results, err := s.client.Import(ctx, requests, options)
	outputError := progress.close()
	return cmp.Or(summarizeImport(s, files, results, time.Since(startTime)), err, outputError)
}

// summarizeImport prints the totals to standard error and returns each group's
// first failure, which makes its later files fail too.
func summarizeImport(s *session, files []importFile, results []client.ImportResult, elapsed time.Duration) error {
	var (
		savedCount, duplicateCount int
		savedBytes                 uint64
		errs                       []error
		failedGroups               = map[string]bool{}
	)
	for index, result := range results {
		switch {
		case result.Err != nil && failedGroups[files[index].group]:
		case result.Err != nil:
			failedGroups[files[index].group] = true
			errs = append(errs, fmt.Errorf("%s%s: %w", files[index].origin, escapeText(files[index].path), addOutcome(result.Err)))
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
	if len(errs) == 0 {
		return nil
	}
	summary := fmt.Sprintf("%d of %d files failed; rerunning the command imports only those", len(files)-savedCount-duplicateCount, len(files))
	if isInterrupted := s.command.Context().Err() != nil; isInterrupted {
		return errors.New(summary)
	}
	return fmt.Errorf("%s. The first failure in each group:\n%w", summary, joinFirstErrors(errs))
}
