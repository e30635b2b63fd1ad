package cli

import (
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/milvale/sidelog/internal/node"
)

func newFsckCommand(options *globalOptions) *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "fsck --dir DIR",
		Short: "Check a stopped node's data directory without changing it",
		Long: "Check a stopped node's data directory for orphans, dangling references, checksum errors and\n" +
			"size drift. Orphans are normal after a crash until the node has been started once.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			report, err := node.Fsck(vfs.Default, directory)
			if err != nil {
				return err
			}
			err = options.printRows(command, report, [][]any{
				{"replicas", report.ReplicaCount},
				{"side files", report.SideFileCount},
				{"orphans", report.OrphanCount},
				{"staged files", report.StagedCount},
				{"files kept for a lost store", report.RetainedCount},
				{"dangling references", report.DanglingCount},
				{"damaged files", report.DamagedCount},
				{"drift bytes", report.DriftBytes},
			})
			if !report.OK() {
				return fmt.Errorf("directory %s is inconsistent:\n%s", directory, strings.Join(report.Errors, "\n"))
			}
			return err
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "data `directory` (required)")
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	return command
}
