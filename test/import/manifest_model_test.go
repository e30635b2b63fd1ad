package importtest

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// This test adds to jobModel: renames, imports without a job ID, sha256 and id columns, a concurrent importer, dry runs and reruns.
func TestRandomManifestsSaveEachVersionOnce(t *testing.T) {
	devtest.RunInParallel(t)
	sh, _ := clitest.StartCluster(t, devcluster.Config{})
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			devtest.RunInParallel(t)
			m := &jobModel{fixture: newFixture(t, sh, []int{10, 256 << 10}[seed%2]), random: rand.New(rand.NewPCG(seed, 1))}
			for range 10 {
				for range 3 {
					m.changeFiles()
				}
				m.files[m.random.IntN(len(m.files))].path = m.makePath(strings.ToLower(m.drawLetter()))
				m.importManifest(seed%4 < 2, seed >= 8)
			}
		})
	}
}

// writeRandomManifest lists a random part of the files. With hasIDs, every second file has an ID.
func (m *jobModel) writeRandomManifest(hasJob, hasIDs bool) (listed []*modelFile, flags []string) {
	var rows []string
	hasSHA256 := m.random.IntN(3) > 0
	for _, index := range m.random.Perm(len(m.files))[:1+m.random.IntN(len(m.files))] {
		file, row := m.files[index], m.files[index].path
		if m.writeFiles(file.path + "=" + file.letter); hasSHA256 {
			row += "=" + file.letter
		}
		if hasIDs && index%2 == 0 {
			row += fmt.Sprint(" id", index)
		}
		listed, rows = append(listed, file), append(rows, row)
	}
	if flags = m.writeManifest("manifest.csv", rows...); !hasJob {
		flags = flags[1:]
	}
	return listed, flags
}

func (m *jobModel) importManifest(hasJob, hasIDs bool) {
	listed, flags := m.writeRandomManifest(hasJob, hasIDs)
	args := append([]string{"import"}, flags...)
	stdout, _, _ := m.TryRun(append(args, "--dry-run")...)
	for _, file := range listed {
		if file.letter != file.savedLetter {
			require.NotContains(m.T, stdout, "\tsaved\t"+filepath.Join(m.Directory, file.path))
		}
	}
	for attemptCount := 1; ; attemptCount++ {
		other := m.StartProcess(m.NewCommand(args...))
		_, stderr, err := m.TryRun(args...)
		_ = clitest.WaitForExit(m.T, other) // It may be refused too. The log shows what it has saved.
		if err == nil {
			break
		}
		require.Less(m.T, attemptCount, len(listed)+2, stderr)
		for _, file := range listed {
			if overrides := file.listOverrides(); strings.Contains(stderr, "/"+file.path+"\tfile ") && !slices.Contains(args, overrides[0]) {
				args = append(args, overrides...)
			}
		}
	}
	m.Run(args...)
	m.requireSavedOnce(listed)
}
