package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/milvale/sidelog/internal/node"
)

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
