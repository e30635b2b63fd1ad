package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/replica"
)

func TestCheckProgressFailsWhileAWorkerHangs(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, n, resume := c.createGroup(), c.nodes[1], make(chan struct{})
		time.Sleep(2 * progressTimeout)
		require.NoError(t, n.CheckProgress())
		n.workers.getWorker(g.id).post(task{run: func(*replica.Set) { <-resume }})
		time.Sleep(progressTimeout / 2)
		earlyError := n.CheckProgress()
		time.Sleep(progressTimeout)
		lateError := n.CheckProgress()
		close(resume)
		require.NoError(t, earlyError)
		requireCode(t, api.Code_CODE_UNAVAILABLE, lateError)
		time.Sleep(time.Second)
		require.NoError(t, n.CheckProgress())
	})
}
