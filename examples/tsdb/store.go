package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/api"
)

const mergerName = "tsdb.sum"

// store is one replica's copy of all ranges. Beside the points it keeps each
// range's progress, the next offset to apply. The two always change atomically,
// so after a crash no record is applied twice or skipped.
type store struct {
	db *pebble.DB
	// scratchDirectory holds tables on their way in or out.
	scratchDirectory string
}

func openStore(directory string) (*store, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	directory, err := resolvePath(directory)
	if err != nil {
		return nil, err
	}
	db, err := pebble.Open(filepath.Join(directory, "db"), &pebble.Options{
		Merger: &pebble.Merger{Name: mergerName, Merge: func(_, value []byte) (pebble.ValueMerger, error) {
			return new(sum(decodeValue(value))), nil
		}},
	})
	if err != nil {
		return nil, err
	}
	s := &store{db: db, scratchDirectory: filepath.Join(directory, "scratch")}
	if err := errors.Join(os.RemoveAll(s.scratchDirectory), os.Mkdir(s.scratchDirectory, 0o755)); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return s, nil
}

// sum implements pebble.ValueMerger.
type sum int64

func (s *sum) MergeNewer(value []byte) error          { *s += sum(decodeValue(value)); return nil }
func (s *sum) MergeOlder(value []byte) error          { return s.MergeNewer(value) }
func (s *sum) Finish(bool) ([]byte, io.Closer, error) { return encodeValue(int64(*s)), nil, nil }

func encodeProgressKey(r *keyRange) []byte {
	return append([]byte(progressPrefix), encodeValue(int64(r.group.ID()))...)
}

// bindDatabase records the name of the root range, and fails if the store holds the points of another database.
func (s *store) bindDatabase(name string) error {
	key := []byte(sourcePrefix)
	sources, err := s.db.NewIter(&pebble.IterOptions{LowerBound: key, UpperBound: []byte(sourcePrefix + "\xff")})
	if err != nil {
		return err
	}
	isOwn := true
	if sources.First() && bytes.Equal(sources.Key(), key) {
		isOwn = string(sources.Value()) == name
	} else if sources.Valid() { // Earlier releases recorded only the ranges.
		hasRange := func(name string) bool {
			return sources.SeekGE([]byte(sourcePrefix+name)) && string(sources.Key()) == sourcePrefix+name
		}
		isChild := (strings.HasSuffix(name, ".0") || strings.HasSuffix(name, ".1")) && hasRange(name[:len(name)-2])
		isOwn = hasRange(name) && !isChild
	}
	if err := sources.Close(); err != nil {
		return err
	}
	if !isOwn {
		return fmt.Errorf("the store holds another database than %s: check --database and --dir", name)
	}
	return s.db.Set(key, []byte(name), pebble.Sync)
}

// bindRange records the cluster and group from which the store takes a range, and
// fails if that was another one. A recovered or restored group has a new ID, and
// may hold other records at the offsets that the store has applied.
func (s *store) bindRange(r *keyRange) error {
	key, source := []byte(sourcePrefix+r.group.Name()), fmt.Sprintf("group %d of cluster %016x", r.group.ID(), r.client.ClusterID())
	bound, closer, err := s.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return s.db.Set(key, []byte(source), pebble.Sync)
	}
	if err != nil {
		return err
	}
	defer closer.Close()
	if string(bound) != source {
		return fmt.Errorf("the store holds range %s from %s, which is now %s: empty --dir to rebuild it", r.group.Name(), bound, source)
	}
	return nil
}

func (s *store) getProgress(r *keyRange) (uint64, error) {
	if err := s.bindRange(r); err != nil {
		return 0, err
	}
	value, closer, err := s.db.Get(encodeProgressKey(r))
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	defer closer.Close()
	return uint64(decodeValue(value)), nil
}

// addPoints does not sync: what a crash loses is still in the log.
func (s *store) addPoints(r *keyRange, points []point, nextOffset uint64) error {
	batch := s.db.NewBatch()
	defer batch.Close()
	for _, p := range points {
		if err := batch.Merge(p.encodeKey(), encodeValue(p.Value), nil); err != nil {
			return err
		}
	}
	if err := batch.Set(encodeProgressKey(r), encodeValue(int64(nextOffset)), nil); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

func (s *store) sync() error { return s.db.LogData(nil, pebble.Sync) }

// ingestTable ingests the SSTable in record, together with a second one that holds the progress. Pebble adds both or neither.
// It links the table and never writes to it, so the local node's side file becomes the store's without a copy. Its blocks have checksums.
func (s *store) ingestTable(ctx context.Context, r *keyRange, record *api.Record, nextOffset uint64) error {
	dataPath, progressPath := s.getScratchPath(r, "data"), s.getScratchPath(r, "progress")
	defer os.Remove(dataPath) // After a failure, it would be in the way of another record.
	result, err := r.group.LinkRecord(ctx, record, dataPath)
	if err != nil {
		return err
	}
	if record.Sideloaded {
		slog.Info("ingesting", "range", r.group.Name(), "offset", record.Offset, "method", result.Method, "copy_reason", result.CopyReason)
	}
	err = writeTable(progressPath, func(table *sstable.Writer) error {
		return table.Set(encodeProgressKey(r), encodeValue(int64(nextOffset)))
	})
	if err != nil {
		return err
	}
	// The earlier records must be durable before the progress that passes them.
	if err := s.sync(); err != nil {
		return err
	}
	return s.db.Ingest(ctx, []string{dataPath, progressPath})
}

// exportRange writes an SSTable that, once ingested, replaces the whole range
// with its current points.
func (s *store) exportRange(r *keyRange, path string) error {
	lower, upper := r.getBounds()
	return writeTable(path, func(table *sstable.Writer) error {
		if err := table.DeleteRange(lower, upper); err != nil {
			return err
		}
		return s.scan(lower, upper, table.Set)
	})
}

func (s *store) scan(lower, upper []byte, visit func(key, value []byte) error) error {
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		err = visit(iterator.Key(), iterator.Value())
	}
	return errors.Join(err, iterator.Close())
}

func (s *store) getScratchPath(r *keyRange, kind string) string {
	return filepath.Join(s.scratchDirectory, r.group.Name()+"-"+kind+".sst")
}

// writeTable creates and syncs an SSTable.
func writeTable(path string, fill func(*sstable.Writer) error) error {
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{
		MergerName: mergerName, TableFormat: pebble.FormatMinSupported.MaxTableFormat(),
	})
	return errors.Join(fill(table), table.Close())
}
