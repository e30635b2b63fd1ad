package logstore

import (
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/slow"
)

// smallSegmentsDiskBytes gives segments of four pages.
const smallSegmentsDiskBytes = 64 * 16 << 10

// interleavedLogs fills three segments, each with entries of both groups.
const interleavedLogs = `
	open
	create g2
	create g3
	append g2 index=2 term=2 @a 3000
	append g3 index=2 term=2 100
	commit
	append g2 index=4 term=2 9000
	append g3 index=3 term=2 200 @b
	commit
	append g2 index=5 term=2 9000
	append g3 index=5 term=2 300
	commit`

// Each scenario must contain the expected operation on a segment with that extension.
var segmentScenarios = []struct {
	name, setup, script string
	expectedOperation   faultfs.Operation
	expectedExtension   string
}{
	{"new segments", interleavedLogs, `
		append g2 index=6 term=2 9000
		commit
		append g3 index=6 term=2 40000 @c
		commit`, faultfs.OperationCreate, ".log"},
	{"checkpoints of an overwrite and a snapshot", interleavedLogs, `
		checkpoint
		append g2 index=4 term=3 10 20 30
		snapshot g3 index=3 term=3
		append g3 index=4 term=3 50
		commit
		checkpoint
		append g2 index=5 term=4 9000
		commit
		close
		open
		checkpoint`, faultfs.OperationCreate, ".log"},
	{"rewrite and removal", interleavedLogs, `
		truncate g2 before=4
		commit
		compact
		truncate g3 before=2
		commit
		compact`, faultfs.OperationRemove, ".data"},
	{"reuse of a segment with transactions of the same size", interleavedLogs + `
		truncate g2 before=4
		truncate g3 before=4
		commit
		checkpoint`, `
		append g2 index=6 term=2 9000
		commit
		vote g3 term=3
		commit
		append g2 index=7 term=2 9000
		commit`, faultfs.OperationRename, ".log"},
	{"restart with a torn transaction before a new segment", interleavedLogs + `
		kill`, `
		open
		append g2 index=6 term=2 9000
		commit
		kill
		open`, faultfs.OperationCreate, ".log"},
	{"writes after format 1", interleavedLogs + "\nformat1", `
		append g2 index=6 term=2 10 @c
		append g3 index=4 term=3 20
		commit
		truncate g2 before=2
		commit
		checkpoint
		append g2 index=5 term=3 -
		truncate g3 before=3
		commit
		compact`, faultfs.OperationCreate, ".log"},
	{"start on format 1", interleavedLogs + "\nformat1\nkill", `
		open
		remove g3
		append g2 index=6 term=2 10
		commit`, faultfs.OperationCreate, ".log"},
}

func TestPowerLossAtEveryOperationOnSegments(t *testing.T) {
	slow.SkipIfShort(t)
	skipEnumerationInRaceBuild(t)
	t.Parallel()
	for _, scenario := range segmentScenarios {
		runOnEachLayout(t, scenario.name, func(t *testing.T, hasSideVolume bool) {
			n := newCrashTestNode(t, hasSideVolume)
			n.maxMainBytes, n.crashImageCount = smallSegmentsDiskBytes, *imagesPerCrashPoint
			// On a slow machine the maintenance's timer would recycle segments first, and none would be new.
			n.disableMaintenance = scenario.name == "new segments"
			n.runScript(scenario.setup)
			n.fs.StartTrace()
			n.enumerateCrashPoints("", scenario.script)
			for _, event := range n.fs.TakeTrace() {
				if event.Operation == scenario.expectedOperation && path.Ext(event.Path) == scenario.expectedExtension &&
					strings.HasPrefix(path.Base(event.Path), disk.SegmentPrefix) {
					return
				}
			}
			require.Fail(t, "the scenario lacks its operation")
		})
	}
}

func TestPowerLossAtEveryOperationOnEntriesOfFormat1(t *testing.T) {
	slow.SkipIfShort(t)
	skipEnumerationInRaceBuild(t)
	t.Parallel()
	for _, scenario := range crashScenarios {
		runOnEachLayout(t, scenario.name, func(t *testing.T, hasSideVolume bool) {
			n := newCrashTestNode(t, hasSideVolume)
			n.crashImageCount = *imagesPerCrashPoint
			n.enumerateCrashPoints(strings.ReplaceAll(scenario.setup, "commit", "commit\nformat1"), scenario.script)
		})
	}
}
