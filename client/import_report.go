package client

import (
	"context"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// firstReportDelay spares a short import all reports but its last.
	firstReportDelay = time.Second
	reportTimeout    = time.Second
)

// startReports tells the cluster that the import is running, until stop is called, and then how it has ended. `sidelog job list` shows that.
func (p *ImportPlan) startReports() (stop func()) {
	startTime, router := time.Now(), p.client.newAnyNodeRouter()
	report := func(ctx context.Context, state api.JobState) {
		ctx, cancel := context.WithTimeout(ctx, reportTimeout)
		defer cancel()
		request := &api.ReportImportRequest{
			JobId: p.options.JobID, RunId: p.runID, State: state, DurationMs: uint64(time.Since(startTime).Milliseconds()),
			RemainingFileCount: uint64(len(p.files)) - p.savedFileCount.Load(),
		}
		// The import does not depend on its reports. The next one goes to another node.
		if _, err := invoke(ctx, router.chooseNode(), controlConnection, api.NewClusterClient, api.ClusterClient.ReportImport, request); err != nil {
			router.nodeIndex++
		}
	}
	ctx, cancel := context.WithCancel(p.client.lifetime)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for delay := firstReportDelay; wakeup.Sleep(ctx, delay); delay = api.ImportReportInterval {
			report(ctx, api.JobState_JOB_STATE_RUNNING)
		}
	}()
	return func() {
		cancel()
		if <-stopped; p.savedFileCount.Load() == uint64(len(p.files)) {
			report(p.client.lifetime, api.JobState_JOB_STATE_FINISHED)
		} else {
			report(p.client.lifetime, api.JobState_JOB_STATE_FAILED)
		}
	}
}
