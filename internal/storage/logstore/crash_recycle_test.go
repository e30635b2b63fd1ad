package logstore

import (
	"path"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/slow"
)

// In these scenarios the side store overwrites or shortens dropped files.
var recyclingScenarios = []struct {
	name, setup, script         string
	reuseCount, truncationCount int
}{
	{"shorter and longer payloads of another group", logWithImports, `
		upload g2
		truncate g2 before=5
		commit
		append g3 index=4 term=2 @d:4500 @e:20000
		commit
		close`, 2, 1},
	{"the name of an overwritten recycled file returns", logWithImports, `
		upload g2
		append g2 index=5 term=3 -
		commit
		append g2 index=5 term=2 @d:6000
		commit
		append g2 index=5 term=3 -
		commit
		append g2 index=5 term=2 @b @c
		commit
		close`, 2, 1},
	{"a recycled file shares its inode with a referenced file", logWithImports, `
		upload g2
		append g2 index=7 term=2 @a
		clone g3 @b:6000 from=2
		append g2 index=8 term=2 @b:6000
		append g3 index=4 term=2 @b:6000
		commit
		unpin
		remove g2
		commit
		append g3 index=5 term=2 @d @e @f @h
		commit
		close`, 3, 0},
	{"kill between the overwrite and the link", logWithImports + `
		upload g2
		truncate g2 before=1
		commit
		pin g3 @d:6000
		kill`, `
		open
		append g3 index=4 term=2 @d:6000
		commit`, 1, 0},
	{"a large file is freed in steps", `
		open
		create g2
		append g2 index=2 term=2 @a:4200000
		commit`, `
		truncate g2 before=1
		commit`, 0, 1},
}

func TestPowerLossAtEveryOperationOnRecycledFiles(t *testing.T) {
	slow.SkipIfShort(t)
	skipEnumerationInRaceBuild(t)
	t.Parallel()
	for _, scenario := range recyclingScenarios {
		runOnEachLayout(t, scenario.name, func(t *testing.T, hasSideVolume bool) {
			synctest.Test(t, func(t *testing.T) {
				n := newCrashTestNode(t, hasSideVolume)
				n.maxSideBytes = 0
				n.fs.StartTrace()
				n.enumerateCrashPoints(scenario.setup, scenario.script)
				var reuseCount, truncationCount int
				for _, event := range n.fs.TakeTrace() {
					if event.Operation == faultfs.OperationRename && path.Ext(event.NewPath) == ".staged" {
						reuseCount++
					} else if event.Operation == faultfs.OperationTruncate {
						truncationCount++
					}
				}
				require.Equal(t, scenario.reuseCount, reuseCount, "reused files")
				require.Equal(t, scenario.truncationCount, truncationCount, "shortened files")
			})
		})
	}
}

func TestPowerLossAtEveryOperationOnCachedFiles(t *testing.T) {
	skipEnumerationInRaceBuild(t)
	t.Parallel()
	runOnEachLayout(t, "append", func(t *testing.T, hasSideVolume bool) {
		synctest.Test(t, func(t *testing.T) {
			n := newCrashTestNode(t, hasSideVolume)
			n.maxSideBytes, n.maxCachedBytes = 0, 10_000
			n.fs.StartTrace()
			// Of the two recycled files, d shortens one, and e, which is not cached, extends the other. f is a new file.
			n.enumerateCrashPoints(logWithImports, `
			upload g2
			truncate g2 before=5
			commit
			append g3 index=4 term=2 @d:4500 @e:20000 @f:9000
			commit
			close`)
			require.Len(t, slices.DeleteFunc(n.fs.TakeTrace(), func(event faultfs.Event) bool {
				return event.Operation != faultfs.OperationRename || path.Ext(event.NewPath) != ".staged"
			}), 2, "reused files")
		})
	})
}
