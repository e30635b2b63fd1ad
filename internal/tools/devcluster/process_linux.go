package devcluster

import "syscall"

// newProcessAttributes makes the kernel kill the child when its parent thread
// dies. Its own process group keeps a terminal's Ctrl-C from reaching it, so
// that the parent decides how it stops.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
