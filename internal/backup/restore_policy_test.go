package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

func TestRerunWithAnotherRetentionFailsForAFinishedGroup(t *testing.T) {
	f := newFixture(t, startClient(t, client.Config{}))
	group := f.createGroup("g")
	f.appendRecords(group, 1, 10)
	_, err := group.SetRetention(t.Context(), &api.Retention{MaxAgeMs: 3_600_000})
	require.NoError(t, err)
	f.saveGroups("g")
	f.restoreGroups(RestoreOptions{NewName: "copy"})

	keepAll := RestoreOptions{NewName: "copy", Retention: &api.Retention{}}
	_, err = f.tryRestore(keepAll)
	require.ErrorContains(t, err, "'sidelog group set' changes the retention")
	_, err = f.openGroup("copy").SetRetention(t.Context(), keepAll.Retention)
	require.NoError(t, err)
	f.restoreGroups(keepAll)
	f.restoreGroups(RestoreOptions{NewName: "copy"})
}
