package devcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/milvale/sidelog/internal/storage/faultfs"
)

const (
	// stopTimeout is the time between SIGTERM and SIGKILL.
	stopTimeout  = 40 * time.Second
	logTailBytes = 4 << 10
)

// Node is one `serve` process and its successors after restarts. Calls that
// start or end one node's process must not be concurrent with each other.
type Node struct {
	Index int
	// Address is the listen address.
	Address string
	// Advertise is the address by which the cluster knows the node.
	Advertise string
	Directory string
	// SideDirectory holds side/. It is Directory unless Config.SideDirectory is set.
	SideDirectory string
	// LogPath receives the output of every run of the node.
	LogPath string
	// Command is the argument vector of the next start.
	Command []string
	// BadBlocks are unreadable for the next process only. They need Config.FaultLayer.
	BadBlocks []faultfs.BadBlock

	config      *Config
	extraArgs   []string
	reservation *PortReservation
	namespace   *namespace
	process     atomic.Pointer[Process]
}

// StartProcess starts the node without waiting for it to become ready.
func (n *Node) StartProcess() error {
	if n.IsRunning() {
		return fmt.Errorf("node %d is already running", n.Index)
	}
	logFile, err := os.OpenFile(n.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return fmt.Errorf("open the log of node %d: %w", n.Index, err)
	}
	defer logFile.Close()
	command := exec.Command(n.Command[0], n.Command[1:]...)
	if len(n.BadBlocks) > 0 {
		encoded, err := json.Marshal(n.BadBlocks)
		if err != nil {
			return err
		}
		command.Args, n.BadBlocks = append(command.Args, "--fault-bad-blocks", string(encoded)), nil
	}
	command.Stdout, command.Stderr = logFile, logFile
	// Inherited SIDELOG_* variables would set flags that Command does not show.
	command.Env = slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, "SIDELOG_") })
	command.Env = append(command.Env, n.config.Env...)
	process, err := startProcess(command, newProcessAttributes(), n.namespace)
	if err != nil {
		return fmt.Errorf("node %d: %w", n.Index, err)
	}
	n.process.Store(process)
	if n.config.OnExit != nil {
		go func() { n.config.OnExit(n, process.Wait()) }()
	}
	return nil
}

// PID returns the ID of the node's latest process.
func (n *Node) PID() int { return n.process.Load().PID() }

// Exited is closed once the node's latest process has exited.
func (n *Node) Exited() <-chan struct{} { return n.process.Load().Exited() }

// IsRunning reports whether the node has a process, which may be paused.
func (n *Node) IsRunning() bool {
	process := n.process.Load()
	return process != nil && !process.HasExited()
}

// Kill sends SIGKILL and waits for the exit. Unsynced writes survive.
func (n *Node) Kill() error {
	if !n.IsRunning() {
		return nil
	}
	return n.process.Load().Kill()
}

// Stop sends SIGTERM and waits for the exit. It kills a node that does not exit
// within stopTimeout, and does nothing to one that is not running.
func (n *Node) Stop() error {
	if !n.IsRunning() {
		return nil
	}
	process := n.process.Load()
	if err := errors.Join(process.Signal(syscall.SIGTERM), n.Resume()); err != nil {
		return err
	}
	select {
	case <-process.Exited():
		if process.Wait() != nil {
			return n.describeExit()
		}
		return nil
	case <-time.After(stopTimeout):
		return errors.Join(fmt.Errorf("node %d was killed because it did not exit within %v of SIGTERM", n.Index, stopTimeout), process.Kill())
	}
}

// Pause freezes the process with SIGSTOP, and waits until that has taken effect.
func (n *Node) Pause() error {
	if err := n.process.Load().Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	// The other threads run on until one is scheduled and takes the signal.
	for deadline := time.Now().Add(stopTimeout); n.isPausePending() && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	return nil
}

// isPausePending reports whether no thread has stopped yet. It is false on a system without /proc.
func (n *Node) isPausePending() bool {
	threads, err := procfs.AllThreads(n.PID())
	return err == nil && n.IsRunning() && !slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		status, err := thread.Stat()
		return err == nil && status.State == "T"
	})
}

// Resume continues a paused process.
func (n *Node) Resume() error { return n.process.Load().Signal(syscall.SIGCONT) }

// Restart kills the node if it is running, starts it on the same port and
// directory, and waits until it is ready.
func (n *Node) Restart(ctx context.Context) error {
	if err := n.Kill(); err != nil {
		return err
	}
	if err := n.StartProcess(); err != nil {
		return err
	}
	return n.WaitUntilReady(ctx)
}

// WaitForExit waits until the node's latest process has exited by itself.
func (n *Node) WaitForExit(ctx context.Context, timeout time.Duration) error {
	select {
	case <-n.Exited():
		return nil
	case <-ctx.Done():
		return fmt.Errorf("wait for node %d to exit: %w", n.Index, ctx.Err())
	case <-time.After(timeout):
		return fmt.Errorf("node %d did not exit within %v", n.Index, timeout)
	}
}

// CheckRunning returns an error with the end of the log if the node has exited.
func (n *Node) CheckRunning() error {
	if !n.IsRunning() {
		return fmt.Errorf("node %d exited unexpectedly; its log ends with:\n%s", n.Index, n.ReadLogTail())
	}
	return nil
}

var panicPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE|.*panic serving |.*violates Raft's rules|.*halted a replica.*panic: ).*$`)

// CheckLog finds a panic, also one that was recovered or coincided with an injected crash, and a violation of I10.
func (n *Node) CheckLog() error {
	text, err := os.ReadFile(n.LogPath)
	if line := panicPattern.Find(text); line != nil {
		return fmt.Errorf("the log of node %d has %q", n.Index, line)
	}
	return err
}

// ReadLogTail returns the last few KiB of the node's log, for error reports.
func (n *Node) ReadLogTail() string {
	logFile, err := os.Open(n.LogPath)
	if err != nil {
		return err.Error()
	}
	defer logFile.Close()
	_, _ = logFile.Seek(-logTailBytes, io.SeekEnd) // Fails on a shorter log, which is then read whole.
	tail, err := io.ReadAll(logFile)
	if err != nil {
		return err.Error()
	}
	return strings.TrimSpace(string(tail))
}

func (n *Node) describeExit() error {
	process := n.process.Load()
	<-process.Exited()
	return fmt.Errorf("node %d (%s) exited with %v; %s ends with:\n%s", n.Index, n.Address, process.command.ProcessState, n.LogPath, n.ReadLogTail())
}

// SetAddress makes the node listen on and advertise address from its next start
// on. The caller keeps address reserved.
func (n *Node) SetAddress(address string) {
	n.Address, n.Advertise = address, address
	// The last occurrence of a flag applies.
	n.Command = append(n.Command, "--listen", address, "--advertise", address)
}
