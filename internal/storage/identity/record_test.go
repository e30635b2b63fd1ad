package identity

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
)

// createRecordFile returns a closed directory, and the content of its record file.
func createRecordFile(t *testing.T) (*Directory, []byte) {
	d, err := Open(vfs.NewMem(), "/data", Options{})
	require.NoError(t, err)
	require.NoError(t, d.UpdateRecord(func(r *Record) {
		*r = Record{FormatVersion: pb.ClusterVersion4, ClusterVersion: pb.ClusterVersion4, StoreID: 1234, ClusterID: 56, HasMainStore: true, MayBeOutdated: true, ConfirmedBy: []uint64{7}}
	}))
	data, err := d.ReadFile(RecordFileName)
	require.NoError(t, err)
	require.NoError(t, d.Close())
	return d, data
}

func reopenWithRecord(t *testing.T, d *Directory, data []byte) (*Record, error) {
	require.NoError(t, d.replaceFile(RecordFileName, slices.Clone(data)))
	reopened, err := Open(vfs.Root(d.fs), d.path, Options{})
	if err != nil {
		return nil, err
	}
	return reopened.GetRecord(), reopened.Close()
}

func TestFlippedBitInTheRecordIsCorrected(t *testing.T) {
	t.Parallel()
	d, data := createRecordFile(t)
	for offset := range data {
		altered := slices.Clone(data)
		altered[offset] ^= 1 << (offset % 8)
		record, err := reopenWithRecord(t, d, altered)
		require.NoError(t, err, "%s", altered)
		record.Revision = d.GetRecord().Revision
		require.Equal(t, d.GetRecord(), record, "%s", altered)
	}
	_, err := reopenWithRecord(t, d, bytes.Replace(data, []byte(`"1234"`), []byte(`"1235"`), 1))
	require.NoError(t, err)
	rewritten, err := d.ReadFile(RecordFileName)
	require.NoError(t, err)
	require.Contains(t, string(rewritten), `"1234"`)
}

func TestAlteredRecordIsRefusedExceptForTheDocumentedEdits(t *testing.T) {
	t.Parallel()
	d, data := createRecordFile(t)
	reopenEdited := func(oldText, newText string) (*Record, error) {
		return reopenWithRecord(t, d, bytes.Replace(data, []byte(oldText), []byte(newText), 1))
	}
	for oldText, newText := range map[string]string{`"1234"`: `"4321"`, `"56"`: `"65"`, "is_copy": "is_abcd"} {
		_, err := reopenEdited(oldText, newText)
		require.ErrorContains(t, err, "store.json is damaged", newText)
	}
	record, err := reopenEdited(`"is_copy": true,`, "\r\n")
	require.NoError(t, err)
	require.False(t, record.MayBeOutdated)
	record, err = reopenEdited("{", `{"is_lost": true,`)
	require.NoError(t, err)
	require.Equal(t, []uint64{1234}, record.FormerStoreIDs)
}

// A change of Record's fields or their order would change this checksum.
func TestRecordOfTheThirdReleaseWithConfirmedByIsMigrated(t *testing.T) {
	d, _ := createRecordFile(t)
	record, err := reopenWithRecord(t, d, []byte(`{"format_version": 3, "store_id": "1234", "cluster_id": "56", "revision": 1,
		"has_main_store": true, "origin": "", "is_copy": true, "confirmed_by": [7], "checksum": "3395e6388a4df55a"}`))
	require.NoError(t, err)
	require.Equal(t, &Record{
		FormatVersion: pb.MinClusterVersion, ClusterVersion: pb.MinClusterVersion, StoreID: 1234, ClusterID: 56, Revision: 2,
		HasMainStore: true, MayBeOutdated: true, MountID: "memory",
	}, record)
}
