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
		newSnapshotPutCommand(options),
		newSimpleCommand("get GROUP [FILE]", "Show the latest snapshot's offsets, and save its bytes to FILE", options.withGroup(getSnapshot)))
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
	command := newCommand("put GROUP [FILE] --covers-before N", "Append a file or standard input as the group's latest snapshot")
	command.RunE = options.withInput(&flags, func(ctx context.Context, input appendInput) error {
		return input.appendRecord(ctx, append(flags.buildOptions(command.Flags()), client.AsSnapshot(coversBefore)))
	})
	flags.addFlags(command.Flags())
	addOffsetFlag(command.Flags(), &coversBefore, "covers-before", "the snapshot covers all offsets below this one (required)")
	cobra.CheckErr(command.MarkFlagRequired("covers-before"))
	return command
}

func getSnapshot(ctx context.Context, s *session, group *client.Group, args []string) error {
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
}
