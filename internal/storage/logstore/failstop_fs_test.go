package logstore

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
)

func TestFailedWALRotationStopsTheStore(t *testing.T) {
	for operation, pathPattern := range map[faultfs.Operation]string{
		faultfs.OperationWrite: "*.log", faultfs.OperationSync: "*.log", faultfs.OperationCreate: "*.log", faultfs.OperationSyncDirectory: DirectoryName,
	} {
		t.Run(string(operation), func(t *testing.T) {
			n := startNodeWithImports(t)
			n.injectError(operation, pathPattern, 1)
			_, err := n.store.db.AsyncFlush()
			require.NoError(t, err)
			require.ErrorIs(t, n.store.getFailure(), syscall.EIO)
			n.requireCrashSafe()

			// A later WAL would make recovery take the failed one's torn tail for damage.
			names, err := n.fs.List(dataDirectory + "/" + DirectoryName)
			require.NoError(t, err)
			_, err = n.store.db.AsyncFlush()
			require.NoError(t, err)
			laterNames, err := n.fs.List(dataDirectory + "/" + DirectoryName)
			require.NoError(t, err)
			require.Equal(t, names, laterNames)
			require.ErrorIs(t, n.store.Commit(NewTombstone(9, 1)), syscall.EIO)

			n.runScript("close\nopen")
			n.requireConsistent()
			n.requireCrashSafe()
		})
	}
}
