package sidestore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startLinkOfMissingFile removes the payload's only file, and links it as name. The channel gets the result.
func (f *fixture) startLinkOfMissingFile(t *testing.T, payload *Payload, name FileName) <-chan error {
	require.NoError(t, f.fs.Remove(f.getPath(f.listFiles()[0])))
	result := make(chan error, 1)
	go func() {
		_, err := f.Link([]Link{{payload, name}})
		result <- err
	}()
	advanceTime(missingFileTimeout - time.Second)
	require.Empty(t, result, "I1: Link returned without the file")
	return result
}

func TestLinkWaitsForTheRepairOfAMissingFile(t *testing.T) {
	for _, formerNames := range [][]FileName{nil, {makeName(1, 1)}} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			data, name := generateData(1, 10), makeName(2, 1)
			payload := f.stagePayload("upload", data)
			for _, formerName := range formerNames {
				f.linkPayload(payload, formerName)
			}
			result := f.startLinkOfMissingFile(t, payload, name)
			require.Equal(t, Reference{name, payload.Manifest()}, <-f.damages)
			require.Len(t, f.ListDamaged(), len(formerNames)+1)

			repaired, err := f.stageCopy(payload.Manifest(), data)
			require.NoError(t, err)
			require.NoError(t, <-result)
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

func TestLinkFailsIfAMissingFileIsNotRepaired(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		payload := f.stagePayload("upload", generateData(1, 10))
		require.ErrorContains(t, <-f.startLinkOfMissingFile(t, payload, makeName(1, 1)), "was not repaired")
		require.Empty(t, f.ListDamaged())
		payload.Unpin()
		f.requireEmpty()
	})
}
