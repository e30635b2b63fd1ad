package client

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A proxy that waits for the whole HTTP/2 preface never answers the handshake.
func TestUnansweredPayloadDialIsNotRepeatedByEachCall(t *testing.T) {
	for _, callTimeout := range []time.Duration{payloadDialTimeout / 2, 2 * payloadDialTimeout} {
		synctest.Test(t, func(t *testing.T) {
			dialCount := 0
			c := &Client{config: Config{Dial: func(context.Context, string) (net.Conn, error) {
				dialCount++
				conn, _ := net.Pipe()
				return conn, nil
			}}}
			n := &node{client: c}
			n.sockets[transferConnection], _ = net.Pipe()
			acquire := func() {
				ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
				defer cancel()
				require.Nil(t, n.acquirePayloadConn(ctx, 1))
			}
			acquire()
			acquire()
			require.Equal(t, 1, dialCount)
			time.Sleep(payloadRedialDelay)
			acquire()
			require.Equal(t, 2, dialCount)
			require.Zero(t, n.payloads.connCount)
		})
	}
}
