package chaos

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDegradedNode(t *testing.T) {
	for _, name := range []string{"delay", "slow-link", "flap", "stall", "unwritable-side", "trickle"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newTestConfig(t)
			config.Faults, config.NodeCount, config.Duration = []string{name}, 3, 50*time.Millisecond
			require.Positive(t, requireCleanRun(t, config).FaultCounts[name])
		})
	}
}

func TestSlowLinkDelaysAndKeepsEveryByte(t *testing.T) {
	n := newNetwork()
	defer n.close()
	n.slowLinks.Store(1, &slowLink{delay: 50 * time.Millisecond, timePerByte: 100})
	sent := bytes.Repeat([]byte("0123456789"), 50000)
	destination, receiver := net.Pipe()
	startTime := time.Now()
	n.tasks.Go(func() { n.forwardStream(destination, bytes.NewReader(sent), link{0, 1}) })
	received, err := io.ReadAll(receiver)
	require.NoError(t, err)
	require.Equal(t, sent, received)
	require.GreaterOrEqual(t, time.Since(startTime), 100*time.Millisecond)
}
