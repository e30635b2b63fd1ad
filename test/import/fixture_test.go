// Package importtest tests `sidelog import` and `sidelog import-status` on real processes.
package importtest

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
)

func TestMain(m *testing.M) { devtest.Main(m) }

// fixture is one group, and a directory of files in which its commands run. A file's content is
// written as one letter, which stands for sizeBytes repetitions of that letter.
type fixture struct {
	clitest.Shell
	group     string
	sizeBytes int
}

func newFixture(t *testing.T, sh clitest.Shell, sizeBytes int) fixture {
	directory, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	sh.T, sh.Directory = t, directory
	f := fixture{Shell: sh, group: strings.ReplaceAll(t.Name(), "/", "."), sizeBytes: sizeBytes}
	f.Run("group", "create", f.group)
	return f
}

// runTests runs each test in parallel, with inline and with sideloaded files.
func runTests(t *testing.T, sh clitest.Shell, tests map[string]func(fixture)) {
	for name, test := range tests {
		for storage, sizeBytes := range map[string]int{"inline": 10, "sideloaded": api.SideloadThresholdBytes} {
			t.Run(name+"/"+storage, func(t *testing.T) {
				devtest.RunInParallel(t)
				test(newFixture(t, sh, sizeBytes))
			})
		}
	}
}

