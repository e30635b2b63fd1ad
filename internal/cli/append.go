package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

// appendFlags holds the flags of `append` and `snapshot put`.
type appendFlags struct {
	key, metadata            string
	expectedOffset, epoch    uint64
	hasLines, allowsOpenFile bool
}

func (f *appendFlags) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&f.key, "key", "", "idempotency key: a rerun with the same key and bytes appends nothing, within 7 days and 250,000 newer keys (--lines: 30 days)")
	flags.StringVar(&f.metadata, "metadata", "", "text stored beside the record")
	addOffsetFlag(flags, &f.expectedOffset, "expected-offset", "fail unless the record gets this offset")
	flags.BoolVar(&f.allowsOpenFile, "allow-open", false, "accept a FILE that a process has open for writing")
	addEpochFlag(flags, &f.epoch)
}

// buildOptions returns the options of an input that is one record.
func (f *appendFlags) buildOptions(flags *pflag.FlagSet) []client.AppendOption {
	return append(f.buildConditions(flags, 0), client.WithKey(f.key), client.WithMetadata([]byte(f.metadata)))
}

// buildConditions returns the options of a batch that starts with the record of this index in the input.
func (f *appendFlags) buildConditions(flags *pflag.FlagSet, recordIndex uint64) []client.AppendOption {
	options := []client.AppendOption{client.WithEpoch(f.epoch)}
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
	var flags appendFlags
	command := newCommand("append GROUP [FILE]", "Append a file or standard input, and print each record's offset once it is saved")
	command.RunE = options.withInput(&flags, func(ctx context.Context, input appendInput) error {
		if flags.hasLines {
			return input.appendLines(ctx, &flags)
		}
		return input.appendRecord(ctx, flags.buildOptions(command.Flags()))
	})
	flags.addFlags(command.Flags())
	command.Flags().BoolVar(&flags.hasLines, "lines", false, "append one record per line, without its LF or CRLF")
	return command
}

// appendInput is an open input and the group that receives it.
type appendInput struct {
	*session
	group *client.Group
	input *inputFile
}

// withInput returns the RunE of a command with the arguments GROUP [FILE], which it opens.
func (o *globalOptions) withInput(flags *appendFlags, body func(context.Context, appendInput) error) runFunc {
	return func(command *cobra.Command, args []string) error {
		input, err := openInputFile(append(args, "-")[1], flags)
		if err != nil {
			return err
		}
		defer input.close()
		return o.runOnGroup(command, args[0], func(ctx context.Context, s *session, group *client.Group) error {
			return body(ctx, appendInput{session: s, group: group, input: input})
		})
	}
}

// openStream returns the input as a reader that fails once ctx ends, which a
// read from a pipe or a terminal would not.
func (in appendInput) openStream(ctx context.Context) io.Reader {
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
	go func() {
		_, err := io.Copy(writer, in.input)
		writer.CloseWithError(err)
	}()
	return reader
}

func (in appendInput) appendRecord(ctx context.Context, options []client.AppendOption) error {
	file, info := in.input.file, in.input.info
	err := in.input.checkNoWriter()
	if err != nil {
		return err
	}
	if info.IsDir() {
		return fmt.Errorf("%s is a directory; 'sidelog import' appends a directory's files", file.Name())
	}
	var result client.AppendResult
	// Files of /proc report size 0, and a redirected input may be partly consumed.
	if position, seekError := file.Seek(0, io.SeekCurrent); seekError == nil && position == 0 && info.Mode().IsRegular() && info.Size() > 0 {
		result, err = in.group.Upload(ctx, watchedReaderAt{in.input, in.watchdog}, info.Size(), options...)
	} else {
		result, err = in.uploadStream(ctx, options)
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
