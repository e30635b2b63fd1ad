package backup

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"path/filepath"
	"regexp"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/backup/backuppb"
)

const (
	// maxPayloadsInFlight bounds the transfers and the checks of one group.
	maxPayloadsInFlight = 8
	// progressRecordCount small records that were read count as progress.
	progressRecordCount = 256
	maxSmallRecordCount = 1024
)

// Summary describes a group that was saved, listed or restored.
type Summary struct {
	Group        string `json:"group"`
	GroupID      uint64 `json:"group_id"`
	FirstOffset  uint64 `json:"first_offset"`
	NextOffset   uint64 `json:"next_offset"`
	LogSizeBytes uint64 `json:"log_size_bytes"`
	// Generation is the one whose run copied the group.
	Generation uint64 `json:"generation"`
	// LacksKeys means that idempotency keys and import records were not saved, or not restored.
	LacksKeys bool `json:"lacks_keys"`
}

func summarizeCopy(saved *backuppb.GroupCopy) Summary {
	status := saved.Status
	return Summary{status.GetGroup(), status.GetGroupId(), status.GetFirstOffset(), status.GetNextOffset(), status.GetLogSizeBytes(), saved.Generation, saved.LacksKeys}
}

// isSmallCopy reports whether the work on saved, which may be nil, holds little memory.
func isSmallCopy(saved *backuppb.GroupCopy) bool {
	status, segments := saved.GetStatus(), saved.GetSegments()
	return status.GetLogSizeBytes() < minSegmentBytes && status.GetNextOffset()-status.GetFirstOffset() <= maxSmallRecordCount &&
		len(saved.GetKeyFiles()) <= 2 && (len(segments) == 0 || segments[0].SizeBytes < minSegmentBytes)
}

// copyReader reads one group's copy, in either format.
type copyReader struct {
	directory *Directory
	saved     *backuppb.GroupCopy
	// dataPath is the directory of the copy's files.
	dataPath string
	// format1Log is nil in format 2.
	format1Log     *format1Log
	reportProgress func()
}

func (d *Directory) openCopy(saved *backuppb.GroupCopy, reportProgress func()) (*copyReader, error) {
	r := &copyReader{directory: d, saved: saved, dataPath: d.getDataPath(saved.Status.GetGroupId()), reportProgress: reportProgress}
	if saved.Generation != format1Generation {
		return r, nil
	}
	name := saved.Status.GetGroup()
	err := api.ValidateName("group", name)
	if err == nil {
		r.format1Log, err = d.openFormat1Log(name)
	}
	if err != nil {
		return nil, err
	}
	// A binary of format 1 may have replaced the copy since a generation file referred to it.
	r.dataPath, r.saved = d.joinPath(name), &backuppb.GroupCopy{Status: r.format1Log.status, LacksKeys: true}
	return r, nil
}

func (r *copyReader) close() {
	if r.format1Log != nil {
		_ = r.format1Log.file.Close()
	}
}

// computeRestoreID identifies the copy's content, whichever run made it.
func (r *copyReader) computeRestoreID() []byte {
	if r.format1Log != nil {
		return r.format1Log.digest
	}
	status := r.saved.Status
	content, _ := (&backuppb.GroupCopy{Segments: r.saved.Segments, KeyFiles: r.saved.KeyFiles, Status: &api.GroupStatus{
		GroupId: status.GroupId, FirstOffset: status.FirstOffset, NextOffset: status.NextOffset,
		Epoch: status.Epoch, Sealed: status.Sealed, Cursors: status.Cursors, Retention: status.Retention,
	}}).MarshalVT() // It has no field that can fail.
	return api.ComputeDigest(content)
}

