package mutation

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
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
	tests []test
}

func listMutants(t *testing.T) (mutants []mutant) {
	byName := map[string]mutation{}
	for _, m := range slices.Concat(mutations, segmentMutations, raftMutations, damageMutations, backupMutations) {
		byName[m.name] = m
		mutants = append(mutants, mutant{m.name, []mutation{m}, m.tests})
	}
	for _, combination := range combinations {
		combined := mutant{name: combination.name, tests: combination.tests}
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

// getFunctionName removes the flags that may follow the name.
func (target test) getFunctionName() string { return strings.Fields(target.name)[0] }

func (target test) run(t *testing.T, flags ...string) (output string, err error) {
	arguments := slices.Concat([]string{"test", "../../" + target.packageName, "-v", "-vet=off", "-failfast", "-run", "^" + target.getFunctionName() + "$"},
		flags, strings.Fields(target.name)[1:])
	combined, err := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput()
	return string(combined), err
}

func (target test) isDeclared(t *testing.T) bool {
	paths, err := filepath.Glob(filepath.Join("../..", target.packageName, "*_test.go"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if strings.Contains(string(content), "func "+target.getFunctionName()+"(") {
			return true
		}
	}
	return false
}

func TestMutationsMatchTheSource(t *testing.T) {
	for _, m := range listMutants(t) {
		m.mutateSources(t)
		for _, target := range m.tests {
			require.True(t, target.isDeclared(t), "mutation %s: package %s has no %s", m.name, target.packageName, target.name)
		}
	}
}

func TestMutantsAreCaught(t *testing.T) {
	if !*runsMutants {
		t.Skip("requires the flag -mutate")
	}
	// A test that fails anyway would catch every mutant.
	hasPassed := map[test]bool{}
	for _, m := range listMutants(t) {
		t.Run(m.name, func(t *testing.T) {
			overlayPath := m.writeOverlay(t)
			for _, target := range m.tests {
				if !hasPassed[target] {
					output, err := target.run(t)
					require.NoError(t, err, "%s fails without a mutation:\n%s", target.name, output)
					hasPassed[target] = true
				}
				output, _ := target.run(t, "-overlay", overlayPath)
				require.NotContains(t, output, "[build failed]", "the mutant does not compile")
				require.True(t, strings.Contains(output, "--- FAIL: "+target.getFunctionName()), "%s did not catch the mutant:\n%.2000s", target.name, output)
				t.Logf("caught by %s.%s: %.160s", target.packageName, target.name, strings.Join(strings.Fields(failurePattern.FindString(output)), " "))
			}
		})
	}
}
