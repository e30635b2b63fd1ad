package cli

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/client"
)

func TestStatusOfObjectIsUnknownWithoutResponse(t *testing.T) {
	const noResponse = 0
	var statusCode atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if statusCode.Load() == noResponse {
			panic(http.ErrAbortHandler)
		}
		writer.Header().Set("Content-Length", "1")
		writer.WriteHeader(int(statusCode.Load()))
	}))
	defer server.Close()
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL_S3": server.URL, "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull, "AWS_PROFILE": "", "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS": "false",
	} {
		t.Setenv(name, value)
	}
	ctx, watchdog := startWatchdog(t.Context(), time.Hour)
	defer watchdog.stop()
	c := &importStatusCommand{session: &session{watchdog: watchdog}, inspectionSlots: make(chan struct{}, 1)}
	inspectState := func(g *jobGroup, nextStatusCode int64) string {
		statusCode.Store(nextStatusCode)
		g.files, g.results = []*importFile{{importEntry: importEntry{path: "s3://night/p"}}}, make([]client.ImportResult, 1)
		g.results[0].Duplicate = true
		c.inspectObjects(ctx, g, true)
		return getPlannedState(g.results[0])
	}
	t.Run("FirstRequest", func(t *testing.T) {
		require.Equal(t, "unknown", inspectState(&jobGroup{}, noResponse))
		require.Equal(t, "saved", inspectState(&jobGroup{}, http.StatusForbidden))
	})
	t.Run("Refresh", func(t *testing.T) {
		g := &jobGroup{}
		require.Equal(t, "saved", inspectState(g, http.StatusOK))
		require.Equal(t, "unknown", inspectState(g, noResponse))
		require.Equal(t, "saved", inspectState(g, http.StatusOK))
	})
}

func TestStatusWaitFailsWithoutFinalScan(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	c := &importStatusCommand{fileLister: fileLister{report: io.Discard}, entries: []importEntry{{path: t.TempDir()}}, groups: []*jobGroup{{}, {}}}
	_, err := c.waitForJob(ctx, &jobStatus{IsComplete: new(true)}, 1)
	require.ErrorIs(t, err, context.Canceled)
}
