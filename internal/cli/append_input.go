package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/signal"
	"syscall"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

// inputFile is the input of `append` or `snapshot put`. Its last read fails if a record may be incomplete.
type inputFile struct {
	file *os.File
	// info is the file's state when it was opened.
	info fs.FileInfo
	// checksWriters is false for standard input, for a file that is not regular, and with --allow-open.
	checksWriters bool
	// With hasLines, a writer matters only while endsInsideLine is set.
	hasLines, endsInsideLine bool
	// With hasLines, lastBytes holds the last bytes that were read, which end at readBytes.
	lastBytes []byte
	readBytes int64
	// interrupts is nil for a regular file.
	interrupts interruptWatch
}

func openInputFile(path string, flags *appendFlags) (_ *inputFile, err error) {
	input := &inputFile{file: os.Stdin, hasLines: flags.hasLines}
	if path != "-" {
		if input.file, err = os.Open(path); err != nil {
			return nil, err
		}
	}
	if input.info, err = input.file.Stat(); err != nil {
		_ = input.file.Close() // Nothing was written.
		return nil, err
	}
	input.checksWriters = path != "-" && input.info.Mode().IsRegular() && !flags.allowsOpenFile
	if !input.info.Mode().IsRegular() {
		input.interrupts = startInterruptWatch()
	}
	return input, nil
}

func (f *inputFile) close() {
	signal.Stop(f.interrupts)
	_ = f.file.Close() // Nothing was written.
}

func (f *inputFile) checkNoWriter() error {
	if !f.checksWriters {
		return nil
	}
	if err := client.CheckNoWriter(f.file); err != nil {
		return fmt.Errorf("%w, or pass --allow-open", err)
	}
	return nil
}

// checkComplete fails if the file has a writer, has grown beyond the readBytes that are sent, or, without lines, was written to.
func (f *inputFile) checkComplete(readBytes int64) error {
	if err := f.checkNoWriter(); err != nil || !f.checksWriters {
		return err
	}
	info, err := f.file.Stat()
	// Files of /sys report more bytes than they have.
	if err == nil && info.Size() > max(readBytes, f.info.Size()) {
		return fmt.Errorf("file %q grew from %d to %d bytes during the append; try again once it is complete, or pass --allow-open", f.file.Name(), readBytes, info.Size())
	}
	if err == nil && !f.hasLines && !info.ModTime().Equal(f.info.ModTime()) {
		return fmt.Errorf("file %q changed during the append; try again once it is complete, or pass --allow-open", f.file.Name())
	}
	return err
}

// checkContinuation fails if the file was shortened or rewritten before the read that returned data.
func (f *inputFile) checkContinuation(data []byte) error {
	const comparedBytes = 4096
	info, err := f.file.Stat()
	if err != nil {
		return err
	}
	// A file of /proc or /sys has new bytes at each read, and keeps its modification time.
	if !info.ModTime().Equal(f.info.ModTime()) {
		current := make([]byte, len(f.lastBytes))
		count, err := f.file.ReadAt(current, f.readBytes-int64(len(current)))
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if !bytes.Equal(current[:count], f.lastBytes) {
			return fmt.Errorf("file %q changed during the append, before byte %d", f.file.Name(), f.readBytes)
		}
	}
	f.lastBytes = append(f.lastBytes, data[max(0, len(data)-comparedBytes):]...)
	f.lastBytes, f.readBytes = f.lastBytes[max(0, len(f.lastBytes)-comparedBytes):], f.readBytes+int64(len(data))
	return nil
}

func (f *inputFile) Read(buffer []byte) (int, error) {
	count, err := f.file.Read(buffer)
	if f.checksWriters && f.hasLines {
		if err := f.checkContinuation(buffer[:count]); err != nil {
			return 0, err
		}
	}
	if count > 0 {
		f.endsInsideLine = buffer[count-1] != '\n'
	}
	if err == io.EOF && f.checksWriters && (f.endsInsideLine || !f.hasLines) { //nolint:errorlint // Only io.EOF itself is a regular end.
		readBytes, seekError := f.file.Seek(0, io.SeekCurrent)
		err = cmp.Or(seekError, f.checkComplete(readBytes), err)
	} else if err == io.EOF && f.interrupts != nil { //nolint:errorlint // As above.
		err = cmp.Or(f.interrupts.checkNoInterrupt(), err)
	}
	return count, err
}

