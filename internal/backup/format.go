// Package backup copies groups to a directory and back through the public client.
//
// The backup of a group is the directory DIR/GROUP:
//
//	log.backup                a format line, the api.GroupStatus and every api.Record
//	                          (each length-delimited), then the XXH3-128 of all that
//	<offset>-<digest>.payload the bytes of one sideloaded record
//
// It follows the node's own write order: payloads are durable before log.backup
// is renamed into place (I1), and a payload is removed only after a durable
// log.backup stopped referring to it (I2). An interrupted run therefore leaves
// the previous backup whole.
package backup

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

const (
	logFileName = "log.backup"
	formatLine  = "sidelog backup 1\n"
	// maxMessageBytes exceeds the largest inline record.
	maxMessageBytes = 2 * api.MaxBatchBytes
	// maxPayloadsInFlight bounds the transfers of one group.
	maxPayloadsInFlight = 8
)

// Store is a backup directory and the cluster that it is copied from or to.
// Its methods may run concurrently for different groups.
type Store struct {
	Client    *client.Client
	Directory string
	// OnProgress, if set, is called, possibly concurrently, whenever data has moved.
	OnProgress func()
}

// Summary describes a group that was saved or restored.
type Summary struct {
	Group        string `json:"group"`
	GroupID      uint64 `json:"group_id"`
	FirstOffset  uint64 `json:"first_offset"`
	NextOffset   uint64 `json:"next_offset"`
	LogSizeBytes uint64 `json:"log_size_bytes"`
}

func newSummary(group *client.Group, saved *api.GroupStatus) Summary {
	return Summary{group.Name(), group.ID(), saved.GetFirstOffset(), saved.GetNextOffset(), saved.GetLogSizeBytes()}
}

// ListGroups returns the names of the groups that have a complete backup in directory.
func ListGroups(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, fmt.Errorf("list backups: %w", err)
	}
	var names []string
	for _, entry := range entries {
		if !entry.IsDir() || api.ValidateName("group", entry.Name()) != nil {
			continue
		}
		if _, err := os.Stat(filepath.Join(directory, entry.Name(), logFileName)); err != nil {
			return nil, fmt.Errorf("the backup of group %s is incomplete; name the groups to restore without it: %w", entry.Name(), err)
		}
		names = append(names, entry.Name())
	}
	return names, nil
}

func (s *Store) reportProgress() {
	if s.OnProgress != nil {
		s.OnProgress()
	}
}

// progressWriter discards its input and reports progress.
type progressWriter struct{ store *Store }

func (w progressWriter) Write(data []byte) (int, error) {
	w.store.reportProgress()
	return len(data), nil
}

var payloadNamePattern = regexp.MustCompile(`^[0-9]+-[0-9a-f]{32}\.payload$`)

func getPayloadName(record *api.Record) string {
	return fmt.Sprintf("%d-%x.payload", record.GetOffset(), record.GetDigest())
}

// checkDigest reads input to its end and compares its digest with expected.
func (s *Store) checkDigest(input io.Reader, path string, expected []byte) error {
	hasher := xxh3.New()
	if _, err := io.Copy(io.MultiWriter(hasher, progressWriter{s}), input); err != nil {
		return err
	}
	if actual := api.SumDigest(hasher); !bytes.Equal(actual, expected) {
		return fmt.Errorf("%s is damaged: its digest is %x, expected %x", path, actual, expected)
	}
	return nil
}

func (s *Store) checkPayload(directory string, record *api.Record) error {
	file, err := os.Open(filepath.Join(directory, getPayloadName(record)))
	if err != nil {
		return err
	}
	defer file.Close()
	return s.checkDigest(file, file.Name(), record.GetDigest())
}

// logFile is an open log.backup whose digest has been checked.
type logFile struct {
	file      *os.File
	bodyBytes int64
	digest    []byte
	status    *api.GroupStatus
}

func (s *Store) openLog(directory string) (*logFile, error) {
	file, err := os.Open(filepath.Join(directory, logFileName))
	if err != nil {
		return nil, err
	}
	log := &logFile{file: file, digest: make([]byte, api.DigestBytes), status: &api.GroupStatus{}}
	if err := s.loadLog(log); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return log, nil
}

func (s *Store) loadLog(log *logFile) error {
	path := log.file.Name()
	info, err := log.file.Stat()
	if err != nil {
		return err
	}
	log.bodyBytes = info.Size() - api.DigestBytes
	if _, err := log.file.ReadAt(log.digest, log.bodyBytes); err != nil {
		return fmt.Errorf("%s is damaged: read its digest: %w", path, err)
	}
	if err := s.checkDigest(io.NewSectionReader(log.file, 0, log.bodyBytes), path, log.digest); err != nil {
		return err
	}
	_, err = log.readHeader(log.status)
	return err
}

// readHeader fills status and returns a reader at the first record.
func (l *logFile) readHeader(status *api.GroupStatus) (*bufio.Reader, error) {
	reader := bufio.NewReaderSize(io.NewSectionReader(l.file, 0, l.bodyBytes), 64<<10)
	if line, _ := reader.ReadSlice('\n'); string(line) != formatLine {
		return nil, fmt.Errorf("%s has format %.40q, expected %q", l.file.Name(), line, formatLine)
	}
	return reader, l.readMessage(reader, status)
}

func (l *logFile) readMessage(reader *bufio.Reader, message proto.Message) error {
	if err := (protodelim.UnmarshalOptions{MaxSize: maxMessageBytes}).UnmarshalFrom(reader, message); err != nil {
		return fmt.Errorf("parse %s: %w", l.file.Name(), err)
	}
	return nil
}

// forEachRecord visits the records in offset order.
func (l *logFile) forEachRecord(visit func(*api.Record) error) error {
	reader, err := l.readHeader(&api.GroupStatus{})
	for offset := l.status.GetFirstOffset(); err == nil && offset < l.status.GetNextOffset(); offset++ {
		record := &api.Record{}
		if err = l.readMessage(reader, record); err == nil {
			err = visit(record)
		}
	}
	return err
}
