package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/backup/backuppb"
)

func TestManifestWithTheFormerNameOfADisplacedGroupIsReadButNeverWritten(t *testing.T) {
	generation := &backuppb.Generation{Number: 1}
	for index, name := range []string{"g", "g.a", "g", "h"} {
		generation.Groups = append(generation.Groups, &backuppb.GroupCopy{Status: &api.GroupStatus{Group: name, GroupId: uint64(index + 2)}})
	}
	body, err := generation.MarshalVT()
	require.NoError(t, err)
	content := append([]byte(manifestFormatLine), body...)
	d := newMemoryDirectory(t, map[string][]byte{generationsDirectory + "/00000001.generation": append(content, api.ComputeDigest(content)...)})

	loaded, err := d.readGeneration(1)
	require.NoError(t, err)
	require.Equal(t, []string{"g", "g.a", "g.displaced-4", "h"}, listCopyNames(loaded))
	require.ErrorContains(t, d.writeGeneration(generation), "out of order")
}
