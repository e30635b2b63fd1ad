package backup

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/backup/backuppb"
	"github.com/milvale/sidelog/internal/storage/disk"
)

// Format 1 keeps one copy of each group, without keys, in the directory of its name:
//
//	log.backup                 format1Line, the api.GroupStatus and every api.Record
//	                           (each length-delimited), then the XXH3-128 of all that
//	<offset>-<digest>.payload  the bytes of one sideloaded record
const (
	format1Generation = 0
	format1LogName    = "log.backup"
	format1Line       = "sidelog backup 1\n"
	// maxMessageBytes exceeds the largest inline record.
	maxMessageBytes = 2 * api.MaxBatchBytes
)

// listFormat1Groups returns the sorted names of the subdirectories that may be
// backups, and whether any of them is.
func (d *Directory) listFormat1Groups() (names []string, hasLog bool, err error) {
	entries, err := d.fs.List(d.path)
	slices.Sort(entries)
	for _, name := range entries {
		if api.ValidateName("group", name) != nil {
			continue
		}
		if info, err := d.fs.Stat(d.joinPath(name)); disk.IsResourceExhausted(err) {
			return nil, false, err
		} else if err != nil || !info.IsDir() {
			continue
		}
		names = append(names, name)
		if !hasLog {
			_, err := d.fs.Stat(d.joinPath(name, format1LogName))
			hasLog = !errors.Is(err, fs.ErrNotExist)
		}
	}
	return names, hasLog, err
}

// readFormat1Generation reads only the headers, and checks no digest.
func (d *Directory) readFormat1Generation() (*backuppb.Generation, error) {
	names, _, err := d.listFormat1Groups()
	if err != nil {
		return nil, err
	}
	generation := &backuppb.Generation{}
	for _, name := range names {
		log, err := d.openFormat1Log(name)
		if err != nil {
			generation.Failures = append(generation.Failures, &backuppb.Failure{Group: name, Cause: formatCause(err)})
			continue
		}
		_ = log.file.Close()
		generation.TimeUnixMs = max(generation.TimeUnixMs, log.timeUnixMs)
		generation.Groups = append(generation.Groups, &backuppb.GroupCopy{Status: log.status, LacksKeys: true})
	}
	return generation, nil
}

// format1Log is an open log.backup.
type format1Log struct {
	file       vfs.File
	path       string
	timeUnixMs int64
	bodyBytes  int64
	digest     []byte
	status     *api.GroupStatus
}

func (d *Directory) openFormat1Log(name string) (*format1Log, error) {
	log := &format1Log{path: filepath.Join(d.path, name, format1LogName), digest: make([]byte, api.DigestBytes), status: &api.GroupStatus{}}
	var err error
	if log.file, err = d.fs.Open(log.path); err != nil {
		return nil, err
	}
	if err := log.loadHeader(); err != nil {
		return nil, errors.Join(err, log.file.Close())
	}
	log.status.Group = name // The directory may have been renamed.
	return log, nil
}

func (l *format1Log) loadHeader() error {
	info, err := l.file.Stat()
	if err != nil {
		return err
	}
	l.timeUnixMs, l.bodyBytes = info.ModTime().UnixMilli(), max(info.Size()-api.DigestBytes, 0)
	if _, err := l.file.ReadAt(l.digest, l.bodyBytes); err != nil {
		return fmt.Errorf("%s is damaged: read its digest: %w", l.path, err)
	}
	_, err = l.readHeader(l.status)
	return err
}

func (l *format1Log) newBodyReader() io.Reader { return io.NewSectionReader(l.file, 0, l.bodyBytes) }

// readHeader fills status and returns a reader at the first record.
func (l *format1Log) readHeader(status *api.GroupStatus) (*bufio.Reader, error) {
	reader := bufio.NewReaderSize(l.newBodyReader(), 64<<10)
	if line, _ := reader.ReadSlice('\n'); string(line) != format1Line {
		return nil, fmt.Errorf("%s has format %.40q, expected %q", l.path, line, format1Line)
	}
	return reader, l.readMessage(reader, status)
}

func (l *format1Log) readMessage(reader *bufio.Reader, message proto.Message) error {
	if err := (protodelim.UnmarshalOptions{MaxSize: maxMessageBytes}).UnmarshalFrom(reader, message); err != nil {
		return fmt.Errorf("%s is damaged: %w", l.path, err)
	}
	return nil
}

// visitRecords visits the records in offset order.
func (l *format1Log) visitRecords(visit func(*api.Record) error) error {
	reader, err := l.readHeader(&api.GroupStatus{})
	for offset := l.status.GetFirstOffset(); err == nil && offset < l.status.GetNextOffset(); offset++ {
		record := &api.Record{}
		if err = l.readMessage(reader, record); err == nil {
			err = visit(record)
		}
	}
	return err
}
