//go:build !linux

package tcpwindow

import (
	"errors"
	"time"
)

func readCounters(uintptr) (receivedBytes uint64, minRoundTrip time.Duration, err error) {
	return 0, 0, errors.ErrUnsupported
}

func setWindow(uintptr, int) error { return errors.ErrUnsupported }
