//go:build !linux

package sidestore

// Other systems use buffered I/O, which gains nothing from huge pages.

func mapSlab() *slab      { return nil }
func (*slab) freeMemory() {}
