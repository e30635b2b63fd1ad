package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/localfile"
)

func newSnapshotCommand(options *globalOptions) *cobra.Command {
	return newParentCommand("snapshot", "Store and fetch application snapshots",
		newSnapshotPutCommand(options), newSnapshotGetCommand(options))
}

func formatSnapshot(snapshot *api.Snapshot) string {
	if snapshot == nil {
		return "-"
	}
	return fmt.Sprintf("at offset %d, covers the offsets below %d", snapshot.GetOffset(), snapshot.GetCoversBefore())
}

func newSnapshotPutCommand(options *globalOptions) *cobra.Command {
	var (
		flags        appendFlags
		coversBefore uint64
	)
	command := &cobra.Command{
		Use:   "put GROUP [FILE] --covers-before N",
		Short: "Append a file or standard input as the group's latest snapshot",
		Args:  requireArgs(1, 2),
		RunE: func(command *cobra.Command, args []string) error {
			return runWithInput(command, options, args, &flags, func(ctx context.Context, input appendInput) error {
				return input.appendRecord(ctx, append(flags.buildOptions(command.Flags(), flags.key, 0), client.AsSnapshot(coversBefore)))
			})
		},
	}
	flags.addFlags(command.Flags())
	addOffsetFlag(command.Flags(), &coversBefore, "covers-before", "the snapshot covers all offsets below this one (required)")
	cobra.CheckErr(command.MarkFlagRequired("covers-before"))
	return command
}

func newSnapshotGetCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "get GROUP [FILE]",
		Short: "Show the latest snapshot's offsets, and save its bytes to FILE",
		Args:  requireArgs(1, 2),
		RunE: func(command *cobra.Command, args []string) error {
			return options.runOnGroup(command, args[0], func(ctx context.Context, s *session, group *client.Group) error {
				status, err := group.GetStatus(ctx, client.ReadOptions{})
				if err != nil {
					return err
				}
				snapshot := status.GetSnapshot()
				if snapshot == nil {
					return fmt.Errorf("group %s has no snapshot", group.Name())
				}
				if len(args) == 2 {
					err := localfile.WriteDurably(args[1], func(output io.Writer) error {
						_, err := group.ReadRecord(ctx, snapshot.GetOffset(), watchedWriter{output, s.watchdog}, client.ReadOptions{})
						return err
					})
					if err != nil {
						return err
					}
				}
				return s.print(snapshot, "the snapshot is %s", formatSnapshot(snapshot))
			})
		},
	}
}
