package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/signal"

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
