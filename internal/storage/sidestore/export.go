package sidestore

import (
	"cmp"
	"context"
	"os"

	"golang.org/x/sys/unix"

	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/disk"
)

// Export creates name in directory as a hard link to the payload's file. It replaces no file, and does not sync directory.
//
// The file becomes read-only, so disk.GetUnsharedSize fails for it from then on: it is not recycled or shortened
// even under a consumer that has opened and removed its link. The pin prevents both until then (I2).
func (p *Payload) Export(ctx context.Context, directory *os.File, name string) error {
	s := p.store
	var sharingErr, linkErr error
	err := p.useName(func(source string) error {
		_, sharingErr = disk.GetUnsharedSize(s.fs, s.getPath(source))
		return s.checkFileSize(source, p.PayloadInfo())
	})
	if err == nil && sharingErr != nil { // An earlier consumer may have altered the file.
		err = p.ReadChunks(ctx, s.verifyPool, 0, len(p.PayloadInfo().ChunkChecksums), scheduler.ClassRead, func(int, *Chunk) error { return nil })
	}
	if err != nil {
		return err
	}
	var file *os.File
	defer func() { _ = file.Close() }() // Nothing was written, and Close accepts nil.
	err = p.useName(func(source string) (err error) {
		if file, err = os.Open(s.getPath(source)); err != nil {
			return err
		}
		info, err := file.Stat()
		if err != nil {
			return err
		}
		// linkErr may concern directory, so it is no evidence of damage.
		if linkErr = cmp.Or(ctx.Err(), file.Chmod(info.Mode()&^0o222)); linkErr == nil {
			linkErr = os.NewSyscallError("link", unix.Linkat(unix.AT_FDCWD, file.Name(), int(directory.Fd()), name, 0))
		}
		return nil
	})
	if err = cmp.Or(err, linkErr); err != nil {
		return err
	}
	return file.Sync() // The file's inode holds the mode and the link count.
}

// useName runs use, which reads the named file, while no rename or repair can change that name.
func (p *Payload) useName(use func(name string) error) error {
	s, state := p.store, p.state
	s.mu.Lock()
	p.assertPinnedLocked()
	s.waitForIOLocked(state)
	generation, err := state.generation, s.getFailure()
	if err == nil {
		name := state.listNames()[0]
		err = s.runIOLocked(&state.busy, func() error { return use(name) })
	}
	s.mu.Unlock()
	return s.recordReadError(state, generation, err)
}
