package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/milvale/sidelog/internal/node"
)

func newVerifyCommand(options *globalOptions) *cobra.Command {
	var prefix string
	command := newCommand("verify", "Make every replica recount, check its files and compare its log with its peers")
	command.RunE = options.withClient(func(ctx context.Context, s *session, _ []string) error {
		extendDefaultTimeout(ctx, s, s.client.GetClusterStatus) // Verification reads every side file.
		report, err := s.client.Verify(ctx, prefix)
		if err != nil {
			return err
		}
		err = s.printTable(report, [][]any{
			{"groups", report.GetGroupCount()},
			{"replicas", report.GetReplicaCount()},
			{"side files", report.GetSideFileCount()},
			{"verified", formatSize(report.GetVerifiedBytes())},
			{"orphans", report.GetOrphanCount()},
			{"dangling references", report.GetDanglingCount()},
			{"damaged files and entries", report.GetDamagedCount()},
			{"drift bytes", report.GetDriftBytes()},
			{"divergent groups", report.GetDivergentGroupCount()},
			{"unreachable replicas", report.GetUnreachableReplicaCount()},
			{"lagging replicas", report.GetLaggingReplicaCount()},
		})
		if report.GetErrorCount() > 0 {
			return fmt.Errorf("verification found %d errors:\n%s", report.GetErrorCount(), strings.Join(report.GetErrors(), "\n"))
		}
		return err
	})
	command.Flags().StringVar(&prefix, "prefix", "", "verify only the groups whose name starts with this")
	return command
}

func newFsckCommand(options *globalOptions) *cobra.Command {
	var directory string
	command := newCommand("fsck --dir DIR", "Check a stopped node's data directory without changing it")
	command.Long = "Check a stopped node's data directory for orphans, dangling references, checksum errors and\n" +
		"size drift. Orphans are normal after a crash until the node has been started once."
	command.RunE = func(command *cobra.Command, _ []string) error {
		report, err := node.Fsck(vfs.Default, directory)
		if err != nil {
			return err
		}
		rows := [][]any{
			{"replicas", report.ReplicaCount},
			{"side files", report.SideFileCount},
			{"orphans", report.OrphanCount},
			{"staged files", report.StagedCount},
			{"files kept for a lost store", report.RetainedCount},
			{"dangling references", report.DanglingCount},
			{"damaged files and entries", report.DamagedCount},
			{"drift bytes", report.DriftBytes},
		}
		for _, groupID := range slices.Sorted(maps.Keys(report.DamagedEntries)) {
			for _, damaged := range report.DamagedEntries[groupID] {
				rows = append(rows, []any{fmt.Sprint("damaged in group ", groupID), fmt.Sprintf("entries %d to %d", damaged.First, damaged.Last)})
			}
		}
		err = options.printRows(command, report, rows)
		if !report.OK() {
			return fmt.Errorf("directory %s is inconsistent:\n%s", directory, strings.Join(report.Errors, "\n"))
		}
		return err
	}
	command.Flags().StringVar(&directory, "dir", "", "data `directory` (required)")
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	return command
}
