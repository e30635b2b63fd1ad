//go:build !linux

package dial

import (
	"errors"
	"syscall"
	"time"
)

func measureSilence(syscall.Conn) (silence time.Duration, unansweredCount int, err error) {
	return 0, 0, errors.ErrUnsupported
}
