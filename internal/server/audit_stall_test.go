package server

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/knownbug"
	"github.com/milvale/sidelog/internal/testing/slow"
)

// API-3. The request goes to the leader, as those of the Go client do. A refusal would let that client use another node.
func TestTruncationIsAnsweredBesideAStalledLog(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	const answerTimeout = requestTimeout + 2*time.Second
	log := stalledLog{make(chan struct{}), make(chan struct{})}
	c := startCluster(t, Config{Logger: slog.New(unlockedHandler{slog.DiscardHandler, log})})
	leader, _ := c.createGroup(c.addresses[0], "g")
	client, isAnswered := api.NewLogClient(c.dial(leader)), make(chan struct{})
	go func() {
		defer close(isAnswered)
		_, _ = client.Execute(t.Context(), &api.CommandRequest{Group: "g", Command: &api.CommandRequest_Truncate{Truncate: &api.Truncate{}}}) // Any answer suffices.
	}()
	select {
	case <-log.stalled:
	case <-isAnswered:
		require.Fail(t, "the truncation has no audit line")
	}
	var violation error
	select {
	case <-isAnswered:
	case <-time.After(answerTimeout):
		violation = fmt.Errorf("the truncation has no answer after %v", answerTimeout)
	}
	close(log.resumed)
	<-isAnswered
	knownbug.ExpectFailure(t, "A stalled reader of a node's log blocks truncations of the groups that it leads", violation)
}
