package bench

import (
	"bytes"
	"encoding/json"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/bench/workload"
	"github.com/milvale/sidelog/internal/devcluster"
	"github.com/milvale/sidelog/internal/devcluster/devtest"
)

// runBenchCommand runs a light load through the command, which alone can enter a network namespace.
func runBenchCommand(t *testing.T, flags string) *Report {
	directory := t.TempDir()
	const lightLoad = "--groups 12 --small-rate 500 --imports-in-flight 4 --import-min-size 256KiB --import-max-size 1MiB " +
		"--idle 0s --warm-up 0s --small-only 0s --ramp 0s --duration 3s --disk-probe 0 "
	command := exec.CommandContext(t.Context(), devtest.GetBinary(t), append([]string{"bench", "--json", "--dir", directory}, strings.Fields(lightLoad+flags)...)...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if strings.Contains(stderr.String(), devcluster.ErrNoNamespaces.Error()) {
		t.Skip(stderr.String())
	}
	require.NoError(t, err, stderr.String())
	requireEmptyDirectory(t, directory)
	var report Report
	require.NoError(t, json.Unmarshal(output, &report))
	return &report
}

// Network pacing is off on loopback, so only emulated links run it on real processes.
func TestImportsCrossRateLimitedLinks(t *testing.T) {
	t.Parallel()
	report := runBenchCommand(t, "--link-rate 50 --link-delay 2ms")
	require.Equal(t, "198.18.0.1:7400", report.Nodes[0].Address)
	require.Zero(t, report.ImportErrorCount)
	require.Positive(t, *report.LinkEfficiency)
	require.LessOrEqual(t, *report.LinkEfficiency, 1.0)
	require.GreaterOrEqual(t, report.SmallP50, workload.Milliseconds(16), "a write crosses 8 links")
}

func TestLinkRooflineIsTheTightestDirection(t *testing.T) {
	for name, c := range map[string]struct {
		consumerCount           int
		clientsMiB, expectedMiB float64
	}{
		"nodes receive": {0, 0, 190}, "nodes send": {2, 0, 145}, "clients send": {0, 150, 140}, "clients receive": {2, 250, 125},
	} {
		m := newMeasurements(0, 1, 1000, time.Millisecond)
		m.Seconds[1].SmallBytes, m.Nodes = 10*workload.Mebibyte, make([]NodeReport, 6)
		m.Config.LinkBandwidthMiB, m.Config.ClientBandwidthMiB, m.Config.ConsumerCount = 100, c.clientsMiB, c.consumerCount
		require.InDelta(t, 100/c.expectedMiB, *NewReport(m).LinkEfficiency, 1e-9, name)
	}
}
