package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/replica"
)

func TestSkipAfterATimeMarkInOneTurnNamesItsOwnIndex(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		request := &api.CommandRequest{Command: &api.CommandRequest_Skip{Skip: &api.Skip{ToOffset: 50}}}
		s.g.markTime(s.node1)
		view := waitForSuccess(s, func(done func(*replica.View, *api.Error)) {
			s.g.execute(s.node1, &replica.Command{Request: request}, done)
		})
		require.EqualValues(t, 50, view.FirstOffset)
		require.Equal(t, 1, s.counts["time mark"])
	})
}