func (f *inputFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.file.ReadAt(buffer, offset)
	if sizeBytes := f.info.Size(); offset+int64(count) == sizeBytes {
		err = cmp.Or(f.checkComplete(sizeBytes), err)
	}
	return count, err
}

// inputSpool is an unlinked temporary copy of an input that can be read only once. Its error matters only if the copy is needed.
type inputSpool struct {
	file      *os.File
	sizeBytes int64
	err       error
}

func newInputSpool() *inputSpool {
	spool := &inputSpool{}
	if spool.file, spool.err = os.CreateTemp("", "sidelog-input-"); spool.err == nil {
		spool.err = os.Remove(spool.file.Name())
	}
	return spool
}

func (s *inputSpool) Write(data []byte) (int, error) {
	if s.sizeBytes += int64(len(data)); s.err == nil {
		_, s.err = s.file.Write(data)
	}
	return len(data), nil
}

// uploadStream sends the input as it arrives. A node ends an upload whose input pauses, and a
// leader may fail. The rest of the input is then awaited, and the record is sent from its copy.
func (in appendInput) uploadStream(ctx context.Context, options []client.AppendOption) (client.AppendResult, error) {
	spool := newInputSpool()
	defer spool.file.Close()
	input := io.TeeReader(watchedReader{in.openStream(ctx), in.watchdog}, spool)
	return in.group.UploadStream(ctx, spooledInput{input, spool, watchedReaderAt{spool.file, in.watchdog}}, options...)
}

// spooledInput is a stream whose bytes are also written to spool, which copy reads.
type spooledInput struct {
	io.Reader
	spool *inputSpool
	copy  io.ReaderAt
}

// ReplayUpload is called by UploadStream for each retry that needs the bytes again.
func (in spooledInput) ReplayUpload() (io.Reader, error) {
	// The limit keeps an endless input from filling the disk.
	switch _, err := io.CopyN(io.Discard, in, api.DefaultMaxRecordBytes+1); {
	case err == nil:
		return nil, api.Refusedf(api.Code_CODE_UNAVAILABLE, "the rest of its source exceeds the limit of %d bytes for a temporary copy", api.DefaultMaxRecordBytes)
	case err != io.EOF: //nolint:errorlint // Only io.EOF itself is a regular end.
		return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "read upload source: %v", err)
	case in.spool.err != nil:
		return nil, api.Refusedf(api.Code_CODE_UNAVAILABLE, "its temporary copy failed: %v", in.spool.err)
	}
	return io.NewSectionReader(in.copy, 0, in.spool.sizeBytes), nil
}

// interruptSignals cancel a command.
var interruptSignals = []os.Signal{os.Interrupt, syscall.SIGTERM}

// interruptWatch tells the end of a pipe from an interrupt that has also ended its writer.
// The command's context is cancelled too late for that: the input may be sent by then.
type interruptWatch chan os.Signal

func startInterruptWatch() interruptWatch {
	watch := make(interruptWatch, 1)
	signal.Notify(watch, interruptSignals...)
	return watch
}

// checkNoInterrupt fails if an interrupt was sent to this process. Pending signals are
// delivered in the order of their numbers, so it waits for a harmless one with a higher number.
func (w interruptWatch) checkNoInterrupt() error {
	barrier := make(chan os.Signal, 1)
	signal.Notify(barrier, syscall.SIGWINCH)
	defer signal.Stop(barrier)
	if err := syscall.Kill(os.Getpid(), syscall.SIGWINCH); err != nil {
		return err
	}
	if <-barrier; len(w) > 0 {
		return errors.New("an interrupt has ended the input, which may be incomplete")
	}
	return nil
}
