package bench

import (
	"context"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/bench/workload"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestMain(m *testing.M) { devtest.Main(m) }

func newLightConfig(t *testing.T) Config {
	config := NewConfig()
	config.Binary, config.Directory = devtest.GetBinary(t), t.TempDir()
	config.GroupCount, config.SmallRate, config.ImportsInFlight, config.ImportRateMiB = 12, 500, 4, 8
	config.MinImportBytes, config.MaxImportBytes = 128<<10, workload.Mebibyte
	config.WarmUp, config.SmallOnly, config.Ramp, config.Duration = 0, time.Second, 0, 3*time.Second
	config.ReadBackShare, config.Retention, config.ProbeDuration = 0.5, 0, 0
	return config
}

func requireEmptyDirectory(t *testing.T, directory string) {
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

// extendUntilPositive doubles duration until every figure of one run is positive, because a benchmark counts only
// the operations that end in its window. A failed assertion of runBenchmark fails the test at any duration.
func extendUntilPositive(t *testing.T, duration time.Duration, runBenchmark func(time.Duration) map[string]float64) {
	t.Helper()
	for ; ; duration *= 2 {
		figures := runBenchmark(duration)
		if slices.Min(slices.Collect(maps.Values(figures))) > 0 {
			return
		}
		require.Less(t, duration, 20*time.Second, "a figure is not positive: %v", figures)
	}
}

func TestNodeConsumersSaveEveryImport(t *testing.T) {
	for _, method := range []string{ConsumersLink, ConsumersDownload} {
		t.Run(method, func(t *testing.T) {
			extendUntilPositive(t, 2*time.Second, func(duration time.Duration) map[string]float64 {
				config := newLightConfig(t)
				config.NodeConsumers, config.Duration, config.MinImportBytes = method, duration, 512<<10
				report, err := Run(t.Context(), config)
				require.NoError(t, err)
				require.Empty(t, report.Checks.Errors)
				requireEmptyDirectory(t, config.Directory)
				savedCount, otherCount := report.Checks.LinkCount, report.Checks.CopyCount
				if method == ConsumersDownload {
					savedCount, otherCount = otherCount, savedCount
				}
				require.Zero(t, otherCount, report.Checks.CopyReason)
				require.GreaterOrEqual(t, savedCount*config.MaxImportBytes, report.Seconds.Sum(config.GetWindow()).ReplicaBytes)
				return map[string]float64{"files": float64(savedCount), "goodput": report.ImportMiBPerSecond}
			})
		})
	}
}

func TestRunSurvivesFaults(t *testing.T) {
	for name, fault := range map[string]FaultConfig{
		"kill of a leader":        {Kind: FaultKill},
		"power loss of all nodes": {Kind: FaultPowerLoss, NodeIndexes: []int{0, 1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			config := newLightConfig(t)
			fault.At, fault.Duration = time.Second, time.Second
			config.Fault, config.Duration = fault, 4*time.Second
			report, err := Run(t.Context(), config)
			require.NoError(t, err)
			require.Empty(t, report.Checks.Errors)
			require.Equal(t, 3, report.Checks.FsckNodeCount)
			require.EqualValues(t, 3*config.GroupCount, report.Checks.ReplicaCount)
			require.Positive(t, report.Checks.RecordCount)
			require.Positive(t, report.Fault.LedGroupCount)
			require.Len(t, report.Fault.Nodes, max(len(fault.NodeIndexes), 1))
			requireEmptyDirectory(t, config.Directory)
		})
	}
}

func TestDestroyedNodeIsRebuilt(t *testing.T) {
	t.Parallel()
	report := runBenchCommand(t, "--fault destroy --fault-at 2s --fault-duration 0s --import-rate 8 --preload 16MiB --disk-bandwidth 1000")
	require.GreaterOrEqual(t, report.Fault.RebuiltBytes, uint64(16<<20))
	require.Equal(t, 2, report.Fault.RebuildPeerCount)
	require.InDelta(t, 480, report.Fault.Rebuild.SpareMiBPerSecond, 20)
	require.InEpsilon(t, report.Fault.RebuildMiBPerSecond/report.Fault.Rebuild.SpareMiBPerSecond, report.Fault.Rebuild.Efficiency, 0.001)
	require.Positive(t, report.Fault.MaxLeadershipMoves)
	require.EqualValues(t, 3*report.Config.GroupCount, report.Checks.ReplicaCount)
}

func TestZoneFaults(t *testing.T) {
	const flags = "--nodes 6 --import-rate 8 --fault-at 1s --fault-duration 1s --fault "
	require.Len(t, runBenchCommand(t, flags+"zone-kill").Fault.Nodes, 2)
	require.Len(t, runBenchCommand(t, flags+"zone-reboots").Fault.Zone.RebootSeconds, 1)
	// A starved node may leave no proof at its stop. test/reboot covers that proof.
	require.Positive(t, runBenchCommand(t, flags+"zone-reboot-kill --serve-arg=--trust-disk").Fault.Zone.ServingSeconds)
}

func TestOngoingFaultsDelayWrites(t *testing.T) {
	t.Parallel()
	for kind, minWait := range map[string]workload.Milliseconds{"delay": 100, "stall": 500} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			report := runBenchCommand(t, "--nodes 3 --import-rate 8 --fault "+kind)
			require.GreaterOrEqual(t, report.Fault.MaxUnwritable, minWait)
			require.Equal(t, 3, report.Checks.FsckNodeCount)
		})
	}
}

