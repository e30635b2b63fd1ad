package demo

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/bench"
	"github.com/milvale/sidelog/internal/tools/bench/workload"
)

// expectedLog is a group and the records that it acknowledged. No append of
// the demo may fail, so the group must hold exactly these.
type expectedLog struct {
	*client.Group
	mutex   sync.Mutex
	records map[uint64]expectedRecord
}

// expectedRecord is an imported file or, if file is nil, a small write.
type expectedRecord struct {
	file  *inputFile
	small workload.Record
}

func (l *expectedLog) addRecord(offset uint64, record expectedRecord) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if _, exists := l.records[offset]; exists {
		return fmt.Errorf("group %s acknowledged offset %d twice", l.Name(), offset)
	}
	l.records[offset] = record
	return nil
}

// readBack compares every replica with what was acknowledged. Each read waits
// for its replica, so this also waits for the restarted node to catch up.
func (d *demo) readBack(ctx context.Context) error {
	d.beginStep("Reading every record back from every replica")
	var recordCount, verifiedBytes atomic.Int64
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(importsInFlight)
	for _, log := range d.logs {
		for _, node := range d.cluster.Nodes {
			readers.Go(func() error {
				sizeBytes, err := log.checkReplica(ctx, node.Advertise)
				if err != nil {
					return fmt.Errorf("check group %s on node %d: %w", log.Name(), node.Index, err)
				}
				recordCount.Add(int64(len(log.records)))
				verifiedBytes.Add(sizeBytes)
				return nil
			})
		}
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	d.result.VerifiedBytes = verifiedBytes.Load()
	d.printDetail("%s records, %s: none missing, changed or duplicated", humanize.Comma(recordCount.Load()), formatSize(d.result.VerifiedBytes))
	return nil
}

// checkReplica returns the bytes that it compared.
func (l *expectedLog) checkReplica(ctx context.Context, address string) (sizeBytes int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	length := uint64(len(l.records))
	options := client.ReadOptions{Follower: true, Address: address, MinOffset: length}
	var sideBytes uint64
	for offset := uint64(0); offset < length; {
		page, err := l.Read(ctx, offset, options)
		if err != nil {
			return 0, err
		}
		if len(page.Records) == 0 {
			return 0, fmt.Errorf("offset %d is missing", offset)
		}
		for _, record := range page.Records {
			if err := l.checkRecord(ctx, offset, record, options); err != nil {
				return 0, fmt.Errorf("offset %d: %w", offset, err)
			}
			if record.Sideloaded {
				sideBytes += record.SizeBytes
			}
			offset, sizeBytes = offset+1, sizeBytes+int64(record.SizeBytes)
		}
	}
	status, err := l.GetStatus(ctx, options)
	if err == nil && (status.NextOffset != length || status.SideBytes != sideBytes) {
		err = fmt.Errorf("it reports %d records and %d side bytes, expected %d and %d", status.NextOffset, status.SideBytes, length, sideBytes)
	}
	return sizeBytes, err
}

func (l *expectedLog) checkRecord(ctx context.Context, offset uint64, record *api.Record, options client.ReadOptions) error {
	expected, ok := l.records[offset]
	if !ok || record.Offset != offset {
		return fmt.Errorf("read a record with offset %d that was not acknowledged there", record.Offset)
	}
	comparison := &comparingWriter{expected: io.NewSectionReader(expected.small, 0, expected.small.SizeBytes)}
	if expected.file != nil {
		file, err := os.Open(expected.file.path)
		if err != nil {
			return err
		}
		defer file.Close()
		comparison.expected = io.NewSectionReader(file, 0, expected.file.sizeBytes)
	}
	var err error
	if record.Sideloaded {
		_, err = l.ReadRecord(ctx, offset, comparison, options)
	} else {
		_, err = comparison.Write(record.Data)
	}
	if err == nil && comparison.offset != comparison.expected.Size() {
		err = fmt.Errorf("read %d bytes, expected %d", comparison.offset, comparison.expected.Size())
	}
	return err
}

// comparingWriter fails unless it receives the bytes of expected, in order.
type comparingWriter struct {
	expected *io.SectionReader
	offset   int64
	buffer   []byte
}

func (w *comparingWriter) Write(data []byte) (int, error) {
	if len(data) > len(w.buffer) {
		w.buffer = make([]byte, len(data))
	}
	if _, err := io.ReadFull(w.expected, w.buffer[:len(data)]); err != nil {
		return 0, fmt.Errorf("read %d bytes of the source at byte %d: %w", len(data), w.offset, err)
	}
	if !bytes.Equal(data, w.buffer[:len(data)]) {
		return 0, fmt.Errorf("bytes %d to %d differ from the source", w.offset, w.offset+int64(len(data)))
	}
	w.offset += int64(len(data))
	return len(data), nil
}

func (d *demo) verifyOnline(ctx context.Context) error {
	d.beginStep("Recounting and comparing the replicas (sidelog verify)")
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	result, err := d.client.Verify(ctx, "")
	if err != nil {
		return fmt.Errorf("verify: %w", err)
	}
	if result.ErrorCount > 0 || result.UnreachableReplicaCount > 0 {
		return fmt.Errorf("verify found %d errors and %d unreachable replicas: %q", result.ErrorCount, result.UnreachableReplicaCount, result.Errors)
	}
	d.printDetail("%d replicas agree, and each reported size equals its recount", result.ReplicaCount)
	return nil
}

func (d *demo) verifyOffline(ctx context.Context) error {
	d.beginStep("Stopping the nodes and checking their disks (sidelog fsck)")
	if err := d.cluster.Stop(); err != nil {
		return fmt.Errorf("stop the nodes: %w", err)
	}
	for _, node := range d.cluster.Nodes {
		result, err := bench.RunFsck(ctx, node.Command[0], node.Directory)
		if err != nil {
			return err
		}
		d.printDetail("node %d: %d side files, %d orphans, %d dangling references, %d bytes of drift",
			node.Index, result.SideFileCount, result.OrphanCount, result.DanglingCount, result.DriftBytes)
		d.result.SideFileCount += result.SideFileCount
		d.result.OrphanCount += result.OrphanCount
		d.result.DanglingCount += result.DanglingCount
		d.result.DriftBytes += result.DriftBytes
	}
	return nil
}
