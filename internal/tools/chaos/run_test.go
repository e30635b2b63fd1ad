package chaos

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/replica/raftgroup"
	"github.com/milvale/sidelog/internal/storage/sidestore"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
	"github.com/milvale/sidelog/internal/tools/history"
)

func TestMain(m *testing.M) { devtest.Main(m) }

func newTestConfig(t *testing.T) Config {
	config := NewConfig()
	config.Binary, config.Directory, config.Progress = devtest.GetBinary(t), t.TempDir(), t.Output()
	return config
}

func requireCleanRun(t *testing.T, config Config) *Report {
	report, err := Run(t.Context(), config)
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	require.Positive(t, report.AppendCounts[history.OutcomeOK])
	entries, err := os.ReadDir(config.Directory)
	require.NoError(t, err)
	require.Empty(t, entries)
	return report
}

// The list of faults is fixed, because a new one would change the whole schedule of the seed. Every other fault has its own test.
func TestSeededRun(t *testing.T) {
	config := newTestConfig(t)
	config.Duration, config.CrashCount = 0, 15
	config.Faults = []string{
		"kill", "stop", "pause", "power-loss", "power-loss-majority", "power-loss-all", "partition", "partition-one-way", "disk-full", "disk-full-all",
		"disk-slow", "disk-stall", "fsync-error", "resize", "wipe", "restore", "rollback", "side-file-damage", "main-store-damage",
	}
	report := requireCleanRun(t, config)
	require.GreaterOrEqual(t, report.CrashCount, config.CrashCount)
	require.Positive(t, report.CrashImageCount)
	require.Positive(t, report.ImportCount)
	require.Zero(t, report.DriftBytes)
}

func TestSeededRunWithSideDirectories(t *testing.T) {
	config := newTestConfig(t)
	config.SideDirectory, config.NodeCount, config.Duration, config.CrashCount = config.Directory, 3, 0, 6
	config.Faults = []string{"kill", "power-loss", "power-loss-all", "disk-full", "wipe", "restore", "side-file-damage"}
	require.Positive(t, requireCleanRun(t, config).ImportCount)
}

func TestClockJumpsAndReplacedDirectories(t *testing.T) {
	for _, name := range []string{"clock-jump", "restore-in-place", "restore-beside-lagging", "rollback-beside-lagging", "directory-removal"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newTestConfig(t)
			config.Faults, config.NodeCount, config.Duration = []string{name}, 3, time.Second
			require.Positive(t, requireCleanRun(t, config).FaultCounts[name])
		})
	}
}

func TestZoneFaults(t *testing.T) {
	for _, name := range []string{"zone-reboots", "zone-reboot-kill", "zone-kill", "rollback-clean-stop"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newTestConfig(t)
			config.Faults, config.NodeCount, config.Duration = []string{name}, 6, time.Second
			require.Positive(t, requireCleanRun(t, config).FaultCounts[name])
		})
	}
}

func TestDamageOnAllNodes(t *testing.T) {
	for _, name := range []string{"record-damage", "record-damage-rebuild", "last-frame-damage", finalFaultName} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newTestConfig(t)
			config.Faults, config.NodeCount, config.Duration = []string{name}, 3, 2*time.Second
			require.NotEmpty(t, requireCleanRun(t, config).DamageCounts)
		})
	}
}

func TestDamageBeforeAResize(t *testing.T) {
	config := newTestConfig(t)
	config.Faults, config.NodeCount, config.Duration = []string{"record-damage"}, 5, 2*time.Second
	require.NotEmpty(t, requireCleanRun(t, config).DamageCounts)
}

func TestRunOnExistingCluster(t *testing.T) {
	config := newTestConfig(t)
	config.Addresses, config.Duration = devtest.StartCluster(t, devcluster.Config{}).Addresses(), 2*time.Second
	require.Empty(t, requireCleanRun(t, config).FaultCounts)

	connection := devtest.NewClient(t, client.Config{Addresses: config.Addresses})
	routes, err := connection.ListGroups(t.Context(), "")
	require.NoError(t, err)
	require.Empty(t, routes)
}

