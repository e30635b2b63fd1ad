package main

import (
	"encoding/json"
	"encoding/xml"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMain(m *testing.M) {
	// The nodes of dragonboat and NATS are processes of the test binary.
	if len(os.Args) == 2 && os.Args[1] == nodeArgument {
		main()
		return
	}
	os.Exit(m.Run())
}

func TestEverySystemCommitsTheWorkload(t *testing.T) {
	dataDirectory, outputDirectory := t.TempDir(), t.TempDir()
	o := parseOptions([]string{
		"--groups=3", "--duration=3s", "--ramp=0s", "--small-rate=100", "--import-rates=4", "--unpaced-in-flight=0",
		"--small-only-rates=0", "--small-only-in-flight=0", "--dir", dataDirectory, "--output-dir", outputDirectory,
	})
	o.base.WarmUp, o.base.SmallOnly, o.base.MinImportBytes, o.base.MaxImportBytes = 0, 0, 1<<20, 3<<20
	require.NoError(t, runComparison(t.Context(), o))

	encoded, err := os.ReadFile(filepath.Join(outputDirectory, "compare.json"))
	require.NoError(t, err)
	var results []result
	require.NoError(t, json.Unmarshal(encoded, &results))
	require.Len(t, results, len(o.systems))
	for _, r := range results {
		require.Positive(t, r.ImportMiBPerSecond, r.System)
		require.Positive(t, r.SmallPerSecond, r.System)
	}

	encoded, err = os.ReadFile(filepath.Join(outputDirectory, "compare.svg"))
	require.NoError(t, err)
	var chart struct {
		Markers []string `xml:"circle>title"`
	}
	require.NoError(t, xml.Unmarshal(encoded, &chart))
	require.Len(t, chart.Markers, len(results))

	entries, err := os.ReadDir(dataDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
