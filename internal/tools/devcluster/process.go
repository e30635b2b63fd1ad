package devcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
)

// Process is a child process that, on Linux, cannot outlive this process.
type Process struct {
	command *exec.Cmd
	exited  chan struct{}
	// exitError is valid once exited is closed.
	exitError error
}

// StartProcess starts command and reaps it when it exits.
func StartProcess(command *exec.Cmd) (*Process, error) {
	return startProcess(command, newProcessAttributes(), nil)
}

func startProcess(command *exec.Cmd, attributes *syscall.SysProcAttr, network *namespace) (*Process, error) {
	command.SysProcAttr = attributes
	process := &Process{command: command, exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The parent-death signal is tied to the thread that forked, so that
		// thread must live as long as the child. It stays locked, so that no
		// other goroutine runs in its namespace.
		runtime.LockOSThread()
		err := network.enter()
		if err == nil {
			err = command.Start()
		}
		started <- err
		if err == nil {
			process.exitError = command.Wait()
			close(process.exited)
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start %s: %w", command.Path, err)
	}
	return process, nil
}

// runOnDisposableThread calls action on a thread that no other goroutine uses afterwards.
func runOnDisposableThread(action func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		result <- action()
	}()
	return <-result
}

// PID returns the process ID.
func (p *Process) PID() int { return p.command.Process.Pid }

// Exited is closed once the process has exited.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// HasExited reports whether Exited is closed.
func (p *Process) HasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// Wait waits for the process to exit and returns the result of exec.Cmd.Wait.
func (p *Process) Wait() error {
	<-p.exited
	return p.exitError
}

// Signal sends signal to the process. It does nothing if the process has exited.
func (p *Process) Signal(signal os.Signal) error {
	if err := p.command.Process.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("send signal %q to process %d: %w", signal, p.PID(), err)
	}
	return nil
}

// Kill sends SIGKILL and waits for the process to exit.
func (p *Process) Kill() error {
	if err := p.Signal(os.Kill); err != nil {
		return err
	}
	<-p.exited
	return nil
}
