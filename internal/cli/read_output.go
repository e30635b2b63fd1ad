package cli

import (
	"bufio"
	"context"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/localfile"
)

const (
	maxFileNameSuffixBytes = 128
	// maxFilesInFlight lets the files of --output-dir overlap their downloads and syncs.
	maxFilesInFlight = 16
)

var unsafeFileNamePattern = regexp.MustCompile(`[^A-Za-z0-9._-]+`)

// recordOutput is the JSON form of a record, without its data.
type recordOutput struct {
	Offset               uint64            `json:"offset"`
	SizeBytes            uint64            `json:"size_bytes"`
	Digest               string            `json:"digest"`
	Metadata             string            `json:"metadata"`
	Sideloaded           bool              `json:"sideloaded"`
	BatchEnd             bool              `json:"batch_end"`
	TimeUnixMs           int64             `json:"time_unix_ms"`
	SnapshotCoversBefore *uint64           `json:"snapshot_covers_before,omitempty"`
	JobID                string            `json:"job_id,omitempty"`
	Path                 string            `json:"path,omitempty"`
	Method               client.LinkMethod `json:"method,omitempty"`
	CopyReason           string            `json:"copy_reason,omitempty"`
}

func newRecordOutput(record *api.Record) recordOutput {
	return recordOutput{
		Offset: record.GetOffset(), SizeBytes: record.GetSizeBytes(), Digest: hex.EncodeToString(record.GetDigest()),
		Metadata: base64.StdEncoding.EncodeToString(record.GetMetadata()), Sideloaded: record.GetSideloaded(),
		BatchEnd: record.GetBatchEnd(), TimeUnixMs: record.GetTimeUnixMs(), SnapshotCoversBefore: record.SnapshotCoversBefore, JobID: record.GetJobId(),
	}
}

// recordPrinter writes records in the format that the flags of `read` select.
// Write errors are sticky in output, so finish reports those not checked earlier.
type recordPrinter struct {
	*session
	group      *client.Group
	flags      readFlags
	output     *bufio.Writer
	isTerminal bool
}

func newRecordPrinter(s *session, group *client.Group, flags readFlags) (*recordPrinter, error) {
	if flags.outputDirectory != "" {
		if err := os.MkdirAll(flags.outputDirectory, 0o777); err != nil {
			return nil, fmt.Errorf("create --output-dir: %w", err)
		}
	}
	stdout := s.command.OutOrStdout()
	output := bufio.NewWriterSize(watchedWriter{stdout, s.watchdog}, 64<<10)
	return &recordPrinter{session: s, group: group, flags: flags, output: output, isTerminal: isTerminal(stdout)}, nil
}

func (p *recordPrinter) printPage(ctx context.Context, records []*api.Record) error {
	if p.flags.outputDirectory != "" {
		return p.saveFiles(ctx, records)
	}
	for _, record := range records {
		if err := p.printRecord(ctx, record); err != nil {
			return err
		}
	}
	return p.output.Flush()
}

func (p *recordPrinter) printRecord(ctx context.Context, record *api.Record) (err error) {
	switch {
	case p.json && p.flags.noData:
		err = printJSON(p.output, newRecordOutput(record))
	case p.json:
		err = p.printJSONWithData(ctx, record)
	case p.flags.raw:
		err = p.group.WriteData(ctx, record, p.output)
	case p.flags.noData || p.isTerminal && record.GetSideloaded():
		_, err = fmt.Fprintf(p.output, "%d\t%d bytes\t%x\t%s\n", record.GetOffset(), record.GetSizeBytes(), record.GetDigest(), formatLabels(record))
	case p.isTerminal:
		_, err = fmt.Fprintln(p.output, escapeText(string(record.GetData())))
	default:
		if err = p.group.WriteData(ctx, record, p.output); err == nil {
			err = p.output.WriteByte('\n')
		}
	}
	if err == nil && record.GetSideloaded() {
		err = p.output.Flush()
	}
	return err
}

