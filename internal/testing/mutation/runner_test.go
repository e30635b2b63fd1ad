package mutation

import (
	"context"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

var runsMutants = flag.Bool("mutate", false, "build every mutant and run its tests")

// failurePattern finds the line that best explains a failure.
var failurePattern = regexp.MustCompile(`violated ".*|panic at .*|Error:\s+.*(\n\s+\t.*)?`)

// mutant is the source without the safeguards of one or more mutations.
type mutant struct {
	name  string
	parts []mutation
	test  test
}

func listMutants(t *testing.T) (mutants []mutant) {
	byName := map[string]mutation{}
	for _, m := range slices.Concat(mutations, segmentMutations, raftMutations, raftGroupMutations, damageMutations, backupMutations, importMutations, cleanStopMutations) {
		byName[m.name] = m
		mutants = append(mutants, mutant{m.name, []mutation{m}, m.test})
	}
	for _, combination := range combinations {
		combined := mutant{name: combination.name, test: combination.test}
		for _, name := range combination.parts {
			require.Contains(t, byName, name)
			combined.parts = append(combined.parts, byName[name])
		}
		mutants = append(mutants, combined)
	}
	return mutants
}

// mutateSources returns the changed files by their absolute paths.
func (m mutant) mutateSources(t *testing.T) map[string]string {
	sources := map[string]string{}
	for _, part := range m.parts {
		path, err := filepath.Abs(filepath.Join("../..", part.path))
		require.NoError(t, err)
		if sources[path] == "" {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			sources[path] = string(content)
		}
		for _, e := range part.edits {
			require.Equal(t, 1, strings.Count(sources[path], e.original), "mutation %s: occurrences of %q in %s", part.name, e.original, part.path)
			sources[path] = strings.Replace(sources[path], e.original, e.replacement, 1)
		}
	}
	return sources
}

// writeOverlay returns the path of a file for the -overlay flag.
func (m mutant) writeOverlay(t *testing.T) string {
	replacements := map[string]string{}
	for path, source := range m.mutateSources(t) {
		replacements[path] = filepath.Join(t.TempDir(), "mutant.go")
		require.NoError(t, os.WriteFile(replacements[path], []byte(source), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath := filepath.Join(t.TempDir(), "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}

func (target test) run(ctx context.Context, flags ...string) (output string, err error) {
	arguments := append([]string{"test", "../../" + target.packageName, "-v", "-vet=off", "-failfast", "-run", "^" + target.name + "$"}, flags...)
	command := exec.CommandContext(ctx, "go", arguments...)
	// The mutants run in parallel, so each gets few threads.
	command.Env = append(os.Environ(), "GOMAXPROCS=4")
	combined, err := command.CombinedOutput()
	return string(combined), err
}

func (target test) isDeclared(t *testing.T) bool {
	paths, err := filepath.Glob(filepath.Join("../..", target.packageName, "*_test.go"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if strings.Contains(string(content), "func "+target.name+"(") {
			return true
		}
	}
	return false
}

// TestMutants builds and runs the mutants only with the flag -mutate.
func TestMutants(t *testing.T) {
	// A test that fails anyway would catch every mutant.
	runUnmutated := map[test]func() (string, error){}
	mutants := listMutants(t)
	for _, m := range mutants {
		runUnmutated[m.test] = sync.OnceValues(func() (string, error) { return m.test.run(t.Context()) })
	}
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			overlayPath := m.writeOverlay(t)
			require.True(t, m.test.isDeclared(t), "package %s has no %s", m.test.packageName, m.test.name)
			if !*runsMutants {
				return
			}
			output, _ := m.test.run(t.Context(), "-overlay", overlayPath)
			require.NotContains(t, output, "[build failed]", "the mutant does not compile")
			require.True(t, strings.Contains(output, "--- FAIL: "+m.test.name), "%s did not catch the mutant:\n%.2000s", m.test.name, output)
			t.Logf("caught by %s.%s: %.160s", m.test.packageName, m.test.name, strings.Join(strings.Fields(failurePattern.FindString(output)), " "))
			output, err := runUnmutated[m.test]()
			require.NoError(t, err, "%s fails without a mutation:\n%s", m.test.name, output)
		})
	}
}
