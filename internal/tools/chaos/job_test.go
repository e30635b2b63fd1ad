package chaos

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

func TestJobStaysStoppedWhileANodeFails(t *testing.T) {
	t.Parallel()
	config := newTestConfig(t)
	config.Faults, config.NodeCount, config.Duration = []string{"job-stop"}, 3, time.Second
	errorCounts := requireCleanRun(t, config).ErrorCounts
	require.Positive(t, errorCounts[api.Code_CODE_JOB_PAUSED.Label()]+errorCounts[api.Code_CODE_JOB_CANCELLED.Label()])
}
