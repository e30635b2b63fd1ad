package disk

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeSpaceFollowsTheVolumeThatFillsFirst(t *testing.T) {
	const gibibyte = 1 << 30
	for name, test := range map[string]struct{ mainFreeBytes, sideFreeBytes, inlineBytes, sideBytes, headroomBytes int64 }{
		"empty":                       {41 * gibibyte, 1001 * gibibyte, 0, 0, 1000 * gibibyte},
		"one file system":             {41 * gibibyte, 41 * gibibyte, gibibyte, gibibyte, 40 * gibibyte},
		"side files":                  {41 * gibibyte, 1001 * gibibyte, 0, 100 * gibibyte, 1000 * gibibyte},
		"side files on a small disk":  {41 * gibibyte, 2 * gibibyte, 0, gibibyte, gibibyte},
		"inline records":              {41 * gibibyte, 1001 * gibibyte, 4 * gibibyte, 0, 40 * gibibyte},
		"equal parts":                 {41 * gibibyte, 1001 * gibibyte, 4 * gibibyte, 4 * gibibyte, 80 * gibibyte},
		"full data volume":            {gibibyte, 1001 * gibibyte, 0, 100 * gibibyte, 0},
		"full side volume, no record": {41 * gibibyte, gibibyte, 0, 0, 0},
	} {
		main, side := &Account{diskTotalBytes: 64 * gibibyte, diskFreeBytes: test.mainFreeBytes}, &Account{diskTotalBytes: 2048 * gibibyte, diskFreeBytes: test.sideFreeBytes}
		main.quota = &quota{maxDiskBytes: unlimitedBytes, accounts: []*Account{main, side}, mainStoreBytes: test.inlineBytes, sideBytes: test.sideBytes}
		side.quota = main.quota
		space := (&Volume{space: main}).GetNodeSpace()
		require.InDelta(t, test.headroomBytes, space.AvailableBytes-space.ImportReserveBytes, float64(test.headroomBytes)/32, name)
	}
}
