package costs

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/milvale/sidelog/client"
)

// BenchmarkReplay times one reader of logs whose small entries are interleaved, before and after the sort that it causes.
func BenchmarkReplay(b *testing.B) {
	const groupCount, readGroupCount, repeatCount = 200, 40, 3
	f, recordCount := startFixture(b), int(5000**scale)
	groups, data := f.createGroups(generateGroupNames(groupCount)), generateData(probeBytes)
	for range recordCount {
		f.appendAll(groupCount, func(index int, done client.AppendCallback) { groups[index].AppendAsync(f.Context(), data, done) })
	}
	time.Sleep(6 * time.Second) // Only entries older than 5 s are read under the disk scheduler.
	replay := func(groups []*client.Group, prepare func()) (recordsPerSecond float64) {
		var elapsed time.Duration
		for range repeatCount {
			prepare()
			startTime := time.Now()
			for _, group := range groups {
				f.readAll(group, recordCount, client.ReadOptions{})
			}
			elapsed += time.Since(startTime)
		}
		return float64(repeatCount*len(groups)*recordCount) / elapsed.Seconds()
	}
	f.ReportMetric(replay(groups[:1], f.dropPageCache), "first-cold-one-group-records/s")
	f.ReportMetric(replay(groups, func() {}), "first-all-groups-records/s")
	f.ReportMetric(replay(groups[:readGroupCount], func() {}), "cached-records/s")
	f.ReportMetric(replay(groups[:1], f.dropPageCache), "cold-one-group-records/s")
	f.ReportMetric(replay(groups[:readGroupCount], f.dropPageCache), "cold-40-groups-records/s")
	f.ReportMetric(0, "ns/op")
}

func (f fixture) dropPageCache() {
	for _, node := range f.cluster.Nodes {
		require.NoError(f, filepath.WalkDir(node.Directory, func(path string, _ fs.DirEntry, _ error) error {
			if file, err := os.Open(path); err == nil { // The node may have deleted it.
				defer file.Close()
				return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
			}
			return nil
		}))
	}
}
