package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/milvale/sidelog/internal/s3source"
)

// maxHeaderSearchBytes allows for comments that a user has added above the header.
const maxHeaderSearchBytes = 4096

// isRemainingManifest reports whether path exists and has a column that only --remaining writes, in any format of a CSV manifest.
func isRemainingManifest(path string) (bool, error) {
	var head string
	file, err := os.Open(path)
	if err == nil {
		defer file.Close()
		head, err = decodeManifest(io.LimitReader(file, maxHeaderSearchBytes))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, fmt.Errorf("cannot write --remaining %s: %w", path, err)
	}
	header, _ := findCSVHeader(head)
	return header.isRemaining(), nil
}

// checkRemainingIsNotInput fails if --remaining would overwrite or create a file of any shard, or drop the rows of other shards.
func (c *importCommand) checkRemainingIsNotInput(entries []importEntry) error {
	if c.readsRemaining() && len(c.otherShardEntries) > 0 {
		return fmt.Errorf("--remaining %s is the --manifest, whose rows of other shards it would drop; name another file", c.remainingPath)
	}
	localEntries := slices.DeleteFunc(slices.Concat(entries, c.otherShardEntries), func(entry importEntry) bool { return s3source.IsURL(entry.path) })
	inputPath, err := c.findRemainingInput(localEntries)
	if inputPath != "" {
		return fmt.Errorf("--remaining %s is the input file %s, which it would overwrite; name another file", c.remainingPath, inputPath)
	}
	return err
}

// findRemainingInput returns the path under which entries have the file of --remaining, or "". A directory may hold a manifest.
func (c *importCommand) findRemainingInput(entries []importEntry) (string, error) {
	remaining, _ := os.Stat(c.remainingPath) // The write reports any error other than a missing file.
	if remaining == nil {
		return findEntryByPath(entries, c.remainingPath), nil
	}
	if isManifest, err := isRemainingManifest(c.remainingPath); isManifest || c.readsRemaining() || err != nil {
		return findEntryOfFile(entries, c.remainingPath, remaining), err
	}
	lister := fileLister{report: io.Discard}
	if err := lister.listEntries(c.command.Context(), entries); err != nil {
		return "", err
	}
	for _, file := range lister.files {
		if info, _ := os.Stat(file.path); os.SameFile(info, remaining) {
			return file.path, nil
		}
	}
	return "", nil
}

// findEntryOfFile returns the path of the entry that is the file at path, whose status is expected, or "".
// Like the listing, it does not inspect a file with a SHA-256.
func findEntryOfFile(entries []importEntry, path string, expected fs.FileInfo) string {
	for _, entry := range entries {
		if entry.sha256 != nil {
			continue
		}
		if actual, _ := os.Stat(entry.path); os.SameFile(actual, expected) {
			return entry.path
		}
	}
	return findEntryByPath(entries, path)
}

// findEntryByPath returns the path of the entry that names the existing or missing file at path, or "".
func findEntryByPath(entries []importEntry, path string) string {
	directory, name := filepath.Split(path)
	expected, _ := os.Stat(directory + ".") // A missing directory is the same as no other.
	for _, entry := range entries {
		if entryDirectory, entryName := filepath.Split(entry.path); entryName == name {
			if actual, _ := os.Stat(entryDirectory + "."); os.SameFile(actual, expected) {
				return entry.path
			}
		}
	}
	return ""
}
