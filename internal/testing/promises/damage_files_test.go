package promises

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

var (
	recordFilePatterns = []string{"db/segment-*.log", "db/segment-*.data", "side/*.payload"}
	allFilePatterns    = append([]string{"db/*.sst", "db/[0-9]*.log", "db/MANIFEST-*", "db/OPTIONS-*", "store.json"}, recordFilePatterns...)
)

type fileContent struct {
	path string
	data []byte
}

func (r *run) listPaths(node *devcluster.Node, patterns ...string) (paths []string) {
	for _, pattern := range patterns {
		matches, err := filepath.Glob(filepath.Join(node.Directory, pattern))
		require.NoError(r.t, err)
		paths = append(paths, matches...)
	}
	return paths
}

// readFiles omits the unused zeros at the end of each file, and the files that are empty or removed meanwhile.
func readFiles(paths []string) (files []fileContent) {
	for _, path := range paths {
		data, _ := os.ReadFile(path)
		if data = bytes.TrimRight(data, "\x00"); len(data) > 0 {
			files = append(files, fileContent{path, data})
		}
	}
	return files
}

// findRecord is bytes.Index. It searches for a prefix, because the race detector checks the whole record at each comparison.
func findRecord(data, record []byte) int {
	for offset := 0; ; offset++ {
		index := bytes.Index(data[offset:], record[:min(len(record), 32)])
		if index < 0 {
			return -1
		}
		if offset += index; bytes.HasPrefix(data[offset:], record) {
			return offset
		}
	}
}

func (c *testClient) flipBit(content fileContent, offset int) {
	file, err := os.OpenFile(content.path, os.O_WRONLY, 0)
	if os.IsNotExist(err) {
		return
	}
	require.NoError(c.t, err)
	defer file.Close()
	require.NoError(c.t, getError(file.WriteAt([]byte{content.data[offset] ^ 1<<c.random.IntN(8)}, int64(offset))))
	c.countResult("bit flip", nil)
}

// addBadBlock only counts an error, because earlier damage may have stopped the node.
func (r *run) addBadBlock(node *devcluster.Node, path string, offset int) {
	r.countResult("bad block", node.GetFaultControl().AddBadBlocks(r.ctx, []faultfs.BadBlock{{Path: path, Offset: int64(offset)}}))
}

// damageCopies finds the node's copies of targets by their bytes, and damages no byte outside them.
func (c *testClient) damageCopies(node *devcluster.Node, targets []*targetRecord) {
	// The load can add side files faster than they are read. Only those with a target's size can hold one.
	files := readFiles(slices.DeleteFunc(c.listPaths(node, recordFilePatterns...), func(path string) bool {
		info, err := os.Stat(path)
		return err == nil && filepath.Ext(path) == ".payload" &&
			!slices.ContainsFunc(targets, func(target *targetRecord) bool { return int64(target.record.getSizeBytes()) == info.Size() })
	}))
	for _, target := range targets {
		target.intactCopyCount--
		data := bytes.TrimRight(target.record.generateData(), "\x00")
		for _, file := range files {
			switch offset := findRecord(file.data, data); {
			case offset < 0:
			case target.record.getSizeBytes() >= blockRecordBytes && c.random.IntN(2) == 0:
				c.addBadBlock(node, file.path, offset+len(data)/2)
			default:
				c.flipBit(file, offset+c.random.IntN(len(data)))
			}
		}
	}
}

// damageFiles damages a random offset of one file of each kind.
func (c *testClient) damageFiles(node *devcluster.Node) {
	for _, pattern := range allFilePatterns {
		files := readFiles(c.listPaths(node, pattern))
		if len(files) == 0 {
			continue
		}
		file := files[c.random.IntN(len(files))]
		// Only flips outlast the process. With more of them, hardly any node would start again.
		offset, isFlip := c.random.IntN(len(file.data)), c.random.IntN(4) == 0
		c.t.Logf("damage at offset %d of %s, bit flip: %t", offset, file.path, isFlip)
		if isFlip {
			c.flipBit(file, offset)
		} else {
			c.addBadBlock(node, file.path, offset)
		}
	}
}
