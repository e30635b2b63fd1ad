package cli

import (
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

func newVersionCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			version := "(unknown)"
			if info, ok := debug.ReadBuildInfo(); ok {
				version = info.Main.Version
			}
			platform := runtime.GOOS + "/" + runtime.GOARCH
			result := map[string]string{"version": version, "go_version": runtime.Version(), "platform": platform}
			return options.printResult(command, result, "sidelog %s %s %s", version, runtime.Version(), platform)
		},
	}
}
