package bench

// A node consumer acts like a database replica on a node's machine: it saves each import of that node's groups as a durable file.
// It learns of an import from its acknowledgement, so the small writes are not read again.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/bench/workload"
)

// The values of Config.NodeConsumers.
const (
	ConsumersLink     = "link"
	ConsumersDownload = "download"
)

type nodeConsumer struct {
	client    *client.Client
	directory string
	// groups is in the order of driver.groups.
	groups []*client.Group
	// slots holds one element per file that is being saved.
	slots chan struct{}
}

// startNodeConsumers creates one consumer for each node, with its files below directory.
func (d *driver) startNodeConsumers(ctx context.Context, directory string) error {
	var names []string
	for _, g := range d.groups {
		names = append(names, g.Name())
	}
	for _, node := range d.monitor.nodes {
		c, err := client.New(client.Config{Addresses: d.config.Addresses, ClusterID: d.config.ClusterID, TLS: d.config.TLS, LocalAddress: node.Address})
		if err != nil {
			return err
		}
		consumer := &nodeConsumer{client: c, directory: filepath.Join(directory, node.Address), slots: make(chan struct{}, consumerConcurrency)}
		d.nodeConsumers[node.Address] = consumer
		openContext, cancel := context.WithTimeout(ctx, requestTimeout)
		consumer.groups, err = c.OpenGroups(openContext, names)
		cancel()
		if err := errors.Join(err, os.Mkdir(consumer.directory, 0o777)); err != nil {
			return fmt.Errorf("start the consumer of node %s: %w", node.Address, err)
		}
	}
	return nil
}

func (c *nodeConsumer) getPath(g *group, offset uint64) string {
	return filepath.Join(c.directory, fmt.Sprintf("%d-%d", g.number, offset))
}

// saveOnNode reports whether the consumer of the node at address, if there is one, has saved a record that the node holds.
func (d *driver) saveOnNode(ctx context.Context, g *group, address string, offset uint64) bool {
	consumer := d.nodeConsumers[address]
	if consumer == nil {
		return true
	}
	select {
	case consumer.slots <- struct{}{}:
		defer func() { <-consumer.slots }()
	case <-ctx.Done():
		return false
	}
	handle := consumer.groups[g.number/d.config.ClientCount]
	page, err := handle.Read(ctx, offset, client.ReadOptions{Follower: true, MinOffset: offset + 1, MaxRecords: 1})
	if err == nil && len(page.Records) == 0 {
		err = fmt.Errorf("%w: offset %d is missing", errWrongResult, offset)
	}
	var result client.LinkResult
	if err == nil {
		result, err = handle.LinkRecord(ctx, page.Records[0], consumer.getPath(g, offset))
	}
	if ctx.Err() == nil {
		d.checks.recordReadError(g, err)
	}
	d.checks.update(func(checks *Checks) {
		if result.Method == client.MethodLinked {
			checks.LinkCount++
		} else if result.CopyReason != "" {
			checks.add(Checks{CopyCount: 1, CopyReason: result.CopyReason})
		}
	})
	return err == nil
}

// checkSavedFile compares the file of one consumer, in the random order of the map, with the generator.
func (d *driver) checkSavedFile(g *group, offset uint64, sizeBytes int64) error {
	for _, consumer := range d.nodeConsumers {
		file, err := os.Open(consumer.getPath(g, offset))
		if err != nil {
			continue // Its node has no replica.
		}
		checker := workload.Checker{Record: workload.Record{Seed: d.config.Seed, Group: g.number, SizeBytes: sizeBytes}}
		_, err = io.Copy(&checker, file)
		if err = errors.Join(err, checker.Finish(), file.Close()); err != nil {
			return fmt.Errorf("file %s: %w", file.Name(), err)
		}
		d.checks.update(func(checks *Checks) { checks.add(Checks{RecordCount: 1, RecordBytes: sizeBytes}) })
		return g.recordRead(offset, checker.ID)
	}
	return nil
}

// MachineIO holds the bytes that all processes of this machine write to disks, send, and read from disks.
type MachineIO struct {
	Written float64 `json:"written"`
	Sent    float64 `json:"sent"`
	Read    float64 `json:"read"`
}

// readMachineIO returns the totals since the boot, or 0 for those that the system does not report.
func readMachineIO() (total MachineIO) {
	statistics, _ := os.ReadFile("/proc/vmstat")
	_, paging, _ := bytes.Cut(statistics, []byte("\npgpgin"))
	_, _ = fmt.Sscanf(string(paging), "%g\npgpgout %g", &total.Read, &total.Written)
	total.Read, total.Written = 1024*total.Read, 1024*total.Written
	if process, err := procfs.Self(); err == nil {
		devices, _ := process.NetDev()
		total.Sent = float64(devices.Total().TxBytes)
	}
	return total
}

// computeRatio returns (m - base) / divisor.
func (m MachineIO) computeRatio(base MachineIO, divisor float64) MachineIO {
	return MachineIO{(m.Written - base.Written) / divisor, (m.Sent - base.Sent) / divisor, (m.Read - base.Read) / divisor}
}

// measureMachineIO returns the bytes per second of span, which must not be empty.
func measureMachineIO(ctx context.Context, start time.Time, span workload.Span) MachineIO {
	workload.SleepUntil(ctx, start.Add(time.Duration(span.From)*time.Second))
	before := readMachineIO()
	workload.SleepUntil(ctx, start.Add(time.Duration(span.To)*time.Second))
	return readMachineIO().computeRatio(before, span.GetSeconds())
}
