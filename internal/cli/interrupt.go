package cli

import (
	"errors"
	"os"
	"os/signal"
	"syscall"
)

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
