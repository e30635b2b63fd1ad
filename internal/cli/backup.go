package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/internal/backup"
)

const maxGroupsInFlight = 32

func newBackupCommand(options *globalOptions) *cobra.Command {
	var prefix string
	command := &cobra.Command{
		Use:   "backup DIR [GROUP...]",
		Short: "Copy groups (default: all) to a directory",
		Long: "Copy each group, as of one point in its log, to DIR/GROUP. A rerun fetches only the side files\n" +
			"that DIR lacks, and replaces a group's previous backup only once the new one is complete.",
		Args: requireArgs(1, math.MaxInt),
		RunE: func(command *cobra.Command, args []string) error {
			directory, names := args[0], args[1:]
			if len(names) > 0 && prefix != "" {
				return errors.New("expected either GROUP... or --prefix")
			}
			if err := validateGroupNames(names); err != nil {
				return err
			}
			return options.runClient(command, func(ctx context.Context, s *session) error {
				if len(names) == 0 {
					routes, err := s.client.ListGroups(ctx, prefix)
					if err != nil {
						return err
					}
					for _, route := range routes {
						names = append(names, route.GetGroup())
					}
				}
				return copyGroups(ctx, s, directory, names, func(store *backup.Store, name string) (backup.Summary, error) {
					return store.Save(ctx, name)
				})
			})
		},
	}
	command.Flags().StringVar(&prefix, "prefix", "", "copy only the groups whose name starts with this")
	return command
}

func newRestoreCommand(options *globalOptions) *cobra.Command {
	var newName string
	command := &cobra.Command{
		Use:   "restore DIR [GROUP...]",
		Short: "Create groups (default: all) from a backup, with their former offsets and new IDs",
		Long: "Create groups from a backup. An existing group is never overwritten, and a rerun continues an\n" +
			"interrupted restore. Keep writers and readers away from a group until its restore has finished.",
		Args: requireArgs(1, math.MaxInt),
		RunE: func(command *cobra.Command, args []string) (err error) {
			directory, names := args[0], args[1:]
			if len(names) == 0 {
				names, err = backup.ListGroups(directory)
			}
			if err := cmp.Or(err, validateGroupNames(names)); err != nil {
				return err
			}
			if newName != "" && len(names) != 1 {
				return fmt.Errorf("--as needs exactly one group, found %d", len(names))
			}
			return options.runClient(command, func(ctx context.Context, s *session) error {
				return copyGroups(ctx, s, directory, names, func(store *backup.Store, name string) (backup.Summary, error) {
					return store.Restore(ctx, name, cmp.Or(newName, name))
				})
			})
		},
	}
	command.Flags().StringVar(&newName, "as", "", "restore one group under this `name`")
	return command
}

// copyGroups runs copyGroup for each name. One group's failure does not stop the others.
func copyGroups(ctx context.Context, s *session, directory string, names []string, copyGroup func(*backup.Store, string) (backup.Summary, error)) error {
	if len(names) == 0 {
		return errors.New("found no group to copy")
	}
	store := &backup.Store{Client: s.client, Directory: directory, OnProgress: s.watchdog.reportProgress}
	var (
		workers errgroup.Group
		mutex   sync.Mutex
		errs    []error
	)
	workers.SetLimit(maxGroupsInFlight)
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		workers.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			summary, err := copyGroup(store, name)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				errs = append(errs, fmt.Errorf("group %s: %w", name, err))
				return nil
			}
			return s.print(summary, "group %s (ID %d): %d records from offset %d, %s", summary.Group, summary.GroupID,
				summary.NextOffset-summary.FirstOffset, summary.FirstOffset, formatSize(summary.LogSizeBytes))
		})
	}
	err := workers.Wait()
	return errors.Join(joinFirstErrors(errs), err)
}
