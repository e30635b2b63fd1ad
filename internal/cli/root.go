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
	"runtime"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/node"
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

const (
	defaultAddress = "127.0.0.1:7400"
	defaultTimeout = 30 * time.Second
)

// globalOptions holds the flags that several commands share. Every command has
// --json; addClientFlags adds the others.
type globalOptions struct {
	// args is the command line, without the program.
	args      []string
	json      bool
	addresses []string
	clusterID uint64
	zone      string
	// isFirstAddressLocal makes the first of addresses the client's Config.LocalAddress.
	isFirstAddressLocal bool
	timeout             time.Duration
	certDirectory       string
	certName            string
}

// addClientFlags adds the flags that locate a cluster to command and its subcommands.
func (o *globalOptions) addClientFlags(command *cobra.Command) *cobra.Command {
	flags := command.PersistentFlags()
	flags.StringSliceVar(&o.addresses, "addr", []string{defaultAddress}, "`HOST:PORT` of one or more nodes, separated by commas")
	flags.Func("cluster-id", "talk only to the cluster with this `ID`, as shown by 'sidelog status'", func(text string) (err error) {
		o.clusterID, err = api.ParseClusterID(text)
		return err
	})
	flags.StringVar(&o.zone, "zone", "", "subscriptions, downloads and follower reads prefer the nodes in this `zone`")
	flags.DurationVar(&o.timeout, "timeout", defaultTimeout, "fail when a request makes no progress for this long")
	flags.StringVar(&o.certDirectory, "cert-dir", "", "`directory` of the TLS certificates; without it the connection is not encrypted")
	flags.StringVar(&o.certName, "cert-name", "admin", "`name` of the client certificate in --cert-dir")
	return command
}

// buildVersion describes this binary.
type buildVersion struct {
	GoVersion string `json:"go_version"`
	Platform  string `json:"platform"`
	Version   string `json:"version"`
}

func readBuildVersion() buildVersion {
	return buildVersion{Version: node.GetBinaryVersion(), GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH}
}

func (v buildVersion) String() string {
	return fmt.Sprintf("sidelog %s %s %s", v.Version, v.GoVersion, v.Platform)
}

// addVersionFlag adds --version to root. Cobra handles it before the environment is applied, so SIDELOG_VERSION has no effect.
func addVersionFlag(root *cobra.Command) {
	root.Version = readBuildVersion().String()
	root.SetVersionTemplate("{{.Version}}\n")
	root.Flags().Bool("version", false, "print the version")
}

func (o *globalOptions) printVersion(command *cobra.Command, _ []string) error {
	build := readBuildVersion()
	return o.printResult(command, build, "%s", build)
}
