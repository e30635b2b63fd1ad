package cli

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"io"
	"math"
	"sync"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	"github.com/milvale/sidelog/client"
)

// maxFileBars keeps the bars on one screen when hundreds of files are in flight.
const maxFileBars = 10

// importOutput is the JSON form of an imported file.
type importOutput struct {
	appendOutput
	Group     string `json:"group"`
	Path      string `json:"path"`
	SizeBytes int64  `json:"size_bytes"`
	Digest    string `json:"digest"`
}

// importProgress prints each imported file, and draws progress bars if standard
// error is a terminal.
type importProgress struct {
	*session
	files []importFile
	// bars and totalBar are nil without a terminal.
	bars     *mpb.Progress
	totalBar *mpb.Bar

	mutex          sync.Mutex
	output         io.Writer
	outputError    error
	fileBars       map[int]*mpb.Bar
	sentBytes      []int64
	totalSentBytes int64
}

func newImportProgress(s *session, files []importFile) *importProgress {
	p := &importProgress{
		session: s, files: files, output: s.command.OutOrStdout(),
		fileBars: map[int]*mpb.Bar{}, sentBytes: make([]int64, len(files)),
	}
	if !isTerminal(s.command.ErrOrStderr()) {
		return p
	}
	totalBytes := int64(0)
	for _, file := range files {
		totalBytes += file.info.Size()
	}
	p.bars = mpb.New(mpb.WithOutput(s.command.ErrOrStderr()))
	p.totalBar = p.addBar(fmt.Sprintf("%d files", len(files)), totalBytes, mpb.BarPriority(math.MaxInt32))
	if isTerminal(p.output) {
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

func (p *importProgress) startFile(int, int64) { p.watchdog.reportProgress() }

func (p *importProgress) updateFile(fileIndex int, sentBytes int64) {
	p.watchdog.reportProgress()
	if p.bars == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.setSentBytes(fileIndex, sentBytes)
	if p.fileBars[fileIndex] == nil && len(p.fileBars) < maxFileBars {
		p.fileBars[fileIndex] = p.addBar(p.files[fileIndex].name, p.files[fileIndex].info.Size())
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
	defer p.watchdog.suspend()()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if bar := p.fileBars[fileIndex]; bar != nil {
		bar.Abort(true)
		delete(p.fileBars, fileIndex)
	}
	if result.Err == nil {
		p.setSentBytes(fileIndex, result.SizeBytes)
		p.outputError = cmp.Or(p.outputError, p.printFile(p.files[fileIndex], result))
	}
}

func (p *importProgress) printFile(file importFile, result client.ImportResult) error {
	if p.json {
		return printJSON(p.output, importOutput{
			appendOutput(result.AppendResult), file.group, file.path, result.SizeBytes, hex.EncodeToString(result.Digest),
		})
	}
	state := "saved"
	if result.Duplicate {
		state = "duplicate"
	}
	_, err := fmt.Fprintf(p.output, "%d\t%s\t%s\t%s\n", result.Offset, file.group, state, escapeText(file.path))
	return err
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