func TestClientsShareAClusterAndDeleteOnlyTheirGroups(t *testing.T) {
	cluster := devtest.StartCluster(t, devcluster.Config{NodeCount: 5})
	c := devtest.NewClient(t, client.Config{Addresses: cluster.Addresses()})
	_, err := c.CreateGroup(t.Context(), "bench-of-a-user", 3)
	require.NoError(t, err)

	config := newLightConfig(t)
	config.Addresses, config.FiveReplicaShare = cluster.Addresses(), 0.25
	config.ClientCount = 2
	parts := make([]Measurements, config.ClientCount)
	runClients := func(setUpTime time.Duration) error {
		config.StartAt = time.Now().Add(setUpTime)
		var clients errgroup.Group
		for index := range parts {
			clientConfig := config
			clientConfig.ClientIndex = index
			clients.Go(func() error {
				report, err := Run(t.Context(), clientConfig)
				if err == nil {
					parts[index] = roundTripThroughFile(t, report.Measurements)
				}
				return err
			})
		}
		return clients.Wait()
	}
	extendUntilPositive(t, config.Duration, func(duration time.Duration) map[string]float64 {
		config.Duration = duration
		if err = runClients(5 * time.Second); err != nil && strings.Contains(err.Error(), "after the start time") {
			err = runClients(time.Minute)
		}
		require.NoError(t, err)
		report, err := Merge(parts)
		require.NoError(t, err)
		require.Empty(t, report.Checks.Errors)
		require.EqualValues(t, 9*3+3*5, report.Checks.ReplicaCount)
		return map[string]float64{"imports": report.ImportMiBPerSecond, "truncations": float64(report.Checks.TruncationCount)}
	})

	routes, err := c.ListGroups(t.Context(), "bench")
	require.NoError(t, err)
	require.Len(t, routes, 1)
	require.Equal(t, "bench-of-a-user", routes[0].Group)
}

// cancelingWriter calls cancel when the load is about to start.
type cancelingWriter struct{ cancel func() }

func (w cancelingWriter) Write(line []byte) (int, error) {
	if strings.HasPrefix(string(line), "running the load") {
		w.cancel()
	}
	return io.Discard.Write(line)
}

func TestCanceledRunDeletesItsData(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	config := newLightConfig(t)
	config.Duration, config.Progress = time.Hour, cancelingWriter{cancel}
	_, err := Run(ctx, config)
	require.ErrorIs(t, err, context.Canceled)
	requireEmptyDirectory(t, config.Directory)
}

func TestRunWithBatchesConsumersAndLeaderReads(t *testing.T) {
	config := newLightConfig(t)
	config.BatchRecordBytes, config.ConsumerCount, config.LeaderReadRate = 4000, 2, 100
	config.Idle, config.SmallOnly = time.Second, 0
	config.SmallBytes, config.MeanSmallBytes = 300, 1024
	extendUntilPositive(t, 2*time.Second, func(duration time.Duration) map[string]float64 {
		config.Duration = duration
		report, err := Run(t.Context(), config)
		require.NoError(t, err)
		require.Empty(t, report.Checks.Errors)
		require.Equal(t, "idle", report.Timeline[0].Phase)
		require.Positive(t, report.IdleP99)
		require.Zero(t, report.Checks.ReadErrorCount)
		return map[string]float64{
			"imports": report.ImportMiBPerSecond, "consumers": report.ConsumerMiBPerSecond,
			"leader reads": report.LeaderReadsPerSecond, "truncations": float64(report.Checks.TruncationCount),
		}
	})
}

func TestMixedLoadReportsEachSizeClass(t *testing.T) {
	t.Parallel()
	extendUntilPositive(t, 3*time.Second, func(duration time.Duration) map[string]float64 {
		report := runBenchCommand(t, "--mixed --import-rate 8 --medium-rate 20 --burst-rate 1000 --leader-read-rate 50 --duration "+duration.String())
		return map[string]float64{
			"small writes": report.SmallPerSecond, "medium writes": report.MediumMiBPerSecond, "imports": report.ImportMiBPerSecond,
			"consumers": report.ConsumerMiBPerSecond, "slow consumers": report.SlowConsumerMiBPerSecond,
		}
	})
}

func TestRunWithTLS(t *testing.T) {
	config := newLightConfig(t)
	config.GenerateTLS = true
	report, err := Run(t.Context(), config)
	require.NoError(t, err)
	require.Empty(t, report.Checks.Errors)
	require.Positive(t, report.Checks.RecordCount)
	requireEmptyDirectory(t, config.Directory)
}