// formatLabels returns the record's metadata, and its job ID in a further column if it has one.
func formatLabels(record *api.Record) string {
	labels := escapeText(string(record.GetMetadata()))
	if record.GetJobId() != "" {
		labels += "\t" + escapeText(record.GetJobId())
	}
	return labels
}

// printJSONWithData streams the data field, so that no side file is held in memory.
func (p *recordPrinter) printJSONWithData(ctx context.Context, record *api.Record) error {
	object, err := json.Marshal(newRecordOutput(record))
	if err != nil {
		return err
	}
	fmt.Fprintf(p.output, `%s,"data":"`, object[:len(object)-1])
	encoder := base64.NewEncoder(base64.StdEncoding, p.output)
	if err := errors.Join(p.group.WriteData(ctx, record, encoder), encoder.Close()); err != nil {
		return err
	}
	_, err = p.output.WriteString("\"}\n")
	return err
}

// saveFiles saves several records at a time, and lists the files in offset order.
func (p *recordPrinter) saveFiles(ctx context.Context, records []*api.Record) error {
	for chunk := range slices.Chunk(records, maxFilesInFlight) {
		links, errs := make([]client.LinkResult, len(chunk)), make([]error, len(chunk))
		var saves sync.WaitGroup
		for i, record := range chunk {
			saves.Go(func() { links[i], errs[i] = p.saveFile(ctx, record) })
		}
		saves.Wait()
		for i, record := range chunk {
			if errs[i] != nil {
				return errs[i]
			}
			if err := p.printSavedFile(record, links[i]); err != nil {
				return err
			}
		}
		if err := p.output.Flush(); err != nil {
			return err
		}
	}
	return nil
}

func (p *recordPrinter) getOutputPath(record *api.Record) string {
	return filepath.Join(p.flags.outputDirectory, buildRecordFileName(record))
}

func (p *recordPrinter) saveFile(ctx context.Context, record *api.Record) (client.LinkResult, error) {
	if p.flags.link {
		defer p.watchdog.reportProgress()
		return p.group.LinkRecord(ctx, record, p.getOutputPath(record))
	}
	resume := func() {}
	err := localfile.WriteAtomically(p.getOutputPath(record), func(output io.Writer) error {
		err := p.group.WriteData(ctx, record, watchedWriter{output, p.watchdog})
		resume = p.watchdog.suspend() // The sync that follows waits for the local disk.
		return err
	})
	resume()
	return client.LinkResult{}, err
}

func (p *recordPrinter) printSavedFile(record *api.Record, link client.LinkResult) error {
	result := newRecordOutput(record)
	result.Path, result.Method, result.CopyReason = p.getOutputPath(record), link.Method, link.CopyReason
	if p.json {
		return printJSON(p.output, result)
	}
	line := fmt.Sprintf("%d\t%s\t%s\t%s", result.Offset, escapeText(result.Path), link.Method, escapeText(link.CopyReason))
	_, err := fmt.Fprintln(p.output, strings.TrimRight(line, "\t"))
	return err
}

// buildRecordFileName returns the zero-padded offset, followed by the metadata,
// which import sets to the file's name. Metadata is untrusted: only characters
// that are inert in a path and in a shell remain.
func buildRecordFileName(record *api.Record) string {
	name := fmt.Sprintf("%020d", record.GetOffset())
	if suffix := unsafeFileNamePattern.ReplaceAll(record.GetMetadata(), []byte("_")); len(suffix) > 0 {
		name += "-" + string(suffix[max(0, len(suffix)-maxFileNameSuffixBytes):])
	}
	return name
}

func (p *recordPrinter) finish() error {
	if err := p.output.Flush(); err != nil || p.flags.outputDirectory == "" {
		return err
	}
	return localfile.SyncDirectory(p.flags.outputDirectory)
}
