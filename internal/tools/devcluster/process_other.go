//go:build !linux

package devcluster

import "syscall"

// newProcessAttributes leaves the child in its parent's process group: without
// a parent-death signal, a signal to that group is what ends both.
func newProcessAttributes() *syscall.SysProcAttr { return nil }
