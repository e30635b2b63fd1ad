package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

func newTruncateCommand(options *globalOptions) *cobra.Command {
	var (
		beforeOffset uint64
		force        bool
	)
	command := newCommand("truncate GROUP --before N", "Drop the records below an offset")
	command.RunE = options.withGroupCall(buildGroupRows, func(ctx context.Context, group *client.Group, _ []string) (*api.GroupStatus, error) {
		return group.Truncate(ctx, beforeOffset, force)
	})
	addOffsetFlag(command.Flags(), &beforeOffset, "before", "the first offset to keep (required)")
	command.Flags().BoolVar(&force, "force", false, "also drop records that a cursor or the latest snapshot needs")
	cobra.CheckErr(command.MarkFlagRequired("before"))
	return command
}
