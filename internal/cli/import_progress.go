package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	"github.com/milvale/sidelog/client"
)

// maxFileBars keeps the bars on one screen when hundreds of files are in flight.
const maxFileBars = 10

// importProgress prints each file, and draws progress bars if standard
// error is a terminal.
type importProgress struct {
	*importCommand
	hasSent atomic.Bool
	// bars and totalBar are nil without a terminal.
	bars     *mpb.Progress
	totalBar *mpb.Bar

	mutex                      sync.Mutex
	output, errorOutput        io.Writer
	outputError                error
	fileBars                   map[int]*mpb.Bar
	sizeBytes, sentBytes       []int64
	totalBytes, totalSentBytes int64
}

func newImportProgress(c *importCommand) *importProgress {
	p := &importProgress{
		importCommand: c, output: c.command.OutOrStdout(), errorOutput: c.report,
		fileBars: map[int]*mpb.Bar{}, sizeBytes: make([]int64, len(c.files)), sentBytes: make([]int64, len(c.files)),
	}
	if !isTerminal(c.report) {
		return p
	}
	for index, file := range c.files {
		p.setSize(index, file.getSizeBytes())
	}
	p.bars = mpb.New(mpb.WithOutput(c.report))
	p.totalBar = p.addBar(fmt.Sprintf("%d files", len(c.files)), p.totalBytes, mpb.BarPriority(math.MaxInt32))
	if p.errorOutput = p.bars; isTerminal(p.output) {
		p.output = p.bars // Prints above the bars.
	}
	return p
}

// addBar returns a bar that ends only on Abort: sent bytes are not yet saved,
// and a retry sends them again.
func (p *importProgress) addBar(label string, totalBytes int64, options ...mpb.BarOption) *mpb.Bar {
	bar := p.bars.AddBar(0, append(options,
		mpb.PrependDecorators(decor.Name(fmt.Sprintf("%.40s", escapeText(label)), decor.WCSyncSpaceR)),
		mpb.AppendDecorators(
			decor.CountersKibiByte("% .1f / % .1f", decor.WCSyncSpace),
			decor.AverageSpeed(decor.SizeB1024(0), "% .1f", decor.WCSyncSpace),
		))...)
	bar.SetTotal(totalBytes, false)
	return bar
}

func (p *importProgress) startFile(fileIndex int, sizeBytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.setSize(fileIndex, sizeBytes)
}

func (p *importProgress) setSize(fileIndex int, sizeBytes int64) {
	p.totalBytes += sizeBytes - p.sizeBytes[fileIndex]
	p.sizeBytes[fileIndex] = sizeBytes
	if p.totalBar != nil {
		p.totalBar.SetTotal(p.totalBytes, false)
	}
}

func (p *importProgress) printWait(groupCount int, cause error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	fmt.Fprintf(p.errorOutput, "retrying: %s (waiting groups: %d)\n", escapeText(cause.Error()), groupCount)
}

func (p *importProgress) updateFile(fileIndex int, sentBytes int64) {
	if p.hasSent.Store(true); p.bars == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.setSentBytes(fileIndex, sentBytes)
	if p.fileBars[fileIndex] == nil && len(p.fileBars) < maxFileBars {
		p.fileBars[fileIndex] = p.addBar(filepath.Base(p.files[fileIndex].path), p.sizeBytes[fileIndex])
	}
	if bar := p.fileBars[fileIndex]; bar != nil {
		bar.SetCurrent(sentBytes)
	}
}

func (p *importProgress) setSentBytes(fileIndex int, sentBytes int64) {
	p.totalSentBytes += sentBytes - p.sentBytes[fileIndex]
	p.sentBytes[fileIndex] = sentBytes
	if p.totalBar != nil {
		p.totalBar.SetCurrent(p.totalSentBytes)
	}
}

func (p *importProgress) finishFile(fileIndex int, result client.ImportResult) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if bar := p.fileBars[fileIndex]; bar != nil {
		bar.Abort(true)
		delete(p.fileBars, fileIndex)
	}
	if result.Err == nil {
		p.setSentBytes(fileIndex, result.SizeBytes)
	}
	p.outputError = cmp.Or(p.outputError, p.printFile(fileResult{p.files[fileIndex], result}))
}

// printFile prints every file with --json. As text, it omits those that only the end of the whole import has stopped.
func (p *importProgress) printFile(result fileResult) error {
	switch output := result.buildOutput("failed"); {
	case result.Err == nil:
		if output.State, output.appendOutput = "saved", new(appendOutput(result.AppendResult)); result.Duplicate {
			output.State = "duplicate"
		}
		fallthrough
	case p.json:
		return output.print(p.output, p.json, "")
	case errors.Is(result.Err, client.ErrNotSent), p.command.Context().Err() != nil:
		return nil
	default:
		return output.print(p.errorOutput, false, "\t"+escapeText(output.Error))
	}
}

// close removes the bars and returns the first output error.
func (p *importProgress) close() error {
	if p.bars != nil {
		for _, bar := range p.fileBars {
			bar.Abort(true)
		}
		p.totalBar.Abort(true)
		p.bars.Wait()
	}
	return p.outputError
}
