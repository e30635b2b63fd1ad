package main

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/milvale/sidelog/internal/tools/bench"
	"github.com/milvale/sidelog/internal/tools/bench/workload"
)

// newSidelogRunner builds sidelog in its own module, so that it gets its own
// dependency versions. The runs use its defaults, readers and checks included.
func newSidelogRunner(ctx context.Context, buildDirectory string) (runner, error) {
	moduleDirectory, err := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", "github.com/milvale/sidelog").Output()
	if err != nil {
		return nil, fmt.Errorf("find sidelog's source (run compare from its directory): %w", err)
	}
	binary, err := filepath.Abs(filepath.Join(buildDirectory, "sidelog"))
	if err != nil {
		return nil, err
	}
	build := exec.CommandContext(ctx, "go", "build", "-C", strings.TrimSpace(string(moduleDirectory)), "-o", binary, "./cmd/sidelog")
	if output, err := build.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("build sidelog: %w\n%s", err, output)
	}
	return func(ctx context.Context, load workload.Config, directory string) (result, error) {
		config := bench.NewConfig()
		config.Config, config.NodeCount, config.Binary, config.Directory = load, nodeCount, binary, directory
		report, err := bench.Run(ctx, config)
		if err != nil {
			return result{}, err
		}
		if report.VerifyErrorCount > 0 {
			err = fmt.Errorf("%d checks failed: %q", report.VerifyErrorCount, report.Checks.Errors)
		}
		return result{Summary: report.Summary, ElectionCount: report.ElectionCount, MaxRSSMiB: report.MaxRSSMiB, DiskMiBPerSecond: report.DiskMiBPerSecond}, err
	}, nil
}
