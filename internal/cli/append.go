package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

const (
	maxLineBytes     = api.MaxBatchBytes - api.MaxMetadataBytes
	maxLinesInFlight = 4096
)

// appendFlags holds the flags of `append` and `snapshot put`.
type appendFlags struct {
	key, metadata         string
	expectedOffset, epoch uint64
}

func (f *appendFlags) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&f.key, "key", "", "idempotency key: a rerun with the same key and bytes appends nothing")
	flags.StringVar(&f.metadata, "metadata", "", "text stored beside the record")
	addOffsetFlag(flags, &f.expectedOffset, "expected-offset", "fail unless the record gets this offset")
	addEpochFlag(flags, &f.epoch)
}

// buildOptions returns the options of the record with this index in the input.
func (f *appendFlags) buildOptions(flags *pflag.FlagSet, keySuffix string, recordIndex uint64) []client.AppendOption {
	options := []client.AppendOption{client.WithEpoch(f.epoch), client.WithMetadata([]byte(f.metadata))}
	if f.key != "" {
		options = append(options, client.WithKey(f.key+keySuffix))
	}
	if flags.Changed("expected-offset") {
		options = append(options, client.WithExpectedOffset(f.expectedOffset+recordIndex))
	}
	return options
}

// appendOutput is the JSON form of a saved record.
type appendOutput struct {
	Offset    uint64 `json:"offset"`
	Index     uint64 `json:"index"`
	Term      uint64 `json:"term"`
	Duplicate bool   `json:"duplicate"`
}

func newAppendCommand(options *globalOptions) *cobra.Command {
	var (
		flags appendFlags
		lines bool
	)
	command := &cobra.Command{
		Use:   "append GROUP [FILE]",
		Short: "Append a file or standard input, and print each record's offset once it is saved",
		Args:  requireArgs(1, 2),
		RunE: func(command *cobra.Command, args []string) error {
			return runWithInput(command, options, args, func(ctx context.Context, input appendInput) error {
				if lines {
					return input.appendLines(ctx, &flags)
				}
				return input.appendRecord(ctx, flags.buildOptions(command.Flags(), "", 0))
			})
		},
	}
	flags.addFlags(command.Flags())
	command.Flags().BoolVar(&lines, "lines", false, "append one record per line, without its LF or CRLF")
	return command
}

// appendInput is an open input and the group that receives it.
type appendInput struct {
	*session
	group *client.Group
	file  *os.File
}

// runWithInput opens the arguments GROUP [FILE].
func runWithInput(command *cobra.Command, options *globalOptions, args []string, body func(context.Context, appendInput) error) error {
	file := os.Stdin
	if len(args) == 2 && args[1] != "-" {
		var err error
		if file, err = os.Open(args[1]); err != nil {
			return err
		}
		defer file.Close()
	}
	return options.runOnGroup(command, args[0], func(ctx context.Context, s *session, group *client.Group) error {
		return body(ctx, appendInput{session: s, group: group, file: file})
	})
}

// openStream returns the input as a reader that fails once ctx ends, which a
// read from a pipe or a terminal would not.
func (in appendInput) openStream(ctx context.Context) io.Reader {
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
	go func() {
		_, err := io.Copy(writer, in.file)
		writer.CloseWithError(err)
	}()
	return reader
}

func (in appendInput) appendRecord(ctx context.Context, options []client.AppendOption) error {
	info, err := in.file.Stat()
	if err != nil {
		return err
	}
	if info.IsDir() {
		return fmt.Errorf("%s is a directory; 'sidelog import' appends a directory's files", in.file.Name())
	}
	var result client.AppendResult
	// Files of /proc report size 0, and a redirected input may be partly consumed.
	if position, seekError := in.file.Seek(0, io.SeekCurrent); seekError == nil && position == 0 && info.Mode().IsRegular() && info.Size() > 0 {
		result, err = in.group.Upload(ctx, watchedReaderAt{in.file, in.watchdog}, info.Size(), options...)
	} else {
		result, err = in.group.UploadStream(ctx, watchedReader{in.openStream(ctx), in.watchdog}, options...)
	}
	if err != nil {
		return addOutcome(err)
	}
	return in.print(appendOutput(result), "%d", result.Offset)
}

// addOutcome says whether a failed append may have been saved.
func addOutcome(err error) error {
	return fmt.Errorf("%w (outcome: %s)", err, api.AsError(err).GetOutcome().Label())
}

type lineResult struct {
	client.AppendResult
	err error
}

// appendLines pipelines the lines and prints their offsets in order. It stops at
// the first line that fails.
func (in appendInput) appendLines(ctx context.Context, flags *appendFlags) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pending := make(chan chan lineResult, maxLinesInFlight)
	var inputError error
	go func() {
		defer close(pending)
		inputError = in.sendLines(ctx, flags, pending)
	}()
	output := bufio.NewWriter(watchedWriter{in.command.OutOrStdout(), in.watchdog})
	defer func() { err = cmp.Or(err, output.Flush()) }()
	for lineNumber := 1; ; lineNumber++ {
		if len(pending) == 0 {
			_ = output.Flush() // Its error is sticky.
		}
		resume := in.watchdog.suspend() // With no line in flight, only the input can be slow.
		done, ok := <-pending
		resume()
		if !ok {
			return inputError
		}
		if len(done) == 0 {
			_ = output.Flush()
		}
		result := <-done
		if result.err != nil {
			return fmt.Errorf("line %d: %w; earlier lines are saved, and later lines that were in flight may be", lineNumber, addOutcome(result.err))
		}
		if in.json {
			err = printJSON(output, appendOutput(result.AppendResult))
		} else {
			_, err = fmt.Fprintln(output, result.Offset)
		}
		if err != nil {
			return err
		}
	}
}

func (in appendInput) sendLines(ctx context.Context, flags *appendFlags, pending chan<- chan lineResult) error {
	scanner := bufio.NewScanner(in.openStream(ctx))
	scanner.Buffer(nil, maxLineBytes)
	lineCount := uint64(0)
	// After a read error, the scanner still yields the incomplete last line.
	for ; scanner.Scan() && scanner.Err() == nil; lineCount++ {
		done := make(chan lineResult, 1)
		select {
		case pending <- done:
		case <-ctx.Done():
			return ctx.Err()
		}
		options := flags.buildOptions(in.command.Flags(), fmt.Sprint(":", lineCount+1), lineCount)
		in.group.AppendAsync(ctx, bytes.Clone(scanner.Bytes()), func(result client.AppendResult, err error) {
			done <- lineResult{result, err}
		}, options...)
	}
	if err := cmp.Or(scanner.Err(), ctx.Err()); err != nil {
		return fmt.Errorf("read line %d, of at most %d bytes: %w", lineCount+1, maxLineBytes, err)
	}
	return nil
}
