package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

type readFlags struct {
	fromOffset, maxCount uint64
	// fromTime is nil without --from-time.
	fromTime                  *time.Time
	follow, raw, noData, link bool
	outputDirectory           string
	options                   client.ReadOptions
}

func newReadCommand(options *globalOptions) *cobra.Command {
	var flags readFlags
	command := newCommand("read GROUP [--from N | --from-time TIME]", "Read or follow a group's records")
	command.Long = "Print each record's bytes and a line feed, up to the end that the log had at the start.\n" +
		"On a terminal, control characters are escaped and side files are only described."
	command.RunE = func(command *cobra.Command, args []string) error {
		if flags.raw && (options.json || flags.noData || flags.outputDirectory != "") || flags.noData && flags.outputDirectory != "" {
			return errors.New("--raw, --no-data and --output-dir exclude each other, and --raw excludes --json")
		}
		if flags.link && flags.outputDirectory == "" {
			return errors.New("--link needs --output-dir")
		}
		if !command.Flags().Changed("count") {
			flags.maxCount = math.MaxUint64
		}
		options.isFirstAddressLocal = flags.link
		return options.runOnGroup(command, args[0], func(ctx context.Context, s *session, group *client.Group) error {
			return runRead(ctx, s, group, flags)
		})
	}
	addOffsetFlag(command.Flags(), &flags.fromOffset, "from", "the first offset to read (default: the oldest retained)")
	command.Flags().Func("from-time", "start at this `time`: RFC 3339, Unix milliseconds, or a duration before now such as 15m", func(text string) (err error) {
		flags.fromTime, err = parseStartTime(text)
		return err
	})
	command.MarkFlagsMutuallyExclusive("from", "from-time")
	command.Flags().Uint64Var(&flags.maxCount, "count", 0, "stop after this many records")
	command.Flags().BoolVarP(&flags.follow, "follow", "f", false, "wait for new records until the group is sealed")
	addConsistencyFlag(command.Flags(), &flags.options.Follower)
	addOffsetFlag(command.Flags(), &flags.options.MinOffset, "min-offset", "make a follower read wait until the replica's next offset reaches this")
	command.Flags().StringVar(&flags.outputDirectory, "output-dir", "", "write each record to a file in this `directory`")
	command.Flags().BoolVar(&flags.link, "link", false, "have the first node of --addr hard-link side files into --output-dir, below its --export-dir; other records are copied, and no file is replaced")
	command.Flags().BoolVar(&flags.raw, "raw", false, "print the bytes exactly, with no line feed between records")
	command.Flags().BoolVar(&flags.noData, "no-data", false, "print only each record's offset, size, digest and metadata")
	return command
}

func parseStartTime(text string) (*time.Time, error) {
	start, err := api.ParseTime(text)
	if err == nil {
		return &start, nil
	}
	if age, durationError := time.ParseDuration(text); durationError == nil && age >= 0 {
		return new(time.Now().Add(-age)), nil
	}
	return nil, fmt.Errorf("%w, or a duration before now such as 15m", err)
}

// findStartOffset returns the first offset to read.
func findStartOffset(ctx context.Context, s *session, group *client.Group, flags readFlags) (uint64, error) {
	if s.command.Flags().Changed("from") {
		return flags.fromOffset, nil
	}
	if flags.fromTime == nil && flags.options.Follower {
		// A follower that is catching up has no status, but has an empty page past its end.
		page, err := group.Read(ctx, math.MaxUint64, flags.options)
		return page.GetFirstOffset(), err
	}
	if flags.fromTime == nil {
		status, err := group.GetStatus(ctx, flags.options)
		return status.GetFirstOffset(), err
	}
	start, err := group.FindOffset(ctx, *flags.fromTime, flags.options)
	if start.GetFirstOffset() > 0 && start.Offset == start.FirstOffset {
		s.command.PrintErrf("warning: the offsets below %d were truncated, and may have included records since --from-time\n", start.FirstOffset)
	}
	return start.GetOffset(), err
}

func runRead(ctx context.Context, s *session, group *client.Group, flags readFlags) (err error) {
	if flags.fromOffset, err = findStartOffset(ctx, s, group, flags); err != nil {
		return err
	}
	printer, err := newRecordPrinter(s, group, flags)
	if err != nil || flags.maxCount == 0 {
		return err
	}
	remainingCount := flags.maxCount
	for records, readError := range readPages(ctx, s, group, flags) {
		if err = readError; err != nil {
			if flags.follow && s.command.Context().Err() != nil {
				err = nil // A signal between records is the normal end of --follow.
			}
			break
		}
		// A start time after the end of the log has no offset yet.
		for flags.fromTime != nil && remainingCount == flags.maxCount && len(records) > 0 && records[0].TimeUnixMs < flags.fromTime.UnixMilli() {
			records = records[1:]
		}
		records = records[:min(uint64(len(records)), remainingCount)]
		if err = printer.printPage(ctx, records); err != nil {
			break
		}
		if remainingCount -= uint64(len(records)); remainingCount == 0 {
			break
		}
	}
	return errors.Join(err, printer.finish())
}

// readPages yields the records that exist now and, with --follow, later ones.
func readPages(ctx context.Context, s *session, group *client.Group, flags readFlags) iter.Seq2[[]*api.Record, error] {
	return func(yield func([]*api.Record, error) bool) {
		offset, options := flags.fromOffset, flags.options
		options.MaxRecords = int(min(flags.maxCount, api.MaxBatchRecords))
		for endOffset := uint64(math.MaxUint64); offset < endOffset; {
			page, err := group.Read(ctx, offset, options)
			s.watchdog.reportProgress()
			// A later page may hold later appends, and end inside one of their batches.
			records := page.GetRecords()
			records = records[:min(uint64(len(records)), endOffset-offset)]
			if !yield(records, err) || err != nil {
				return
			}
			offset, endOffset = offset+uint64(len(records)), min(endOffset, page.GetNextOffset())
			// The next page may come from a replica that lags behind this one.
			options.MinOffset = max(options.MinOffset, endOffset)
		}
		if !flags.follow {
			return
		}
		s.watchdog.suspend() // An idle group is not a timeout.
		subscription := s.client.Subscribe()
		defer subscription.Close()
		subscription.Add(group, offset)
		for {
			event, err := subscription.Receive(ctx)
			if err = cmp.Or(err, event.Err); !yield(event.Page.GetRecords(), err) || err != nil || event.IsLast {
				return
			}
		}
	}
}
