//go:build !linux

package bench

import "os"

// The probe uses direct I/O and huge pages only on Linux.

func enableDirectIO(*os.File) {}

func requestHugePages([]byte) {}
