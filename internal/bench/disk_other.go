//go:build !linux

package bench

import "os"

// prepareProbeFile does nothing: the probe uses direct I/O only on Linux.
func prepareProbeFile(*os.File) {}