func TestRunRejectsInvalidConfig(t *testing.T) {
	for message, change := range map[string]func(*Config){
		`unknown fault "flood"`: func(c *Config) { c.Faults = []string{"flood"} },
		"none of the faults":    func(c *Config) { c.Faults, c.CrashCount = []string{"pause"}, 1 },
		"need a local cluster":  func(c *Config) { c.Addresses, c.CrashCount = []string{"127.0.0.1:1"}, 1 },
		"at least 1 group":      func(c *Config) { c.NodeCount = 2 },
		"one to be positive":    func(c *Config) { c.Duration = 0 },
	} {
		config := NewConfig()
		change(&config)
		require.ErrorContains(t, config.validate(), message)
	}
}

func TestVerificationRejectsInconsistencies(t *testing.T) {
	require.NoError(t, checkVerification(&api.VerifyResponse{UnreachableReplicaCount: 1}, false))
	require.Error(t, checkVerification(&api.VerifyResponse{DivergentGroupCount: 1}, true))
	for _, response := range []*api.VerifyResponse{{OrphanCount: 1}, {DanglingCount: 1}, {DamagedCount: 1}, {DriftBytes: 1}} {
		require.Error(t, checkVerification(response, false))
		require.NoError(t, checkVerification(response, true))
	}
}

func TestNodeChecksRejectBadNodes(t *testing.T) {
	cluster := devtest.StartCluster(t, devcluster.Config{})
	connection := devtest.NewClient(t, client.Config{Addresses: cluster.Addresses()})
	group, err := connection.CreateGroup(t.Context(), "files", 3)
	require.NoError(t, err)
	_, err = group.Append(t.Context(), make([]byte, api.SideloadThresholdBytes))
	require.NoError(t, err)
	m := &member{Node: cluster.FindNode(group.GetRoute().Leader), report: newReport(0)}
	require.NoError(t, m.CheckRunning())
	require.NoError(t, m.Stop())
	require.ErrorContains(t, m.CheckRunning(), "exited unexpectedly")
	_, err = m.checkDirectory(false)
	require.NoError(t, err)

	// A crash image may hold an orphan. A directory after recovery may not.
	paths, err := listFiles(filepath.Join(m.Directory, sidestore.DirectoryName), "*.payload")
	require.NoError(t, err)
	require.Len(t, paths, 1)
	orphanName := sidestore.FileName{GroupID: group.ID(), Index: 99, Term: 9}.String()
	require.NoError(t, os.Link(paths[0], filepath.Join(filepath.Dir(paths[0]), orphanName)))
	require.NoError(t, m.checkCrashImage())
	_, err = m.checkDirectory(false)
	require.ErrorContains(t, err, "OrphanCount:1")

	require.NoError(t, os.Remove(paths[0]))
	require.ErrorContains(t, m.checkCrashImage(), "DanglingCount:1")

	require.NoError(t, m.CheckLog())
	require.NoError(t, os.WriteFile(m.LogPath, []byte("ready\npanic: index out of range\n"), 0o600))
	require.ErrorContains(t, m.CheckLog(), "index out of range")
	require.NoError(t, os.WriteFile(m.LogPath, []byte("ready\nlevel=ERROR msg="+raftgroup.ViolationMessage+"\n"), 0o600))
	require.ErrorContains(t, m.CheckLog(), "I10")
	require.NoError(t, os.WriteFile(m.LogPath, []byte("level=WARN msg=\"http: panic serving 127.0.0.1:1: invalid read\"\n"), 0o600))
	require.ErrorContains(t, m.CheckLog(), "invalid read")
	require.NoError(t, os.Truncate(m.LogPath, 0)) // The cluster's cleanup checks the log too.
}
