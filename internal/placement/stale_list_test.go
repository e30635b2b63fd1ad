package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

func TestMergedPageSkipsNoName(t *testing.T) {
	merged := mergePages([]*api.Routes{
		nil,
		{Routes: []*api.Route{{Group: "a", GroupId: 2}, {Group: "d", GroupId: 5}}},
		{Routes: []*api.Route{{Group: "a", GroupId: 7}, {Group: "b", GroupId: 3}}, NextPage: "b"},
	})
	expected := &api.Routes{Routes: []*api.Route{{Group: "a", GroupId: 7}, {Group: "b", GroupId: 3}}, NextPage: "b"}
	require.Equal(t, expected.String(), merged.String())
}
