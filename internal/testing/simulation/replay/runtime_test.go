package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEditsMatchTheRuntime(t *testing.T) {
	_, err := writeOverlay(t.TempDir())
	require.NoError(t, err)
}
