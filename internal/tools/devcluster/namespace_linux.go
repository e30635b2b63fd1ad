package devcluster

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// RunIsolated runs command in new user and network namespaces, where it can call
// NewNetwork and has no privileges over this machine's network. The end of ctx
// sends SIGTERM.
func RunIsolated(ctx context.Context, command *exec.Cmd) error {
	attributes := newProcessAttributes()
	attributes.Cloneflags = unix.CLONE_NEWUSER | unix.CLONE_NEWNET
	attributes.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
	attributes.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	process, err := startProcess(command, attributes, nil)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNoNamespaces, err)
	}
	defer context.AfterFunc(ctx, func() { _ = process.Signal(syscall.SIGTERM) })()
	return process.Wait()
}

// openNamespace returns a new network namespace if isNew is set, or else that of this process.
func openNamespace(isNew bool) (*namespace, error) {
	n := &namespace{}
	err := runOnDisposableThread(func() (err error) {
		if isNew {
			err = unix.Unshare(unix.CLONE_NEWNET)
		}
		if err == nil {
			n.file, err = os.Open("/proc/thread-self/ns/net")
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNoNamespaces, err)
	}
	return n, nil
}

// enter moves the calling thread, which must stay locked until it exits, into the namespace.
func (n *namespace) enter() error {
	if n == nil {
		return nil
	}
	return os.NewSyscallError("setns", unix.Setns(int(n.file.Fd()), unix.CLONE_NEWNET))
}

// createTAP creates a device in the calling thread's namespace. Its packets keep
// their offload header, so that one read carries up to 64 KiB.
func createTAP(name string) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("%w; delay and loss also need /dev/net/tun: %w", ErrNoNamespaces, err)
	}
	request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	if err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err == nil {
		err = unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4)
	}
	if err != nil {
		_ = unix.Close(fd)
		return nil, fmt.Errorf("create TAP device %s: %w", name, err)
	}
	return os.NewFile(uintptr(fd), name), nil
}
