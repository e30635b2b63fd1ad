package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

func newVerifyCommand(options *globalOptions) *cobra.Command {
	var prefix string
	command := newCommand("verify", "Make every replica recount, check its files and compare its log with its peers")
	command.RunE = options.withClient(func(ctx context.Context, s *session, _ []string) error {
		// Verification reads every side file, so only this check has the default timeout.
		if _, err := s.client.GetClusterStatus(ctx); err != nil {
			return err
		}
		s.disableDefaultTimeout()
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
