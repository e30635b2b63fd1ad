package logstore

// The plain design (experiment.Plain): a large record travels inside its Raft
// entry, and each replica moves it to a file of its own when it stores the entry.
// It is a reference for measurements: it has no recovery and no checksums.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/experiment"
)

// plainMarker precedes a file's path in a stored entry. No protobuf message starts with it.
const plainMarker = "\x00"

type plainFile struct {
	index uint64
	path  string
}

func (op operation) hasPlainFile() bool {
	return experiment.Plain && op.kind == operationSetEntry && len(op.entry.Raft.Data) >= api.SideloadThresholdBytes
}

// writePlainFiles writes and syncs all files at once, and then syncs their directory.
func (s *Store) writePlainFiles(writes []*Write) error {
	var files errgroup.Group
	for _, write := range writes {
		for i := range write.operations {
			if op := &write.operations[i]; op.hasPlainFile() {
				path := filepath.Join(s.config.Directory, fmt.Sprintf("g%d-i%d-t%d.plain", write.groupID, op.entry.Index, op.entry.Term))
				op.value = []byte(plainMarker + path)
				files.Go(func() error { return errors.Join(os.WriteFile(path, op.entry.Raft.Data, 0o600), syncPath(path)) })
			}
		}
	}
	return errors.Join(files.Wait(), syncPath(s.config.Directory))
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// trackPlainFiles unlinks, in the background, the files of the entries that a durable write dropped.
func (s *Store) trackPlainFiles(write *Write) {
	for _, op := range write.operations {
		switch {
		case op.hasPlainFile():
			s.plainFiles[write.groupID] = append(s.plainFiles[write.groupID], plainFile{op.entry.Index, string(op.value[len(plainMarker):])})
		case op.kind == operationDeleteEntries:
			s.plainFiles[write.groupID] = slices.DeleteFunc(s.plainFiles[write.groupID], func(file plainFile) bool {
				isDropped := op.first <= file.index && file.index <= op.last
				if isDropped {
					go func() { _ = os.Remove(file.path) }()
				}
				return isDropped
			})
		}
	}
}

func loadPlainFile(data []byte) ([]byte, error) {
	if !experiment.Plain || len(data) == 0 || data[0] != plainMarker[0] {
		return data, nil
	}
	data, err := os.ReadFile(string(data[len(plainMarker):]))
	if errors.Is(err, fs.ErrNotExist) {
		err = ErrEntryMissing
	}
	return data, err
}
