package importtest

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// BenchmarkImportCommand alternates `bench` without small writes and `import` of cached files with digests, on one
// cluster. The import's time is that of the whole process. It lists 64 files ten times, about 22 GiB.
func BenchmarkImportCommand(b *testing.B) {
	addresses, directory := strings.Join(devtest.StartCluster(b, devcluster.Config{}).Addresses(), ","), b.TempDir()
	runCommand := func(args ...string) []byte {
		command := exec.Command(devtest.GetBinary(b), append(args, "--json", "--addr", addresses)...)
		var stderr strings.Builder
		command.Stderr = &stderr
		output, err := command.Output()
		require.NoError(b, err, stderr.String())
		return output
	}
	manifest, totalBytes := writeBenchmarkManifest(b, directory)
	runCommand("retention", "set", "--max-age=1s")
	var benchMiB, commandMiB, runCount float64
	for ; b.Loop(); runCount++ {
		var report struct {
			GoodputMiB float64 `json:"import_mib_per_s"`
		}
		require.NoError(b, json.Unmarshal(runCommand("bench", "--small-rate=0", "--idle=0s", "--small-only=0s", "--disk-probe=0", "--read-back-share=0"), &report))
		startTime := time.Now()
		runCommand("import", "--manifest", manifest, "--create", "--job-id", fmt.Sprint(runCount))
		goodputMiB := float64(totalBytes>>20) / time.Since(startTime).Seconds()
		b.Logf("bench %.0f MiB/s, import %.0f MiB/s", report.GoodputMiB, goodputMiB)
		benchMiB, commandMiB = benchMiB+report.GoodputMiB, commandMiB+goodputMiB
	}
	b.ReportMetric(commandMiB/runCount, "MiB/s")
	b.ReportMetric(commandMiB/benchMiB, "of-bench")
}

// writeBenchmarkManifest uses the sizes and the groups of `bench`: a tenth of the files go to 10 of 2,000 groups.
func writeBenchmarkManifest(b *testing.B, directory string) (path string, totalBytes int) {
	random, text := rand.New(rand.NewPCG(1, 1)), "group,path,sha256,id\n"
	for fileIndex := range 64 {
		data := []byte(clitest.GenerateData(byte(fileIndex), 8<<20+random.IntN(56<<20)))
		require.NoError(b, os.WriteFile(filepath.Join(directory, fmt.Sprint(fileIndex)), data, 0o600))
		digest := sha256.Sum256(data)
		for listingIndex := range 10 {
			groupIndex := random.IntN(2000)
			if listingIndex == 0 {
				groupIndex %= 10
			}
			text += fmt.Sprintf("g%d,%d,%x,%[2]d.%[4]d\n", groupIndex, fileIndex, digest, listingIndex)
			totalBytes += len(data)
		}
	}
	path = filepath.Join(directory, "manifest.csv")
	require.NoError(b, os.WriteFile(path, []byte(text), 0o600))
	syscall.Sync()
	return path, totalBytes
}
