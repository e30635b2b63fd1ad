package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

// retentionFlags holds the flags of `group set` and `retention set`.
type retentionFlags struct {
	keepAll, useClusterDefault   bool
	truncateConsumed, dropOldest bool
	maxBytes                     int64
	maxAge                       time.Duration
}

func (f *retentionFlags) addFlags(flags *pflag.FlagSet) {
	flags.BoolVar(&f.keepAll, "keep-all", false, "truncate nothing automatically")
	flags.BoolVar(&f.truncateConsumed, "truncate-consumed", false, "truncate what every cursor has passed and the latest snapshot covers")
	addSizeFlag(flags, &f.maxBytes, "max-bytes", 0, "refuse appends that would take the log past this size")
	flags.BoolVar(&f.dropOldest, "drop-oldest", false, "at --max-bytes, truncate the oldest records instead, even past cursors")
	flags.DurationVar(&f.maxAge, "max-age", 0, "truncate older records, even past cursors")
}

// buildPolicy returns nil if no flag asks for a policy.
func (f *retentionFlags) buildPolicy() (*api.Retention, error) {
	hasLimit := f.truncateConsumed || f.maxBytes > 0 || f.maxAge != 0
	switch {
	case f.dropOldest && f.maxBytes == 0:
		return nil, errors.New("--drop-oldest needs --max-bytes")
	case f.maxAge != 0 && f.maxAge < time.Millisecond:
		return nil, fmt.Errorf("--max-age is %v, expected at least 1ms", f.maxAge)
	case f.keepAll && (hasLimit || f.useClusterDefault):
		return nil, errors.New("--keep-all cannot be combined with another retention flag")
	case f.useClusterDefault && hasLimit:
		return nil, errors.New("--cluster-default cannot be combined with another retention flag")
	case !hasLimit && !f.keepAll && !f.useClusterDefault:
		return nil, nil
	}
	return &api.Retention{
		UseClusterDefault: f.useClusterDefault, TruncateConsumed: f.truncateConsumed,
		MaxBytes: uint64(f.maxBytes), DropOldest: f.dropOldest, MaxAgeMs: uint64(f.maxAge.Milliseconds()),
	}, nil
}

func formatGroupRetention(status *api.GroupStatus) string {
	if status.GetRetentionSuspended() {
		return formatRetention(status.Retention) + " (suspended by a recovery: truncates nothing until 'group set' sets it again)"
	}
	return formatRetention(status.GetRetention())
}

func formatRetention(policy *api.Retention) string {
	if policy.GetUseClusterDefault() {
		return "cluster default"
	}
	var rules []string
	if policy.GetTruncateConsumed() {
		rules = append(rules, "truncate consumed records")
	}
	if policy.GetMaxBytes() > 0 && policy.GetDropOldest() {
		rules = append(rules, "drop the oldest records above "+formatSize(policy.GetMaxBytes()))
	} else if policy.GetMaxBytes() > 0 {
		rules = append(rules, "refuse appends above "+formatSize(policy.GetMaxBytes()))
	}
	if policy.GetMaxAgeMs() > 0 {
		rules = append(rules, fmt.Sprint("drop records older than ", time.Duration(policy.GetMaxAgeMs())*time.Millisecond))
	}
	if len(rules) == 0 {
		return "keep all"
	}
	return strings.Join(rules, "; ")
}

func newRetentionCommand(options *globalOptions) *cobra.Command {
	return newParentCommand("retention", "Show or set the cluster's default retention; 'group set' overrides it",
		newSimpleCommand("get", "Show the default retention", options.withClusterStatus(printDefaultRetention)), newRetentionSetCommand(options))
}

func printDefaultRetention(s *session, status *api.ClusterStatus) error {
	return s.print(status.GetDefaultRetention(), "%s", formatRetention(status.GetDefaultRetention()))
}

func newRetentionSetCommand(options *globalOptions) *cobra.Command {
	var retention retentionFlags
	command := newCommand("set", "Replace the retention of every group that has no policy of its own")
	command.RunE = func(command *cobra.Command, _ []string) error {
		policy, err := retention.buildPolicy()
		if err != nil {
			return err
		}
		if policy == nil {
			return errors.New("nothing to set, expected --keep-all, --truncate-consumed, --max-bytes or --max-age")
		}
		return options.runClient(command, func(ctx context.Context, s *session) error {
			saved, err := s.client.SetDefaultRetention(ctx, policy)
			if err != nil {
				return err
			}
			return s.print(saved, "%s", formatRetention(saved))
		})
	}
	retention.addFlags(command.Flags())
	return command
}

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
