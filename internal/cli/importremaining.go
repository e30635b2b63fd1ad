package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"regexp"
	"slices"

	"github.com/milvale/sidelog/internal/s3source"
)

// maxHeaderSearchBytes allows for comments that a user has added above the header.
const maxHeaderSearchBytes = 4096

var remainingHeaderPattern = regexp.MustCompile(`(?m)^\x{feff}?` + minRemainingColumns)

// isRemainingManifest reports whether path exists and has the header that --remaining writes.
func isRemainingManifest(path string) (bool, error) {
	var head []byte
	file, err := os.Open(path)
	if err == nil {
		defer file.Close()
		head, err = io.ReadAll(io.LimitReader(file, maxHeaderSearchBytes))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, fmt.Errorf("cannot write --remaining %s: %w", path, err)
	}
	return remainingHeaderPattern.Match(head), nil
}

// checkRemainingIsNotInput fails if --remaining would overwrite a file of entries, other than the manifest or an earlier remaining manifest.
func (c *importCommand) checkRemainingIsNotInput(entries []importEntry) error {
	remaining, _ := os.Stat(c.remainingPath) // A missing file has nothing to lose, and the write reports any other error.
	if remaining == nil || c.readsRemaining() {
		return nil
	}
	if isManifest, err := isRemainingManifest(c.remainingPath); isManifest || err != nil {
		return err
	}
	lister := fileLister{report: io.Discard}
	localEntries := slices.DeleteFunc(slices.Clone(entries), func(entry importEntry) bool { return s3source.IsURL(entry.path) })
	if err := lister.listEntries(c.command.Context(), localEntries); err != nil {
		return err
	}
	for _, file := range lister.files {
		if info, _ := os.Stat(file.path); os.SameFile(info, remaining) {
			return fmt.Errorf("--remaining %s is the input file %s, which it would overwrite; name another file", c.remainingPath, file.path)
		}
	}
	return nil
}
