// Package demo runs the main job on a temporary local cluster: it imports
// sorted files beside small writes, cuts a leader's power in the middle, and
// checks every byte and count afterwards.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/localfile"
	"github.com/milvale/sidelog/internal/tools/bench"
	"github.com/milvale/sidelog/internal/tools/bench/workload"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

const (
	nodeCount  = 3
	groupCount = 32
	stepCount  = 6
	// stepTimeout bounds each request, so that a broken cluster fails the demo.
	stepTimeout = 2 * time.Minute
)

// Config describes a demo.
type Config struct {
	// Paths are files, or directories of files, to import. Without any, the demo
	// generates SSTables of GeneratedBytes in total.
	Paths          []string
	GeneratedBytes int64
	// SmallRate is the number of small writes per second.
	SmallRate float64
	// Directory is the parent of the temporary data directory.
	Directory string
	// Binary is the sidelog executable. The default is the running one.
	Binary string
	// Output receives the steps, with a progress bar if IsTerminal is set.
	Output     io.Writer
	IsTerminal bool
}

// Result holds the figures of a demo whose checks all passed.
type Result struct {
	FileCount   int   `json:"file_count"`
	ImportBytes int64 `json:"import_bytes"`
	// ImportMiBPerSecond covers the whole import, the power loss included.
	ImportMiBPerSecond float64 `json:"import_mib_per_s"`
	SmallCount         int64   `json:"small_count"`
	// The small-write latencies cover the import, on groups that kept their leader.
	SmallP50 workload.Milliseconds `json:"small_p50_ms"`
	SmallP99 workload.Milliseconds `json:"small_p99_ms"`
	// WriteGap is the longest wait of a small write to a group that lost its leader.
	WriteGap      workload.Milliseconds `json:"write_gap_ms"`
	VerifiedBytes int64                 `json:"verified_bytes"`
	bench.FsckResult
}

// demo is the state of one run.
type demo struct {
	Config
	cluster *devcluster.Cluster
	client  *client.Client
	logs    []*expectedLog
	files   []inputFile
	result  Result
	step    int
}

// Run runs the demo. It always stops its processes and deletes its data.
func Run(ctx context.Context, config Config) (result Result, err error) {
	d := &demo{Config: config}
	if err := d.getWorkload().Validate(); err != nil {
		return result, err
	}
	directory, err := localfile.CreateTemporaryDirectory(config.Directory, "sidelog-demo-")
	if err != nil {
		return result, fmt.Errorf("create the data directory: %w", err)
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	if err := d.prepareFiles(ctx, directory); err != nil {
		return result, err
	}

	d.beginStep("Starting %d nodes, each with a disk that can lose power", nodeCount)
	d.cluster, err = devcluster.Start(ctx, devcluster.Config{Binary: config.Binary, Directory: directory, NodeCount: nodeCount, FaultLayer: true})
	if err != nil {
		return result, err
	}
	defer d.cluster.Kill()
	if d.client, err = client.New(client.Config{Addresses: d.cluster.Addresses()}); err != nil {
		return result, err
	}
	defer d.client.Close()
	for _, step := range []func(context.Context) error{d.createGroups, d.runLoad, d.readBack, d.verifyOnline, d.verifyOffline} {
		if err := step(ctx); err != nil {
			return result, err
		}
	}
	return d.result, nil
}

func (d *demo) prepareFiles(ctx context.Context, directory string) (err error) {
	copyCount := int64(nodeCount)
	switch {
	case len(d.Paths) > 0:
		d.beginStep("Listing the files to import")
		if d.files, err = listFiles(d.Paths); err != nil {
			return err
		}
		err = checkFreeSpace(directory, copyCount*sumSizes(d.files)+mainStoreDiskBytes)
	case d.GeneratedBytes > 0:
		d.beginStep("Writing SSTables of time-series keys")
		// The limit keeps the product from overflowing; no disk is that large.
		if err = checkFreeSpace(directory, (copyCount+1)*min(d.GeneratedBytes, 1<<60)+mainStoreDiskBytes); err == nil {
			d.files = planTables(directory, d.GeneratedBytes)
			err = writeTables(ctx, d.files)
		}
	default:
		err = fmt.Errorf("generated size is %d bytes, expected a positive size or paths", d.GeneratedBytes)
	}
	if err != nil {
		return err
	}
	d.result.FileCount, d.result.ImportBytes = len(d.files), sumSizes(d.files)
	d.printDetail("%d files, %s", len(d.files), formatSize(d.result.ImportBytes))
	return nil
}

func (d *demo) createGroups(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	names := make([]string, groupCount)
	for index := range names {
		names[index] = fmt.Sprintf("range-%02d", index)
	}
	groups, err := d.client.CreateGroups(ctx, names, nodeCount)
	if err != nil {
		return fmt.Errorf("create groups: %w", err)
	}
	for _, group := range groups {
		if _, err := group.GetStatus(ctx, client.ReadOptions{}); err != nil {
			return fmt.Errorf("wait for a leader of group %s: %w", group.Name(), err)
		}
		d.logs = append(d.logs, &expectedLog{Group: group, records: map[uint64]expectedRecord{}})
	}
	d.printDetail("%d groups of %d replicas on %v", groupCount, nodeCount, d.cluster.Addresses())
	return nil
}

func (d *demo) beginStep(format string, args ...any) {
	d.step++
	fmt.Fprintf(d.Output, "[%d/%d] %s\n", d.step, stepCount, fmt.Sprintf(format, args...))
}

func (d *demo) printDetail(format string, args ...any) { printDetail(d.Output, format, args...) }

func printDetail(output io.Writer, format string, args ...any) {
	fmt.Fprintf(output, "      %s\n", fmt.Sprintf(format, args...))
}

func formatSize(sizeBytes int64) string { return humanize.IBytes(uint64(sizeBytes)) }

// FormatRows returns the result as rows of a label and a text.
func (r Result) FormatRows() [][]any {
	return [][]any{
		{"Import goodput", fmt.Sprintf("%.0f MiB/s, power loss included (%d files, %s)", r.ImportMiBPerSecond, r.FileCount, formatSize(r.ImportBytes))},
		{"Small writes", fmt.Sprintf("%s saved; p50 %v, p99 %v on groups that kept their leader", humanize.Comma(r.SmallCount), r.SmallP50, r.SmallP99)},
		{"Write gap", fmt.Sprintf("%v on groups that lost their leader", r.WriteGap)},
		{"Verified", fmt.Sprintf("%s: every record on every replica", formatSize(r.VerifiedBytes))},
		{"Side files", r.SideFileCount},
		{"Orphans", r.OrphanCount},
		{"Dangling references", r.DanglingCount},
		{"Size drift", fmt.Sprintf("%d bytes", r.DriftBytes)},
	}
}
