package bench

import (
	"bytes"
	"encoding/json"
	"net/netip"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/bench/workload"
	"github.com/milvale/sidelog/internal/tools/devcluster"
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
		devtest.SkipUnlessCI(t, "%s", &stderr)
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

func TestLinkProbeNeedsEveryPeer(t *testing.T) {
	t.Parallel()
	var addresses []netip.AddrPort
	for _, address := range devtest.ReserveAddresses(t, 2) {
		addresses = append(addresses, netip.MustParseAddrPort(address))
	}
	var probes errgroup.Group
	startAt, results := time.Now().Add(2*time.Second), make([]LinkResult, len(addresses))
	for index, own := range addresses {
		probes.Go(func() (err error) {
			results[index], err = LinkProbe{own, addresses, startAt, time.Second}.Run(t.Context())
			return err
		})
	}
	require.NoError(t, probes.Wait())
	for _, result := range results {
		require.Positive(t, min(result.SentMiBPerSecond, result.ReceivedMiBPerSecond))
	}
	_, err := LinkProbe{addresses[0], addresses, time.Now().Add(time.Second), time.Hour}.Run(t.Context())
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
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
