package sidestore

import (
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// mapSlab returns nil if mmap fails. The mapping is removed once the slab and
// its chunks are unreachable.
func mapSlab() *slab {
	// Only an aligned range can be a huge page. The rest is never touched.
	mapping, err := unix.Mmap(-1, 0, 2*slabBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil
	}
	offset := int(-uintptr(unsafe.Pointer(&mapping[0])) % slabBytes)
	s := &slab{data: mapping[offset : offset+slabBytes]}
	_ = unix.Madvise(s.data, unix.MADV_HUGEPAGE) // Small pages are only slower.
	runtime.AddCleanup(s, func(mapping []byte) { _ = unix.Munmap(mapping) }, mapping)
	return s
}

// freeMemory returns the pages without waiting for the garbage collector.
func (s *slab) freeMemory() { _ = unix.Madvise(s.data, unix.MADV_DONTNEED) }
