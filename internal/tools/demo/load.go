package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"sync"
	"time"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/bench/workload"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

const (
	importsInFlight = 8
	outageDuration  = 3 * time.Second
	// maxLoadDuration bounds the import.
	maxLoadDuration = time.Hour
)

func (d *demo) getWorkload() workload.Config {
	config := workload.NewConfig()
	config.GroupCount, config.SmallRate, config.SmallTimeout = groupCount, d.SmallRate, time.Minute
	config.ImportsInFlight, config.WarmUp, config.Duration = 0, 0, maxLoadDuration
	return config
}

// smallTarget sends the small writes, and remembers where each was saved.
type smallTarget struct {
	// ctx outlives the generator, so that the last writes finish.
	ctx  context.Context
	logs []*expectedLog
}

func (t smallTarget) AppendSmall(record workload.Record, data []byte, done func(error)) {
	log := t.logs[record.Group]
	log.AppendAsync(t.ctx, data, func(result client.AppendResult, err error) {
		if err == nil {
			err = log.addRecord(result.Offset, expectedRecord{small: record})
		}
		done(err)
	})
}

func (smallTarget) Import(context.Context, *workload.Import) error { return errors.ErrUnsupported }

// getLog returns the group that receives a file.
func (d *demo) getLog(fileIndex int) *expectedLog { return d.logs[fileIndex%groupCount] }

// runLoad imports the files beside small writes. Halfway through the middle
// file, the node that receives it loses power.
func (d *demo) runLoad(ctx context.Context) error {
	d.beginStep("Importing beside %.0f small writes per second", d.SmallRate)
	ctx, cancel := context.WithTimeout(ctx, maxLoadDuration)
	defer cancel()
	start := time.Now()
	generator := workload.NewGenerator(d.getWorkload(), start)
	cut := &outage{fileIndex: len(d.files) / 2, due: make(chan struct{}), done: make(chan struct{})}
	leader := d.getLog(cut.fileIndex).GetRoute().GetLeader()
	if cut.node = d.cluster.FindNode(leader); cut.node == nil {
		return fmt.Errorf("leader %q of group %s is not a node of the demo", leader, d.getLog(cut.fileIndex).Name())
	}
	for index, log := range d.logs {
		if log.GetRoute().GetLeader() == leader {
			generator.MarkAffected(index)
			cut.ledGroupCount++
		}
	}
	smallContext, stopSmallWrites := context.WithCancel(ctx)
	timelines := make(chan workload.Timeline)
	go func() { timelines <- generator.Run(smallContext, smallTarget{ctx, d.logs}) }()

	progress := d.newProgress()
	tasks, taskContext := errgroup.WithContext(ctx)
	var importDuration time.Duration
	tasks.Go(func() error { return cut.run(taskContext, progress.output) })
	tasks.Go(func() error {
		defer func() { importDuration = time.Since(start) }()
		return d.importFiles(taskContext, progress, cut)
	})
	err := tasks.Wait()
	progress.close()
	stopSmallWrites()
	timeline := <-timelines
	if err != nil {
		return err
	}
	d.printDetail("saved %s in %.1f s", formatSize(d.result.ImportBytes), importDuration.Seconds())
	return d.summarizeLoad(timeline, importDuration, generator.GetFirstError())
}

func (d *demo) summarizeLoad(timeline workload.Timeline, importDuration time.Duration, firstError error) error {
	whole := timeline.Sum(workload.Span{To: len(timeline)})
	if failureCount := whole.GetSmall().CountFailures(); failureCount > 0 {
		return errors.Join(fmt.Errorf("%d small writes failed", failureCount), firstError)
	}
	duringImport := timeline.Sum(workload.Span{To: int(importDuration/time.Second) + 1}).Unaffected
	d.result.ImportMiBPerSecond = float64(d.result.ImportBytes) / workload.Mebibyte / importDuration.Seconds()
	d.result.SmallCount, d.result.WriteGap = whole.SmallCount, whole.Affected.GetQuantile(1)
	d.result.SmallP50, d.result.SmallP99 = duringImport.GetQuantile(0.5), duringImport.GetQuantile(0.99)
	return nil
}

