package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/backup/backuppb"
)

func TestGenerationFileWithTheFormerNameOfADisplacedGroupIsReadButNeverWritten(t *testing.T) {
	generation := &backuppb.Generation{Number: 1}
	for index, name := range []string{"g", "g.a", "g", "h"} {
		generation.Groups = append(generation.Groups, &backuppb.GroupCopy{Status: &api.GroupStatus{Group: name, GroupId: uint64(index + 2)}})
	}
	body, err := generation.MarshalVT()
	require.NoError(t, err)
	content := append([]byte(generationFileFormatLine), body...)
	d := newMemoryDirectory(t, map[string][]byte{generationsDirectory + "/00000001.generation": append(content, api.ComputeDigest(content)...)})

	loaded, err := d.readGeneration(1)
	require.NoError(t, err)
	require.Equal(t, []string{"g", "g.a", "g.displaced-4", "h"}, listCopyNames(loaded))
	require.ErrorContains(t, d.writeGeneration(generation), "out of order")
}

// Release 9e0eb49 writes such a generation file. It equals one from before the displacement, so the reader cannot rename the copy.
func TestGenerationFileWithOnlyTheFormerNameOfADisplacedGroup(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startClient(t, client.Config{}))
	other, group := f.createGroup("other"), f.createGroup("g")
	f.appendRecords(group, 1, 10)
	records, displacedName := f.readRecords(group), getDisplacedName(f.getStatus(group))
	f.saveGroups("g")
	f.restoreGroups(RestoreOptions{Groups: []string{displacedName}, NewName: "copy"})
	f.requireSameRecords(records, f.openGroup("copy"))
	_, err := f.tryRestore(RestoreOptions{Groups: []string{displacedName + "0"}})
	require.ErrorContains(t, err, "it is not in generation 1")

	// The catalog lists the saved ID under another name. That is a loss unless the displaced name has a copy.
	former := &backuppb.GroupCopy{Generation: 1, Status: &api.GroupStatus{Group: "f", GroupId: other.ID()}}
	displaced := former.CloneVT()
	displaced.Status.Group = getDisplacedName(former.Status)
	run := &saveRun{
		directory: f.Directory, client: f.client, options: SaveOptions{Timeout: testTimeout}, missingNames: []string{"f"},
		copies: map[string]*backuppb.GroupCopy{"f": former, displaced.Status.Group: displaced}, unconfirmedNames: map[string]bool{},
	}
	require.Empty(t, run.dropDeletedGroups(t.Context()))
	require.NotContains(t, run.copies, "f")
	require.True(t, run.unconfirmedNames["f"])
}
