package sidestore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// linkMissingFile removes the payload's only file, and links it as name.
func (f *fixture) linkMissingFile(t *testing.T, payload *Payload, name FileName) DurableFile {
	require.NoError(t, f.fs.Remove(f.getPath(f.listFiles()[0])))
	files, err := f.Link([]Link{{payload, name}})
	require.NoError(t, err)
	require.True(t, f.IsMissing(files[0]), "I1")
	return files[0]
}

func TestLinkReportsAMissingFileUntilItsRepair(t *testing.T) {
	for _, formerNames := range [][]FileName{nil, {makeName(1, 1)}} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			data, name := generateData(1, 10), makeName(2, 1)
			payload := f.stagePayload("upload", data)
			for _, formerName := range formerNames {
				f.linkPayload(payload, formerName)
			}
			file := f.linkMissingFile(t, payload, name)
			require.Equal(t, Reference{name, payload.PayloadInfo()}, <-f.damages)
			require.Len(t, f.ListDamaged(), len(formerNames)+1)

			repaired, err := f.stageCopy(payload.PayloadInfo(), data)
			require.NoError(t, err)
			require.False(t, f.IsMissing(file))
			names := append([]FileName{name}, formerNames...)
			for _, name := range names {
				requireFileData(t, f.fs, f.getPath(name.String()), data)
			}
			require.Empty(t, f.ListDamaged())
			repaired.Discard()
			payload.Unpin()
			f.Release(names)
			f.requireEmpty()
		})
	}
}

func TestReleaseOfAMissingFileFreesItsSpace(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		payload := f.stagePayload("upload", generateData(1, 10))
		file := f.linkMissingFile(t, payload, makeName(1, 1))
		payload.Unpin()
		f.Release([]FileName{file.Name()})
		require.Empty(t, f.ListDamaged())
		f.requireEmpty()
	})
}
