package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/sourceid"
)

// A rename on overlayfs can change the fingerprint and keep the entry fingerprint.
func TestStatusOfCopiedUpFileIsUnknown(t *testing.T) {
	path := filepath.Join(t.TempDir(), "q")
	require.NoError(t, os.WriteFile(path, []byte("A"), 0o600))
	id, err := sourceid.IdentifyFile(path)
	require.NoError(t, err)
	saved := &api.ImportFile{Name: []byte("p"), Source: []byte(filepath.Dir(path) + "/p"), Fingerprint: id.Fingerprint + 2, EntryFingerprint: id.EntryFingerprint}
	_, results := matchFiles([]*importFile{{importEntry: importEntry{path: path}}}, []*pb.KeyRecord{{ImportFile: saved}}, nil, nil, nil)
	require.Equal(t, "unknown", getPlannedState(results[0]))
}
