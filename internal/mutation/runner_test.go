package mutation

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var runsMutants = flag.Bool("mutate", false, "build every mutant and run its tests")

// failurePattern finds the line that best explains a failure.
var failurePattern = regexp.MustCompile(`violated ".*|panic at .*|Error:\s+.*(\n\s+\t.*)?`)

func (m mutation) getSourcePath(t *testing.T) string {
	path, err := filepath.Abs(filepath.Join("..", m.path))
	require.NoError(t, err)
	return path
}

func (m mutation) mutateSource(t *testing.T) string {
	content, err := os.ReadFile(m.getSourcePath(t))
	require.NoError(t, err)
	source := string(content)
	for _, e := range m.edits {
		require.Equal(t, 1, strings.Count(source, e.original), "mutation %s: occurrences of %q in %s", m.name, e.original, m.path)
		source = strings.Replace(source, e.original, e.replacement, 1)
	}
	return source
}

// writeOverlay returns the path of a file for the -overlay flag.
func (m mutation) writeOverlay(t *testing.T) string {
	directory := t.TempDir()
	mutantPath, overlayPath := filepath.Join(directory, "mutant.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{m.getSourcePath(t): mutantPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(mutantPath, []byte(m.mutateSource(t)), 0o600))
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}

func (target test) run(t *testing.T, flags ...string) (output string, err error) {
	arguments := append([]string{"test", "../" + target.packageName, "-v", "-vet=off", "-failfast", "-run", "^" + target.name + "$"}, flags...)
	combined, err := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput()
	return string(combined), err
}

func (target test) isDeclared(t *testing.T) bool {
	paths, err := filepath.Glob(filepath.Join("..", target.packageName, "*_test.go"))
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

func TestMutationsMatchTheSource(t *testing.T) {
	for _, m := range mutations {
		m.mutateSource(t)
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
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			overlayPath := m.writeOverlay(t)
			for _, target := range m.tests {
				if !hasPassed[target] {
					output, err := target.run(t)
					require.NoError(t, err, "%s fails without a mutation:\n%s", target.name, output)
					hasPassed[target] = true
				}
				// A build failure prints no such line.
				output, _ := target.run(t, "-overlay", overlayPath)
				require.True(t, strings.Contains(output, "--- FAIL: "+target.name), "%s did not catch the mutant:\n%.2000s", target.name, output)
				t.Logf("caught by %s.%s: %.160s", target.packageName, target.name, strings.Join(strings.Fields(failurePattern.FindString(output)), " "))
			}
		})
	}
}
