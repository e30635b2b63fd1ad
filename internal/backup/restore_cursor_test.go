package backup

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

func TestCursorOfALostSnapshotIsRestoredBesideTheMaximumOfOthers(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startClient(t, client.Config{}))
	group := f.createGroup("g")
	setCursor := func(name string) error {
		_, err := group.SetCursor(t.Context(), name, 0)
		return err
	}
	for index := range api.MaxCursors {
		require.NoError(t, setCursor(fmt.Sprint("reader-", index)))
	}
	require.NoError(t, setCursor(api.LostSnapshotCursor))
	require.Equal(t, api.Code_CODE_TOO_LARGE, api.GetCode(setCursor("surplus")))
	f.saveGroups("g")
	f.restoreGroups(RestoreOptions{Groups: []string{"g"}, NewName: "copy"})
	require.Len(t, f.getStatus(f.openGroup("copy")).Cursors, api.MaxCursors+1)
}
