package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/milvale/sidelog/internal/backup"
)

func newBackupCommand(options *globalOptions) *cobra.Command {
	var save backup.SaveOptions
	command := newCommand("backup DIR [GROUP...]", "Add a generation with copies of groups (default: all) to a directory")
	command.Long = "Add a generation to DIR, with each group as of one point in its log. It shares unchanged data with\n" +
		"the earlier generations and replaces none; only 'generation prune' removes them. If a group is\n" +
		"unavailable, the others are saved in a partial generation and the command fails."
	command.RunE = func(command *cobra.Command, args []string) error {
		save.Groups, save.Timeout = args[1:], options.timeout
		if len(save.Groups) > 0 && save.Prefix != "" {
			return errors.New("expected either GROUP... or --prefix")
		}
		directory, err := backup.NewDirectory(vfs.Default, args[0])
		if err := errors.Join(err, validateGroupNames(save.Groups)); err != nil {
			return err
		}
		return options.runBackupClient(command, "added generation", func(ctx context.Context, s *session) (backup.Result, error) {
			return directory.Save(ctx, s.client, save)
		})
	}
	command.Flags().StringVar(&save.Prefix, "prefix", "", "copy only the groups whose name starts with this")
	command.Flags().BoolVar(&save.AcceptReplaced, "accept-replaced", false,
		"save a group even if it does not continue the saved group of its name, and leave out one that 'recover meta' did not find")
	return command
}

func newRestoreCommand(options *globalOptions) *cobra.Command {
	var (
		restore   backup.RestoreOptions
		retention retentionFlags
	)
	command := newCommand("restore DIR [GROUP...]", "Create groups (default: all) from a backup, with their former offsets and new IDs")
	command.Long = "Create groups from the latest complete generation. An existing group is never overwritten, and a\n" +
		"rerun continues an interrupted restore. A group whose retention would drop records at once is refused\n" +
		"without --allow-drop. The retention flags replace the saved policy. A restore also brings back the\n" +
		"revoked certificates and, if it restores all groups into a cluster without any, the default retention\n" +
		"and the settings of import jobs."
	command.RunE = func(command *cobra.Command, args []string) (err error) {
		restore.Groups, restore.Timeout = args[1:], options.timeout
		if restore.Retention, err = retention.buildPolicy(); err != nil {
			return err
		}
		directory, err := backup.NewDirectory(vfs.Default, args[0])
		if restore.NewName != "" {
			err = errors.Join(err, validateGroupNames([]string{restore.NewName}))
		}
		if err := errors.Join(err, validateGroupNames(restore.Groups)); err != nil {
			return err
		}
		opened, err := directory.OpenRestore(restore)
		if err != nil {
			return err
		}
		defer opened.Close()
		return options.runBackupClient(command, "restored generation", func(ctx context.Context, s *session) (backup.Result, error) {
			return opened.Run(ctx, s.client)
		})
	}
	flags := command.Flags()
	flags.StringVar(&restore.NewName, "as", "", "restore one group under this `name`")
	flags.BoolVar(&restore.AllowDrop, "allow-drop", false, "restore a group even if its retention drops records at once")
	flags.BoolVar(&retention.useClusterDefault, "cluster-default", false, "follow the cluster's default retention")
	retention.addFlags(flags)
	addGenerationFlag(command, &restore.Generation, "restore the generation with this `number`, which may be partial")
	return command
}

// runBackupClient prints one line for each group, and the rest of the result on standard error.
func (o *globalOptions) runBackupClient(command *cobra.Command, action string, run func(context.Context, *session) (backup.Result, error)) error {
	return o.runClient(command, func(ctx context.Context, s *session) error {
		s.watchdog.suspend() // Each group has its own timeout.
		result, runError := run(ctx, s)
		err := o.printSummaries(command, result.Groups)
		for _, warning := range result.Warnings {
			fmt.Fprintln(command.ErrOrStderr(), "warning:", escapeText(warning))
		}
		if runError == nil {
			fmt.Fprintln(command.ErrOrStderr(), action, result.Generation)
		}
		return errors.Join(runError, err)
	})
}

func (o *globalOptions) printSummaries(command *cobra.Command, summaries []backup.Summary) error {
	for _, summary := range summaries {
		err := o.printResult(command, summary, "group %s (ID %d): %d records from offset %d, %s", summary.Group, summary.GroupID,
			summary.NextOffset-summary.FirstOffset, summary.FirstOffset, formatSize(summary.LogSizeBytes))
		if err != nil {
			return err
		}
	}
	return nil
}
