package logstore

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// emptyOptionsFS presents Pebble's OPTIONS files as empty, so that their damage has no effect (I13).
// Pebble reads them only to compare its comparer, merger and WAL directory with those of
// the previous Open, and no release has set any of these. Every Open writes a new file.
type emptyOptionsFS struct{ vfs.FS }

func (fs emptyOptionsFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasPrefix(fs.PathBase(name), "OPTIONS-") {
		return vfs.NewMemFile(nil), nil
	}
	return fs.FS.Open(name, options...)
}

func (fs emptyOptionsFS) Unwrap() vfs.FS { return fs.FS }
