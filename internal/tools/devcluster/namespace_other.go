//go:build !linux

package devcluster

import (
	"context"
	"os"
	"os/exec"
)

// RunIsolated fails, because only Linux has network namespaces.
func RunIsolated(context.Context, *exec.Cmd) error { return ErrNoNamespaces }

func openNamespace(bool) (*namespace, error) { return nil, ErrNoNamespaces }

func (*namespace) enter() error { return nil }

func createTAP(string) (*os.File, error) { return nil, ErrNoNamespaces }
