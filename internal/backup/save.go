package backup

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/localfile"
)

// maxSaveAttempts bounds the restarts of a backup that truncation overtakes.
const maxSaveAttempts = 5

// Save copies the group's state and retained records as of one linearizable
// read. It changes nothing in the cluster.
func (s *Store) Save(ctx context.Context, name string) (Summary, error) {
	group, err := s.Client.OpenGroup(ctx, name)
	if err != nil {
		return Summary{}, err
	}
	directory := filepath.Join(s.Directory, group.Name())
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return Summary{}, err
	}
	lock, err := localfile.LockDirectory(directory)
	if err != nil {
		return Summary{}, err
	}
	defer lock.Close()
	for attempt := 1; ; attempt++ {
		status, err := group.GetStatus(ctx, client.ReadOptions{})
		if err == nil {
			err = s.saveGroup(ctx, group, status, directory)
		}
		if api.GetCode(err) != api.Code_CODE_TRUNCATED || attempt == maxSaveAttempts {
			return newSummary(group, status), err
		}
	}
}

func (s *Store) saveGroup(ctx context.Context, group *client.Group, status *api.GroupStatus, directory string) error {
	if err := s.checkReplaceable(directory, status); err != nil {
		return err
	}
	payloadNames := map[string]bool{}
	err := localfile.WriteAtomically(filepath.Join(directory, logFileName), func(output io.Writer) error {
		downloads, downloadContext := errgroup.WithContext(ctx)
		downloads.SetLimit(maxPayloadsInFlight)
		err := writeLog(output, status, s.newRecordReader(ctx, group, status.GetFirstOffset()), func(record *api.Record) error {
			payloadNames[getPayloadName(record)] = true
			downloads.Go(func() error { return s.savePayload(downloadContext, group, record, directory) })
			return downloadContext.Err()
		})
		if err := cmp.Or(downloads.Wait(), err); err != nil {
			return err
		}
		return localfile.SyncDirectory(directory) // I1: the payloads' names precede the rename.
	})
	if err != nil {
		return err
	}
	for _, path := range []string{directory, s.Directory, filepath.Join(s.Directory, "..")} {
		if err := localfile.SyncDirectory(path); err != nil {
			return err
		}
	}
	return removeUnreferencedFiles(directory, payloadNames)
}

// checkReplaceable keeps a scheduled backup from replacing the only copy of a
// lost group with its empty successor of the same name.
func (s *Store) checkReplaceable(directory string, status *api.GroupStatus) error {
	log, err := s.openLog(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("read the previous backup (remove it to start over): %w", err)
	}
	defer log.file.Close()
	previous := log.status
	if previous.GetGroupId() != status.GetGroupId() || previous.GetNextOffset() > status.GetNextOffset() {
		return fmt.Errorf("%s holds a backup of another group (ID %d, next offset %d) than this one (ID %d, next offset %d); use another directory",
			directory, previous.GetGroupId(), previous.GetNextOffset(), status.GetGroupId(), status.GetNextOffset())
	}
	return nil
}

func writeLog(output io.Writer, status *api.GroupStatus, readRecord func() (*api.Record, error), savePayload func(*api.Record) error) error {
	hasher := xxh3.New()
	body := bufio.NewWriterSize(io.MultiWriter(output, hasher), 64<<10)
	_, _ = body.WriteString(formatLine) // Flush reports write errors.
	if _, err := protodelim.MarshalTo(body, status); err != nil {
		return err
	}
	for range status.GetNextOffset() - status.GetFirstOffset() {
		record, err := readRecord()
		if err == nil && record.GetSideloaded() {
			err = savePayload(record)
		}
		if err != nil {
			return err
		}
		if _, err := protodelim.MarshalTo(body, record); err != nil {
			return err
		}
	}
	if err := body.Flush(); err != nil {
		return err
	}
	_, err := output.Write(api.SumDigest(hasher))
	return err
}

// newRecordReader returns a function that returns consecutive records from
// offset. The caller must not read past the end of the log.
func (s *Store) newRecordReader(ctx context.Context, group *client.Group, offset uint64) func() (*api.Record, error) {
	var records []*api.Record
	return func() (*api.Record, error) {
		if len(records) == 0 {
			page, err := group.Read(ctx, offset, client.ReadOptions{})
			if err != nil {
				return nil, err
			}
			if records = page.GetRecords(); len(records) == 0 {
				return nil, fmt.Errorf("the log has no record at offset %d", offset)
			}
			s.reportProgress()
		}
		record := records[0]
		records, offset = records[1:], offset+1
		if !record.GetSideloaded() {
			return record, group.WriteData(ctx, record, io.Discard) // Checks the digest.
		}
		return record, nil
	}
}

// savePayload fetches a side file unless an earlier run left an intact copy.
func (s *Store) savePayload(ctx context.Context, group *client.Group, record *api.Record, directory string) error {
	if s.checkPayload(directory, record) == nil {
		return nil
	}
	return localfile.WriteAtomically(filepath.Join(directory, getPayloadName(record)), func(output io.Writer) error {
		return group.WriteData(ctx, record, io.MultiWriter(output, progressWriter{s}))
	})
}

// removeUnreferencedFiles removes the payloads of truncated records and the
// partial files of interrupted runs.
func removeUnreferencedFiles(directory string, payloadNames map[string]bool) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		name := entry.Name()
		if strings.HasPrefix(name, localfile.PartialPrefix) || payloadNamePattern.MatchString(name) && !payloadNames[name] {
			err = errors.Join(err, os.Remove(filepath.Join(directory, name)))
		}
	}
	return err
}