// writeFiles takes "PATH=LETTER". The files are dated back, so that no import waits for them to settle.
func (f fixture) writeFiles(files ...string) {
	for _, file := range files {
		name, letter, _ := strings.Cut(file, "=")
		path := clitest.WriteFile(f.T, f.Directory, name, strings.Repeat(letter, f.sizeBytes))
		require.NoError(f.T, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
	}
}

func (f fixture) rename(from, to string) {
	require.NoError(f.T, os.Rename(filepath.Join(f.Directory, from), filepath.Join(f.Directory, to)))
}

func (f fixture) remove(name string) {
	require.NoError(f.T, os.RemoveAll(filepath.Join(f.Directory, name)))
}

// setLink atomically points the symbolic link name at target.
func (f fixture) setLink(name, target string) {
	require.NoError(f.T, os.Symlink(target, filepath.Join(f.Directory, "next")))
	f.rename("next", name)
}

func (f fixture) buildArgs(text string) []string {
	return append([]string{"import", f.group}, strings.Fields(text)...)
}

func (f fixture) readLetters() (letters string) {
	f.T.Helper()
	for _, record := range clitest.RunJSONLines[struct{ Data []byte }](f.Shell, "read", f.group) {
		letters += string(record.Data[:min(1, len(record.Data))])
	}
	return letters
}

func (f fixture) requireLog(expectedLetters string) {
	f.T.Helper()
	require.Equal(f.T, expectedLetters, f.readLetters())
}

func (f fixture) requireImport(args, expectedLetters string) {
	f.T.Helper()
	f.Run(f.buildArgs(args)...)
	f.requireLog(expectedLetters)
}

func (f fixture) requireRefusal(args, causePattern, expectedLetters string) {
	f.T.Helper()
	f.RequireFailure(causePattern, f.buildArgs(args)...)
	f.requireLog(expectedLetters)
}

// The indexes of the commands that a refusal prints.
const sameFilesAdvice, otherFilesAdvice = 0, 1

// followAdvice requires that args fail, and that the printed command at adviceIndex succeeds in a shell, twice. It returns that command.
func (f fixture) followAdvice(adviceIndex int, expectedLetters string, args ...string) string {
	f.T.Helper()
	_, stderr, err := f.TryRun(args...)
	require.EqualError(f.T, err, "exit status 1", stderr)
	commands := regexp.MustCompile(`(?m)^  (.*)$`).FindAllStringSubmatch(stderr, -1)
	require.Greater(f.T, len(commands), adviceIndex, stderr)
	bash := f.Shell
	bash.Binary = "bash"
	for range 2 {
		bash.Run("-c", commands[adviceIndex][1])
		f.requireLog(expectedLetters)
	}
	return commands[adviceIndex][1]
}

// fileOutput is a line of `import --json`.
type fileOutput struct {
	Offset                                   *int
	State, Group, Path, Code, Error, Outcome string
	Overrides                                []string
	SizeBytes                                *int `json:"size_bytes"`
	Blocked                                  bool
}

type jobOutput struct {
	Complete              bool
	SavedCount            int `json:"saved_count"`
	SavedBytes            int `json:"saved_bytes"`
	MissingCount          int `json:"missing_count"`
	ConflictCount         int `json:"conflict_count"`
	UnknownCount          int `json:"unknown_count"`
	SavedWithoutSizeCount int `json:"saved_without_size_count"`
	Error                 string
}

// writeManifest returns the flags of job j with a CSV manifest. Each row is "PATH[=LETTER] [ID]", where the letter gives the size and SHA-256.
func (f fixture) writeManifest(name string, rows ...string) []string {
	text := "group,path,size,sha256,id\n"
	for _, row := range rows {
		file, id, _ := strings.Cut(row, " ")
		path, letter, hasDigest := strings.Cut(file, "=")
		digest := ","
		if hasDigest {
			digest = fmt.Sprintf("%d,%x", f.sizeBytes*len(letter), sha256.Sum256([]byte(strings.Repeat(letter, f.sizeBytes))))
		}
		text += fmt.Sprintf("%s,%s,%s,%s\n", f.group, path, digest, id)
	}
	return []string{"--job-id=j", "--manifest", clitest.WriteFile(f.T, f.Directory, name, text)}
}

// buildManifestArgs returns the arguments of a command for a manifest of rows, followed by the flags in text.
func (f fixture) buildManifestArgs(text string, rows ...string) []string {
	return append(strings.Fields(text), f.writeManifest("manifest.csv", rows...)...)
}

func (f fixture) requireManifestImport(expectedLetters string, rows ...string) {
	f.T.Helper()
	f.Run(append([]string{"import"}, f.writeManifest("manifest.csv", rows...)...)...)
	f.requireLog(expectedLetters)
}

func (f fixture) requireManifestRefusal(causePattern, expectedLetters string, rows ...string) {
	f.T.Helper()
	f.RequireFailure(causePattern, append([]string{"import"}, f.writeManifest("manifest.csv", rows...)...)...)
	f.requireLog(expectedLetters)
}

// runFailingImport returns the printed files by their base name.
func (f fixture) runFailingImport(args ...string) map[string]fileOutput {
	f.T.Helper()
	stdout, stderr, err := f.TryRun(append([]string{"import", "--json"}, args...)...)
	require.EqualError(f.T, err, "exit status 1", stderr)
	files := map[string]fileOutput{}
	for line := range strings.Lines(stdout) {
		var file fileOutput
		require.NoError(f.T, json.Unmarshal([]byte(line), &file), line)
		require.NotContains(f.T, files, filepath.Base(file.Path))
		require.Equal(f.T, file.State != "saved" && file.State != "duplicate", file.Offset == nil, line)
		files[filepath.Base(file.Path)] = file
	}
	return files
}

func listCodes(files map[string]fileOutput) map[string]string {
	codes := map[string]string{}
	for name, file := range files {
		if codes[name] = file.State + " " + file.Code; file.Blocked {
			codes[name] = "blocked"
		}
	}
	return codes
}

// requireStates requires the offset of each saved file of a manifest, and the state of each other one.
func (f fixture) requireStates(expected, manifestName string, rows ...string) {
	f.T.Helper()
	var states []string
	for _, file := range clitest.RunJSONLines[fileOutput](f.Shell, append([]string{"import-status", "--list"}, f.writeManifest(manifestName, rows...)...)...) {
		if file.Offset != nil {
			file.State = fmt.Sprint(*file.Offset)
		}
		states = append(states, file.State)
	}
	require.Equal(f.T, expected, strings.TrimSpace(strings.Join(states, " ")))
}

// postRecord saves a file of letter with the import headers of an HTTP client.
func (f fixture) postRecord(letter string, header http.Header) {
	request, err := http.NewRequestWithContext(f.T.Context(), http.MethodPost, fmt.Sprintf("http://%s/v1/groups/%s/records", f.Addresses[0], f.group),
		strings.NewReader(strings.Repeat(letter, f.sizeBytes)))
	require.NoError(f.T, err)
	request.Header = header
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.T, err)
	require.NoError(f.T, response.Body.Close())
	require.Equal(f.T, http.StatusOK, response.StatusCode)
}
