package client

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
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

// A firewall passes the handshake, and then drops every packet.
func TestStalledPayloadConnectionSuspendsThePool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{client: &Client{}, creationTime: time.Now()}
		cancelCallAfter := func(duration time.Duration) (redialDelay time.Duration) {
			ctx, cancel := context.WithCancel(t.Context())
			socket, _ := net.Pipe()
			(&payloadStream{ctx: ctx, node: n}).holdConn(&payloadConn{Conn: socket, socket: socket})
			time.Sleep(duration)
			cancel()
			synctest.Wait()
			return time.Until(n.payloads.redialTime)
		}
		require.Negative(t, cancelCallAfter(payloadStallTime/2))
		require.Equal(t, payloadRedialDelay, cancelCallAfter(2*payloadStallTime))
		require.Equal(t, 2*payloadRedialDelay, cancelCallAfter(2*payloadRedialDelay))
		require.Equal(t, payloadRedialDelay, cancelCallAfter(2*maxPayloadRedialDelay))

		socket, _ := net.Pipe()
		download := &downloadStream{payloadStream: payloadStream{ctx: t.Context(), node: n}}
		download.frames.Source = timeoutReader{countingConn{socket, &n.receivedBytes[transferConnection]}}
		startTime := time.Now()
		require.Equal(t, api.Code_CODE_UNAVAILABLE, api.GetCode(download.receiveFrame(nil)))
		require.Equal(t, payloadReadTimeout, time.Since(startTime))
	})
}
