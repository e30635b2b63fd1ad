package sourceid

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCompareWithMounted(t *testing.T) {
	const savedID, otherID, rootID = 1, 3, 5
	makeDisk := func(id, device uint64) FileSystem {
		return FileSystem{ID: id, device: device, directoryDevice: device, isIndependent: true}
	}
	for name, test := range map[string]struct {
		current, mounted FileSystem
		expected         Relation
	}{
		"Rename":          {makeDisk(savedID, 10), makeDisk(savedID, 10), RelationSame},
		"OtherMountPoint": {makeDisk(savedID, 10), makeDisk(rootID, 11), RelationSame},
		"OverlayLayer":    {FileSystem{ID: savedID, device: 12, directoryDevice: 10}, FileSystem{ID: savedID, device: 10}, RelationSame},
		"TwoDisks":        {makeDisk(otherID, 10), makeDisk(savedID, 11), RelationOther},
		"ChangedID":       {makeDisk(otherID, 10), makeDisk(otherID, 10), RelationUnknown},
		"UnmountedDisk":   {makeDisk(otherID, 10), makeDisk(rootID, 11), RelationUnknown},
		"ClonedDisk":      {makeDisk(savedID, 10), makeDisk(savedID, 11), RelationUnknown},
		"NetworkMount":    {FileSystem{ID: otherID, device: 10}, makeDisk(savedID, 11), RelationUnknown},
		"ExportedDisk":    {makeDisk(otherID, 10), FileSystem{ID: savedID, device: 11}, RelationUnknown},
	} {
		require.Equal(t, test.expected, test.current.compareWithMounted(savedID, test.mounted), name)
	}
}
