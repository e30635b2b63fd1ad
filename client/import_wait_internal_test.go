package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

func TestOutageNamesNoElectionThatItHasNotSeen(t *testing.T) {
	group := &Group{name: "g"}
	group.route.Store(&route{replicas: []*node{{}, {}, {}}})
	state := outage{cause: api.Refusedf(api.Code_CODE_TIMEOUT, "upload received no data for 30s")}
	require.Equal(t, `a request to group "g" timed out: upload received no data for 30s`, state.describe(group).Message)
	state.cause = &api.Error{Code: api.Code_CODE_NOT_LEADER, LeaderAddress: "leader:1"}
	require.NotContains(t, state.describe(group).Message, "majority")
}
