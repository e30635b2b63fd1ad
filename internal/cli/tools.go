package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/milvale/sidelog/internal/tools/chaos"
	"github.com/milvale/sidelog/internal/tools/demo"
)

func newChaosCommand(options *globalOptions) *cobra.Command {
	config := chaos.NewConfig()
	command := newCommand("chaos", "Inject faults under load, and check the client history and the disks")
	command.Long = "Runs imports, small writes, reads and truncation on a temporary local cluster while it\n" +
		"injects seeded faults, and checks every result. With --addr it runs the same load and\n" +
		"history checks on temporary groups of an existing cluster, and injects nothing.\n\n" +
		"The exit code is 1 if any check fails. The history and the node logs are then kept.\n\n" +
		"Faults: " + strings.Join(chaos.ListFaults(), ", ")
	command.Example = "  sidelog chaos --seed 7 --duration 2m\n" +
		"  sidelog chaos --faults kill,power-loss-all --crashes 100 --dir /dev/shm"
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		config.Progress = command.ErrOrStderr()
		if command.Flags().Changed("addr") {
			config.Addresses, config.ClusterID = options.addresses, options.clusterID
		}
		if config.CrashCount > 0 && !command.Flags().Changed("duration") {
			config.Duration = 0
		}
		if config.TLS, err = options.loadTLS(); err != nil {
			return err
		}
		report, err := chaos.Run(command.Context(), config)
		if report == nil {
			return err
		}
		if len(report.Violations) > 0 {
			err = errors.Join(fmt.Errorf("%d checks failed; the evidence is in %s:\n%s",
				len(report.Violations), report.Directory, strings.Join(report.Violations, "\n")), err)
		}
		return errors.Join(options.printRows(command, report, report.FormatRows()), err)
	}
	options.addClientFlags(command)
	flags := command.Flags()
	flags.Uint64Var(&config.Seed, "seed", config.Seed, "seed of the faults and the load")
	flags.DurationVar(&config.Duration, "duration", config.Duration, "minimum time under load")
	flags.IntVar(&config.CrashCount, "crashes", 0, "run until this many processes were killed or lost power")
	flags.StringSliceVar(&config.Faults, "faults", nil, "`names` of the faults to inject, separated by commas (default: all)")
	flags.IntVar(&config.GroupCount, "groups", config.GroupCount, "number of groups; with 5 nodes or more, every third has 5 replicas")
	flags.IntVar(&config.NodeCount, "nodes", config.NodeCount, "number of local nodes")
	flags.StringVar(&config.Directory, "dir", "", "parent of the run's temporary directory (default: the system's)")
	flags.StringVar(&config.SideDirectory, "side-dir", "", "parent of a second temporary directory, for the local nodes' side files")
	flags.StringArrayVar(&config.ServeArgs, "serve-arg", nil, "extra argument of each local node; repeatable")
	return command
}

func newDemoCommand(options *globalOptions) *cobra.Command {
	var config demo.Config
	command := newCommand("demo [PATH...]", "Import sorted files through a power loss on a temporary cluster, and verify them")
	command.Long = "Starts 3 local nodes and imports SSTables, or the files at and below each PATH, while\n" +
		"small writes run. It cuts a leader's power in the middle of an upload, restarts the node,\n" +
		"checks every byte and count on every replica, and deletes its data."
	command.RunE = func(command *cobra.Command, paths []string) error {
		config.Paths, config.Output = paths, command.OutOrStdout()
		if options.json {
			config.Output = command.ErrOrStderr()
		}
		config.IsTerminal = isTerminal(config.Output)
		result, err := demo.Run(command.Context(), config)
		if err != nil {
			return err
		}
		fmt.Fprint(config.Output, "\nAll checks passed.\n\n")
		return options.printRows(command, result, result.FormatRows())
	}
	flags := command.Flags()
	addSizeFlag(flags, &config.GeneratedBytes, "size", 512<<20, "total size of the generated SSTables; the demo needs 4 times that on disk")
	flags.Float64Var(&config.SmallRate, "small-rate", 1000, "256-byte writes per second")
	flags.StringVar(&config.Directory, "dir", "", "parent of the temporary data directory (default: the system's)")
	return command
}
