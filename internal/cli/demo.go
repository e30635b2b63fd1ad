package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/milvale/sidelog/internal/tools/demo"
)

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
