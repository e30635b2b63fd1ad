// Package cli implements the commands of the sidelog binary.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/signal"
	"strings"
	"unicode"

	"github.com/spf13/cobra"
)

// Main runs the command line args and returns the exit code. The first SIGINT or
// SIGTERM cancels the command's context; the second ends the process.
func Main(args []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), interruptSignals...)
	defer stop()
	context.AfterFunc(ctx, stop)
	root := newRootCommand(args...)
	if command, err := root.ExecuteContextC(ctx); err != nil {
		if command.Annotations[importNotStarted] != "" {
			err = errors.Join(err, invalidateRemainingOfArgs(command.Flags(), args))
		}
		fmt.Fprintln(os.Stderr, "sidelog:", escapeLines(err.Error()))
		return 1
	}
	return 0
}

func newRootCommand(args ...string) *cobra.Command {
	options := &globalOptions{args: args}
	root := &cobra.Command{
		Use:   "sidelog",
		Short: "A replicated log that stores large records as side files",
		Long: "sidelog is a replicated log that stores large records as side files.\n\n" +
			"Every flag can also be set in the environment: --max-disk is SIDELOG_MAX_DISK.\n" +
			"Sizes accept 64MiB, 64MB and 64m. Durations are written like 90s or 1h30m.",
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			if err := cmp.Or(checkRepeatedFlags(command, args), applyEnvironment(command.Flags())); err != nil {
				return err
			}
			return resolveDirectoryFlags(command.Flags())
		},
	}
	root.SetArgs(args)
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see '%s --help'", err, command.CommandPath())
	})
	root.PersistentFlags().BoolVar(&options.json, "json", false, "print results as JSON")
	addVersionFlag(root)
	root.AddCommand(
		newDemoCommand(options),
		newImportCommand(options),
		newBenchCommand(options),
		newChaosCommand(options),
		newDevCommand(options),
		newServeCommand(),
		newFsckCommand(options),
		newGenerationCommand(options),
		newCertCommand(options),
		newSimpleCommand("version", "Print the version", options.printVersion),
	)
	for _, newClientCommand := range []func(*globalOptions) *cobra.Command{
		newInitCommand, newStatusCommand, newNodeCommand, newMaintenanceCommand, newVerifyCommand,
		newGroupCommand, newRetentionCommand, newCursorCommand, newSnapshotCommand,
		newAppendCommand, newImportStatusCommand, newJobCommand, newReadCommand, newTruncateCommand,
		newBackupCommand, newRestoreCommand, newRecoverCommand,
	} {
		root.AddCommand(options.addClientFlags(newClientCommand(options)))
	}
	useDecimalIntegers(root)
	return root
}

// newCommand returns a command that accepts the arguments which its usage line names before any flag:
// NAME is required, [NAME] is optional and NAME... may be repeated. The command itself checks those of an alternative in brackets.
func newCommand(use, short string) *cobra.Command {
	minCount, maxCount := 0, 0
	for _, word := range strings.Fields(use)[1:] {
		if strings.HasPrefix(strings.TrimPrefix(word, "["), "-") {
			break
		}
		if unicode.IsUpper(rune(word[0])) {
			minCount++
		}
		if maxCount++; strings.ContainsAny(word, "{(.") {
			maxCount = math.MaxInt
			break
		}
	}
	return &cobra.Command{Use: use, Short: short, Args: func(command *cobra.Command, args []string) error {
		if maxCount == 0 {
			return cobra.NoArgs(command, args) // It reports a misspelled subcommand.
		}
		return requireArgs(minCount, maxCount)(command, args)
	}}
}

// runFunc is the type of cobra.Command.RunE.
type runFunc = func(command *cobra.Command, args []string) error

// newSimpleCommand returns a command without flags of its own.
func newSimpleCommand(use, short string, run runFunc) *cobra.Command {
	command := newCommand(use, short)
	command.RunE = run
	return command
}

// newParentCommand returns a command that only holds subcommands. It is runnable
// because cobra otherwise answers a misspelled subcommand with exit code 0.
func newParentCommand(name, short string, subcommands ...*cobra.Command) *cobra.Command {
	command := newSimpleCommand(name, short, func(command *cobra.Command, _ []string) error { return command.Help() })
	command.AddCommand(subcommands...)
	return command
}

// requireArgs accepts minCount to maxCount arguments, and otherwise shows the usage line.
func requireArgs(minCount, maxCount int) cobra.PositionalArgs {
	return func(command *cobra.Command, args []string) error {
		if len(args) < minCount || len(args) > maxCount {
			return fmt.Errorf("wrong number of arguments (%d); usage: %s", len(args), command.UseLine())
		}
		return nil
	}
}