// visitRecords visits the copy's records from fromOffset on, in order. visit may keep them.
func (r *copyReader) visitRecords(fromOffset uint64, visit func(*api.Record) error) error {
	nextOffset := max(fromOffset, r.saved.Status.GetFirstOffset())
	visitIfNext := func(record *api.Record) error {
		if record.Offset%progressRecordCount == 0 || record.SizeBytes > minSegmentBytes {
			r.reportProgress()
		}
		if record.Offset != nextOffset {
			return nil
		}
		nextOffset++
		return visit(record)
	}
	if r.format1Log != nil {
		if err := r.format1Log.visitRecords(visitIfNext); err != nil {
			return err
		}
	}
	for _, segment := range r.saved.Segments {
		if segment.NextOffset <= nextOffset {
			continue
		}
		records, _, err := r.directory.readSegment(r.saved, segment)
		if err != nil {
			return err
		}
		for _, record := range records {
			if err := visitIfNext(record); err != nil {
				return err
			}
		}
	}
	if nextOffset < r.saved.Status.GetNextOffset() {
		return fmt.Errorf("%s is damaged: it has no record at offset %d", r.dataPath, nextOffset)
	}
	return nil
}

// readSegment decodes a segment, which is an api.ReadResponse that holds only records.
func (d *Directory) readSegment(saved *backuppb.GroupCopy, segment *backuppb.Segment) (_ []*api.Record, content []byte, err error) {
	if content, err = d.readDataFile(saved, segment.Digest, segmentSuffix); err != nil {
		return nil, nil, err
	}
	var page api.ReadResponse
	err = page.UnmarshalVTUnsafe(content)
	return page.Records, content, err
}

// visitKeys visits the key files in order. Each is an api.ListKeysResponse that holds only keys.
func (r *copyReader) visitKeys(visit func([]*api.SavedKey) error) error {
	for _, digest := range r.saved.KeyFiles {
		var page api.ListKeysResponse
		content, err := r.directory.readDataFile(r.saved, digest, keyFileSuffix)
		if err == nil {
			err = page.UnmarshalVTUnsafe(content)
		}
		if err == nil {
			err = visit(page.Keys)
		}
		if err != nil {
			return err
		}
		r.reportProgress()
	}
	return nil
}

// checkFiles checks the digest of every file of the copy. checkPayload is Directory.checkPayload or a cache of it.
func (r *copyReader) checkFiles(ctx context.Context, checkPayload func(path string, digest []byte, reportProgress func()) error) error {
	if log := r.format1Log; log != nil {
		if err := checkDigest(log.newBodyReader(), log.path, log.digest, r.reportProgress); err != nil {
			return err
		}
	}
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(maxPayloadsInFlight)
	checks.Go(func() error { return r.visitKeys(func([]*api.SavedKey) error { return nil }) })
	err := r.visitRecords(0, func(record *api.Record) error {
		if record.Sideloaded {
			checks.Go(func() error { return checkPayload(getPayloadPath(r.dataPath, record), record.Digest, r.reportProgress) })
		}
		return context.Cause(ctx)
	})
	return cmp.Or(checks.Wait(), err)
}

var payloadNamePattern = regexp.MustCompile(`^([0-9]{1,19})-[0-9a-f]{32}\.payload$`)

func getPayloadPath(dataPath string, record *api.Record) string {
	return filepath.Join(dataPath, fmt.Sprintf("%d-%x.payload", record.Offset, record.Digest))
}

func (d *Directory) checkPayload(path string, digest []byte, reportProgress func()) error {
	file, err := d.fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return checkDigest(file, path, digest, reportProgress)
}

// checkDigest reads input to its end and compares its digest with expected.
func checkDigest(input io.Reader, path string, expected []byte, reportProgress func()) error {
	hasher := xxh3.New()
	if _, err := io.Copy(io.MultiWriter(hasher, progressWriter(reportProgress)), input); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return compareDigests(path, api.SumDigest(hasher), expected)
}

// progressWriter discards its input and reports progress.
type progressWriter func()

func (reportProgress progressWriter) Write(data []byte) (int, error) {
	reportProgress()
	return len(data), nil
}
