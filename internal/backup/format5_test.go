package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

// format5Archive is a backup of the cluster in internal/node/testdata/format5.zip, with a pack. Never regenerate it.
const format5Archive = "testdata/format5.zip"

func TestFormat5(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startClient(t, client.Config{}))
	f.checkArchiveOfFixtureCluster(format5Archive)
	require.Equal(t, map[string]string{"backfill": "paused 3 1048576", "obsolete": "cancelled 1 0"}, f.describeJobs())
	require.Equal(t, api.Placement_PLACEMENT_MANUAL, f.getStatus(f.openGroup("files")).Placement)
}
