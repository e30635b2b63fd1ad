package transfer

import (
	"net"
	"slices"
	"time"

	"github.com/milvale/sidelog/internal/peer/transport"
)

// A progressConn must read readStepBytes, or write writeStepBytes, in each peerTimeout.
// On a congested link, where streams pause for retransmissions, it has transport.CongestedTimeout for each read or step.
const (
	readStepBytes  = 32 << 10
	writeStepBytes = 64 << 10
)

// progressConn extends its deadlines while bytes move, so that a chunk or message on a slow link may take longer than peerTimeout.
type progressConn struct {
	net.Conn
	// readBytes counts the bytes since the last extension.
	readBytes int
}

func (c *progressConn) Read(data []byte) (int, error) {
	if transport.IsCongested(c.Conn) {
		if err := c.SetReadDeadline(time.Now().Add(transport.CongestedTimeout)); err != nil {
			return 0, err
		}
	}
	sizeBytes, err := c.Conn.Read(data)
	if c.readBytes += sizeBytes; err == nil && c.readBytes >= readStepBytes {
		c.readBytes, err = 0, c.SetReadDeadline(time.Now().Add(peerTimeout))
	}
	return sizeBytes, err
}

func (c *progressConn) Write(data []byte) (writtenBytes int, _ error) {
	for step := range slices.Chunk(data, writeStepBytes) {
		timeout := peerTimeout
		if transport.IsCongested(c.Conn) {
			timeout = transport.CongestedTimeout
		}
		if err := c.SetWriteDeadline(time.Now().Add(timeout)); err != nil {
			return writtenBytes, err
		}
		sizeBytes, err := c.Conn.Write(step)
		if writtenBytes += sizeBytes; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}
