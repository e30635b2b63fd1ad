package job

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

// cluster holds the tables of several nodes, and the meta leader's settings and bucket.
type cluster struct {
	t        *testing.T
	tables   []*Table
	settings *pb.JobSettings
	mutex    sync.Mutex
	bucket   Bucket
}

func newCluster(t *testing.T, nodeCount int) *cluster {
	c := &cluster{t: t}
	for range nodeCount {
		table := NewTable(func() {})
		table.SetReserver(func(_ context.Context, setting *api.Job, sizeBytes uint64) time.Duration {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			return c.bucket.Reserve(sizeBytes, setting.MaxBytesPerSecond, time.Now())
		})
		c.tables = append(c.tables, table)
	}
	return c
}

func (c *cluster) setJob(request *api.SetJobRequest) {
	request.JobId = "job"
	var err error
	c.settings, err = ChangeSettings(c.settings, request, 0, time.Now())
	require.NoError(c.t, err)
	c.mutex.Lock()
	c.bucket = Bucket{}
	c.mutex.Unlock()
	for _, table := range c.tables {
		require.True(c.t, table.SetSettings(c.settings))
	}
}

func (c *cluster) mergeJobs() []*api.Job {
	var parts []*api.Job
	for _, table := range c.tables {
		parts = append(parts, table.ListActivity(time.Now())...)
	}
	return Merge(c.settings, parts, time.Now())
}

func TestRateHoldsAcrossUnevenNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 20)
		c.setJob(&api.SetJobRequest{MaxBytesPerSecond: new(uint64(10 << 20))})
		startTime := time.Now()
		var uploads sync.WaitGroup
		for index := range 100 {
			table := c.tables[index*index%len(c.tables)]
			uploads.Go(func() { require.NoError(t, table.WaitForRate(t.Context(), "job", 64<<20)) })
		}
		uploads.Wait()
		require.InDelta(t, 640-maxBurstDuration.Seconds(), time.Since(startTime).Seconds(), 0.01)
	})
}

func TestRefusedSmallFilesReachTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.setJob(&api.SetJobRequest{MaxBytesPerSecond: new(uint64(100_000))})
		var importers sync.WaitGroup
		for _, table := range c.tables {
			importers.Go(func() {
				for endTime := time.Now().Add(100 * time.Second); time.Now().Before(endTime); {
					if proposal, refusal := table.Admit("job", 1000, true); refusal == nil {
						proposal.Finish(1)
					} else {
						require.Equal(t, api.Code_CODE_OVERLOADED, refusal.Code)
						time.Sleep(50 * time.Millisecond)
					}
				}
			})
		}
		importers.Wait()
		job := c.mergeJobs()[0]
		require.InDelta(t, 10_000, job.SavedFileCount, 110)
		require.InEpsilon(t, 100_000, job.BytesPerSecond, 0.02)
		time.Sleep(time.Second) // The last reservations end.
	})
}

func TestAbandonedWaitsDoNotSpendTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.setJob(&api.SetJobRequest{MaxBytesPerSecond: new(uint64(1 << 20))})
		attemptCount := 0
		for err := context.Canceled; err != nil; attemptCount++ {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			err = c.tables[0].PrepayInline(ctx, "job", 10<<20)
			cancel()
		}
		require.Equal(t, 5, attemptCount)
		// An append that is not saved returns its bytes.
		for _, savedCount := range []uint64{0, 1} {
			proposal, refusal := c.tables[0].Admit("job", 10<<20, true)
			require.Nil(t, refusal)
			proposal.Finish(savedCount)
		}
	})
}

func TestChangedSettingsEndWaitsAndTransfers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		table, results := c.tables[0], make(chan error, maxWaiterCount+1)
		c.setJob(&api.SetJobRequest{MaxBytesPerSecond: new(uint64(1))})
		for range cap(results) {
			go func() { results <- table.WaitForRate(t.Context(), "job", 1<<20) }()
		}
		require.Equal(t, api.Code_CODE_OVERLOADED, api.GetCode(<-results), "one waiter is beyond the limit")
		c.setJob(&api.SetJobRequest{MaxBytesPerSecond: new(uint64(1 << 30))})
		startTime := time.Now()
		for range maxWaiterCount {
			require.NoError(t, <-results)
		}
		require.Zero(t, time.Since(startTime))

		ctx, transfer := table.StartTransfer(t.Context(), "job")
		defer transfer.Close()
		c.setJob(&api.SetJobRequest{State: api.JobState_JOB_STATE_PAUSED.Enum()})
		require.Equal(t, api.Code_CODE_JOB_PAUSED, api.GetCode(context.Cause(ctx)))
		require.Nil(t, table.Check("other"))
	})
}

func TestStopIsEnforcedOnlyOnceItsProposalsAreAnswered(t *testing.T) {
	c := newCluster(t, 1)
	table := c.tables[0]
	proposal, _ := table.Admit("job", 1, true)
	_, _ = table.Admit("other", 1, true)
	c.setJob(&api.SetJobRequest{State: api.JobState_JOB_STATE_CANCELLED.Enum()})
	_, refusal := table.Admit("job", 1, false)
	require.Equal(t, api.Code_CODE_JOB_CANCELLED, refusal.GetCode())
	require.Zero(t, table.GetEnforcedVersion())
	proposal.Finish(1)
	proposal.Finish(1)
	require.Equal(t, c.settings.Version, table.GetEnforcedVersion())
	require.EqualValues(t, 1, c.mergeJobs()[0].SavedFileCount)
	require.False(t, table.SetSettings(&pb.JobSettings{Version: c.settings.Version - 1}), "a deposed meta leader cannot resume the job")
}

func TestSteadyUploadHasASteadyRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 2)
		for index := range 2000 {
			time.Sleep(50 * time.Millisecond)
			// The job's files alternate between the nodes.
			_, transfer := c.tables[index/160%2].StartTransfer(t.Context(), "job")
			_, _ = io.Copy(io.Discard, transfer.Measure(strings.NewReader(strings.Repeat("x", 400))))
			transfer.Close()
			if job := c.mergeJobs()[0]; index > 40 {
				require.InEpsilon(t, 8000, job.BytesPerSecond, 0.03, "step %d", index)
				require.Equal(t, api.JobState_JOB_STATE_RUNNING, job.State)
			}
		}
		time.Sleep((rateSeconds + 1) * time.Second)
		require.Zero(t, c.mergeJobs()[0].BytesPerSecond)
		require.Equal(t, api.JobState_JOB_STATE_IDLE, c.mergeJobs()[0].State)
	})
}

func TestTablesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable(func() {})
		var settings *pb.JobSettings
		pauseJob := func(index int) (*pb.JobSettings, error) {
			return ChangeSettings(settings, &api.SetJobRequest{JobId: fmt.Sprint(index), State: api.JobState_JOB_STATE_PAUSED.Enum()}, 0, time.Now())
		}
		for index := range maxSettingCount {
			time.Sleep(time.Second)
			proposal, _ := table.Admit(fmt.Sprint(index), 1, true)
			proposal.Finish(1)
			settings, _ = pauseJob(index)
		}
		listed := Merge(nil, table.ListActivity(time.Now()), time.Now())
		require.Len(t, listed, maxJobCount)
		require.Equal(t, fmt.Sprint(maxSettingCount-maxJobCount), listed[maxJobCount-1].JobId)
		_, err := pauseJob(maxSettingCount)
		require.Equal(t, api.Code_CODE_TOO_LARGE, api.GetCode(err))
		time.Sleep(settingLifetime)
		settings, err = pauseJob(maxSettingCount)
		require.NoError(t, err)
		require.Equal(t, "1", settings.Jobs[0].JobId)
	})
}

func TestStateTellsAKilledImporterFromAFinishedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 2)
		report := func(nodeIndex int, runID uint64, state api.JobState, duration time.Duration, remainingCount uint64) {
			time.Sleep(time.Second)
			c.tables[nodeIndex].RecordRun(&api.ReportImportRequest{
				JobId: "job", RunId: runID, State: state, DurationMs: uint64(duration.Milliseconds()), RemainingFileCount: remainingCount,
			}, time.Now())
		}
		requireJob := func(expected api.JobState, remainingCount uint64) {
			t.Helper()
			job := c.mergeJobs()[0]
			require.Equal(t, []any{expected, remainingCount}, []any{job.State, *job.RemainingFileCount})
		}
		// Of two shards, one is killed, and one finishes after it has changed its node.
		report(0, 1, api.JobState_JOB_STATE_RUNNING, time.Minute, 10)
		report(0, 2, api.JobState_JOB_STATE_RUNNING, time.Minute, 5)
		requireJob(api.JobState_JOB_STATE_RUNNING, 15)
		report(1, 2, api.JobState_JOB_STATE_FINISHED, time.Minute, 0)
		report(1, 2, api.JobState_JOB_STATE_RUNNING, time.Minute, 1)
		time.Sleep(runTimeout)
		requireJob(api.JobState_JOB_STATE_INTERRUPTED, 10)

		report(1, 3, api.JobState_JOB_STATE_FAILED, 0, 4)
		requireJob(api.JobState_JOB_STATE_FAILED, 4)
		report(0, 4, api.JobState_JOB_STATE_FINISHED, 0, 0)
		for index, table := range c.tables {
			c.tables[index] = NewTable(func() {})
			c.tables[index].LoadActivity(table.TakeUnsavedActivity())
		}
		requireJob(api.JobState_JOB_STATE_FINISHED, 0)

		// An importer that sends no reports may have more files.
		time.Sleep(time.Minute)
		proposal, _ := c.tables[0].Admit("job", 1, true)
		proposal.Finish(1)
		requireJob(api.JobState_JOB_STATE_RUNNING, 0)
		time.Sleep(idleTime)
		requireJob(api.JobState_JOB_STATE_IDLE, 0)
	})
}

func TestBurstOfJobsIsForgotten(t *testing.T) {
	table := NewTable(func() {})
	var proposals []*Proposal
	for index := range 20 * maxJobCount {
		proposal, _ := table.Admit(fmt.Sprint(index), 1, true)
		proposals = append(proposals, proposal)
	}
	table.SetSettings(&pb.JobSettings{Version: 1, Jobs: []*api.Job{{JobId: "0", State: api.JobState_JOB_STATE_CANCELLED}}})
	table.ListActivity(time.Now())
	require.Zero(t, table.GetEnforcedVersion(), "a job with an unanswered proposal stays")
	for _, proposal := range proposals {
		proposal.Finish(1)
	}
	require.Len(t, table.ListActivity(time.Now()), maxJobCount)
}
