package importtest

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// modelFile is a file whose history the test knows. savedLetter is empty until it has a record, whose offset is offset.
type modelFile struct {
	path, letter, savedLetter string
	offset                    int
}

// jobModel changes the files of one job at random, and answers each refusal truthfully. It stays within the documented
// limits: no path is used twice, and no file changes its name.
type jobModel struct {
	fixture
	random    *rand.Rand
	files     []*modelFile
	pathCount int
	// expectedLetters is the log.
	expectedLetters string
}

func TestRandomJobSavesEachVersionOnce(t *testing.T) {
	devtest.RunInParallel(t)
	sh, _ := clitest.StartCluster(t, devcluster.Config{})
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			devtest.RunInParallel(t)
			m := &jobModel{fixture: newFixture(t, sh, []int{10, 256 << 10}[seed%2]), random: rand.New(rand.NewPCG(seed, 0))}
			for range 15 {
				for range 3 {
					m.changeFiles()
				}
				m.importSomeFiles()
			}
		})
	}
}

func (m *jobModel) drawLetter() string { return string(rune('A' + m.random.IntN(4))) }

func (m *jobModel) makePath(name string) string {
	m.pathCount++
	require.NoError(m.T, os.Mkdir(filepath.Join(m.Directory, fmt.Sprint(m.pathCount)), 0o700))
	return fmt.Sprint(m.pathCount, "/", name)
}

func (m *jobModel) changeFiles() {
	if len(m.files) < 2 || m.random.IntN(3) == 0 {
		m.files = append(m.files, &modelFile{path: m.makePath(strings.ToLower(m.drawLetter())), letter: m.drawLetter()})
	}
	file := m.files[m.random.IntN(len(m.files))]
	if m.random.IntN(2) == 0 {
		file.letter = m.drawLetter()
	} else {
		file.path = m.makePath(filepath.Base(file.path))
	}
}

// importSomeFiles lists a random part of the files. One is absent at first, so the import ends with its remaining manifest.
func (m *jobModel) importSomeFiles() {
	listed := slices.Clone(m.files)
	m.random.Shuffle(len(listed), func(a, b int) { listed[a], listed[b] = listed[b], listed[a] })
	listed = listed[:1+m.random.IntN(len(listed))]
	args := []string{m.group, "--job-id=j", "--keep-going", "--remaining=left.csv"}
	for _, file := range listed {
		m.writeFiles(file.path + "=" + file.letter)
		args = append(args, file.path)
	}
	late := listed[m.random.IntN(len(listed))]
	m.remove(late.path)
	_, _, err := m.TryRun(append([]string{"import"}, args...)...)
	require.Error(m.T, err)
	m.writeFiles(late.path + "=" + late.letter)

	// An attempt can fail, because an equal name or bytes may show only once another file is resolved.
	args = []string{"import", "--manifest=left.csv", "--remaining=left.csv"}
	for attemptCount := 1; ; attemptCount++ {
		_, stderr, err := m.TryRun(args...)
		if err == nil {
			break
		}
		require.Less(m.T, attemptCount, len(listed)+2, stderr)
		args = args[:3]
		for _, file := range listed {
			if strings.Contains(stderr, "/"+file.path+"\tfile ") {
				args = append(args, file.listOverrides()...)
			}
		}
	}
	m.requireSavedOnce(listed)
}

// requireSavedOnce requires that the log has gained one record for each of listed that was new or changed.
func (m *jobModel) requireSavedOnce(listed []*modelFile) {
	for _, file := range listed {
		if file.letter != file.savedLetter {
			file.savedLetter, file.offset = file.letter, len(m.expectedLetters)
			m.expectedLetters += file.letter
		}
	}
	m.requireLog(m.expectedLetters)
}

func (f *modelFile) listOverrides() []string {
	switch f.savedLetter {
	case "":
		return []string{"--assume-new=" + f.path}
	case f.letter:
		return []string{"--assume-saved=" + f.path}
	}
	return []string{fmt.Sprint("--correct=", f.path, "@", f.offset), "--assume-new=" + f.path}
}