func (d *demo) importFiles(ctx context.Context, progress *progress, cut *outage) error {
	files := make([]client.ImportFile, len(d.files))
	for index, file := range d.files {
		// The index keeps equal files in different directories from being taken for a retry.
		files[index] = client.ImportFile{Group: d.getLog(index).Group, Path: file.path, Name: fmt.Sprintf("%d/%s", index, filepath.Base(file.path))}
	}
	results, err := d.client.Import(ctx, files, client.ImportOptions{
		MaxInFlight: importsInFlight,
		OnProgress: func(index int, sentBytes int64) {
			progress.update(index, sentBytes)
			if index == cut.fileIndex && sentBytes >= d.files[index].sizeBytes/2 {
				cut.trigger()
			}
		},
		OnDone: func(index int, result client.ImportResult) {
			if index == cut.fileIndex && result.Err == nil {
				cut.trigger() // An empty file reports no progress.
			}
		},
	})
	for index := 0; err == nil && index < len(results); index++ {
		err = d.getLog(index).addRecord(results[index].Offset, expectedRecord{file: &d.files[index]})
	}
	return err
}

// outage is the power loss and restart of one node.
type outage struct {
	node          *devcluster.Node
	fileIndex     int
	ledGroupCount int
	once          sync.Once
	// due asks for the power loss, and done reports it.
	due, done chan struct{}
}

// trigger returns after the power loss, so the calling upload is unfinished at that time.
func (o *outage) trigger() {
	o.once.Do(func() { close(o.due) })
	<-o.done
}

func (o *outage) run(ctx context.Context, output io.Writer) (err error) {
	select {
	case <-o.due:
		err = o.node.PowerLoss(ctx)
	case <-ctx.Done():
		err = ctx.Err()
	}
	close(o.done)
	if err != nil {
		return fmt.Errorf("cut the power of node %d: %w", o.node.Index, err)
	}
	printDetail(output, "POWER LOSS on node %d, leader of %d groups, in the middle of an upload", o.node.Index, o.ledGroupCount)
	if !workload.SleepUntil(ctx, time.Now().Add(outageDuration)) {
		return ctx.Err()
	}
	restartTime := time.Now()
	if err := o.node.Restart(ctx); err != nil {
		return fmt.Errorf("restart node %d: %w", o.node.Index, err)
	}
	printDetail(output, "node %d restarted after %v and recovered in %.1f s", o.node.Index, outageDuration, time.Since(restartTime).Seconds())
	return nil
}

// progress shows the bytes sent as a bar, on a terminal only.
type progress struct {
	// output prints above the bar.
	output    io.Writer
	container *mpb.Progress
	bar       *mpb.Bar
	// sentBytes has one element for each file, which only that file's upload writes.
	sentBytes []int64
}

func (d *demo) newProgress() *progress {
	if !d.IsTerminal {
		return &progress{output: d.Output}
	}
	container := mpb.New(mpb.WithOutput(d.Output), mpb.WithWidth(40))
	bar := container.AddBar(0, mpb.PrependDecorators(decor.Name("     ")), mpb.AppendDecorators(decor.CountersKibiByte("% .0f of % .0f")))
	bar.SetTotal(d.result.ImportBytes, false)
	return &progress{output: container, container: container, bar: bar, sentBytes: make([]int64, len(d.files))}
}

func (p *progress) update(fileIndex int, sentBytes int64) {
	if p.bar != nil && sentBytes > p.sentBytes[fileIndex] {
		p.bar.IncrInt64(sentBytes - p.sentBytes[fileIndex])
		p.sentBytes[fileIndex] = sentBytes
	}
}

func (p *progress) close() {
	if p.bar != nil {
		p.bar.Abort(true)
		p.container.Wait()
	}
}
