package faultfs_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/clock"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

func (d disk) setSyncRule(rule faultfs.Rule) {
	rule.Operations = []faultfs.Operation{faultfs.OperationSync}
	require.NoError(d.t, d.SetFaults(faultfs.Faults{Rules: []faultfs.Rule{rule}}))
}

func TestRuleMatchesByPathAndCount(t *testing.T) {
	d := newMemoryDisk(t, 1)
	log, table := d.createFile("1.log"), d.createFile("1.sst")
	d.setSyncRule(faultfs.Rule{PathPattern: "data/*.log", SkipCount: 1, Count: 1, Error: faultfs.ENOSPC})
	require.NoError(t, table.Sync())
	require.NoError(t, log.Sync())
	require.NoError(t, table.Sync())
	require.ErrorIs(t, log.SyncData(), syscall.ENOSPC)
	require.NoError(t, log.Sync())
}

func TestRuleProbabilityIsSeeded(t *testing.T) {
	listFailures := func(seed uint64) (failures []int) {
		d := newMemoryDisk(t, seed)
		file := d.createFile("a")
		d.setSyncRule(faultfs.Rule{Probability: 0.5, Error: faultfs.EIO})
		for i := range 64 {
			if file.Sync() != nil {
				failures = append(failures, i)
			}
		}
		return failures
	}
	require.Equal(t, listFailures(1), listFailures(1))
	require.NotEqual(t, listFailures(1), listFailures(2))
}

func TestSlowAndStalledSyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newMemoryDisk(t, 1)
		file := d.createFile("a")
		d.setSyncRule(faultfs.Rule{Delay: time.Minute})
		start := time.Now()
		require.NoError(t, file.Sync())
		require.Equal(t, time.Minute, time.Since(start))

		results := make(chan error, 1)
		startStalledSync := func() {
			d.setSyncRule(faultfs.Rule{Stall: true})
			go func() { results <- file.Sync() }()
			synctest.Wait()
			require.Empty(t, results)
		}
		startStalledSync()
		require.NoError(t, d.SetFaults(faultfs.Faults{}))
		require.NoError(t, <-results)
		startStalledSync()
		require.NoError(t, d.PowerLoss())
		require.ErrorIs(t, <-results, faultfs.ErrPowerLoss)
	})
}

func (d disk) requireFreeBytes(expected uint64) {
	usage, err := d.GetDiskUsage(d.root)
	require.NoError(d.t, err)
	require.Equal(d.t, expected, usage.AvailBytes)
}

func TestCapacityLimit(t *testing.T) {
	for _, d := range []disk{newMemoryDisk(t, 1), newRealDisk(t, 1)} {
		d.writeDurableFile("a", strings.Repeat("1", 60))
		d.FS = faultfs.New(d.Unwrap(), 1)
		require.NoError(t, d.SetFaults(faultfs.Faults{CapacityBytes: 100, CapacityDirectory: d.root}))
		require.NoError(t, d.Link(d.getPath("a"), d.getPath("link")))
		d.requireFreeBytes(40)

		file := d.createFile("b")
		require.ErrorIs(t, file.Preallocate(0, 41), syscall.ENOSPC)
		require.NoError(t, file.Preallocate(0, 40))
		d.writeText(file, strings.Repeat("2", 40))
		_, err := file.Write([]byte("3"))
		require.ErrorIs(t, err, syscall.ENOSPC)

		require.NoError(t, d.Remove(d.getPath("a")))
		d.requireFreeBytes(0)
		require.NoError(t, d.Remove(d.getPath("link")))
		d.requireFreeBytes(60)

		require.NoError(t, d.SetFaults(faultfs.Faults{FreeBytes: new(int64(0))}))
		d.requireFreeBytes(0)
		require.NoError(t, d.Remove(d.getPath("b")))
		d.requireFreeBytes(40)
	}
}

func TestAppendsNeedNoUndoCopy(t *testing.T) {
	const chunkCount = 64
	file := newRealDisk(t, 1).createFile("a")
	chunk := make([]byte, 1<<20)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range chunkCount {
		_, err := file.Write(chunk)
		require.NoError(t, err)
	}
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(len(chunk)))
}

func TestTraceAndObserverSeeEveryMutation(t *testing.T) {
	d := newMemoryDisk(t, 1)
	var observed []faultfs.Event
	d.SetObserver(func(event faultfs.Event) { observed = append(observed, event) })
	d.StartTrace()
	d.writeDurableFile("a", "1")
	require.NoError(t, d.Rename(d.getPath("a"), d.getPath("b")))
	readTree(t, d, d.root)
	trace := d.TakeTrace()
	require.Equal(t, "[create /data/a write /data/a sync /data/a sync-directory /data rename /data/a -> /data/b]", fmt.Sprint(trace))
	require.Equal(t, trace, observed)
	require.EqualValues(t, len(trace), d.GetOperationCount())
	require.Empty(t, d.TakeTrace())
}

func TestControl(t *testing.T) {
	d := newMemoryDisk(t, 1)
	exited := make(chan struct{})
	server := httptest.NewServer(faultfs.NewControlHandler(d.FS, &clock.Wall{}, func() { close(exited) }))
	defer server.Close()
	control := faultfs.NewControl(server.Listener.Addr().String())

	create := []faultfs.Operation{faultfs.OperationCreate}
	require.NoError(t, control.SetFaults(t.Context(), faultfs.Faults{Rules: []faultfs.Rule{{Operations: create, Error: faultfs.EIO}}}))
	for message, rule := range map[string]faultfs.Rule{
		"operations is empty": {},
		`operation "fsync"`:   {Operations: []faultfs.Operation{"fsync"}},
		`error "EPERM"`:       {Operations: create, Error: "EPERM"},
		`path_pattern "["`:    {Operations: create, PathPattern: "["},
	} {
		require.ErrorContains(t, control.SetFaults(t.Context(), faultfs.Faults{Rules: []faultfs.Rule{rule}}), message)
	}
	_, err := d.Create(d.getPath("a"), vfs.WriteCategoryUnspecified)
	require.ErrorIs(t, err, syscall.EIO, "a refused request changed the active faults")

	response, err := http.Post(server.URL+faultfs.ControlPath+"power-loss", "text/plain", nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusUnsupportedMediaType, response.StatusCode)
	require.False(t, d.HasLostPower())

	require.NoError(t, control.PowerLoss(t.Context()))
	require.True(t, d.HasLostPower())
	<-exited
}

func TestControlNamesMissingFaultLayer(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	require.ErrorContains(t, faultfs.NewControl(server.Listener.Addr().String()).PowerLoss(t.Context()), "--fault-layer")
}
