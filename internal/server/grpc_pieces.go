package server

// gRPC gives a client the flow-control credit for a whole read at once, and then sends nothing until that
// is complete. On a slow link, the client's keepalive and the node's idle timeouts would end a message
// whose bytes move. So a message is read in pieces, each of which returns credit. They grow with the connection's rate.

import (
	"time"

	"google.golang.org/grpc/mem"
)

const (
	// pieceBytes is the amount for which gRPC returns the credit of initialWindowBytes.
	pieceBytes = initialWindowBytes / 4
	// A connection is fast for fastValidity after a call has read fastSampleBytes within fastSampleTime.
	// Only half of those can have waited in its window.
	fastSampleBytes = 2 * initialWindowBytes
	fastSampleTime  = time.Second
	fastValidity    = 5 * time.Second
	fastPieceTime   = 2 * time.Second
)

// readSample counts the bytes that a call has read since startTime.
type readSample struct {
	sizeBytes int64
	startTime time.Time
}

// fastRate is the result of a fast readSample.
type fastRate struct {
	// pieceBytes take fastPieceTime at that rate.
	pieceBytes int64
	expiryTime time.Time
}

// readPieces reads the body of a message of sizeBytes.
func (c *grpcCall) readPieces(sizeBytes int64) (body mem.BufferSlice, _ error) {
	for remainingBytes := sizeBytes; remainingBytes > 0; {
		readBytes := min(remainingBytes, pieceBytes)
		if rate := c.caller.fastRate.Load(); rate != nil && time.Now().Before(rate.expiryTime) {
			if readBytes = min(remainingBytes, rate.pieceBytes); c.hasManyRequests {
				c.growWindowIfBusy(readBytes)
			}
		}
		piece, err := c.readPiece(readBytes)
		if err != nil || readBytes == sizeBytes {
			body.Free()
			return piece, err
		}
		body, remainingBytes = append(body, piece...), remainingBytes-readBytes
		if c.onPiece != nil {
			c.onPiece()
		}
	}
	return body, nil
}

func (c *grpcCall) readPiece(sizeBytes int64) (mem.BufferSlice, error) {
	if time.Since(c.sample.startTime) > fastSampleTime {
		c.sample = readSample{startTime: time.Now()}
	}
	piece, err := c.transport.Read(int(sizeBytes))
	if err != nil {
		return nil, err
	}
	c.activity.Record()
	if c.sample.sizeBytes += sizeBytes; c.sample.sizeBytes < fastSampleBytes {
		return piece, nil
	}
	if duration := time.Since(c.sample.startTime); duration <= fastSampleTime {
		c.caller.fastRate.Store(&fastRate{c.sample.sizeBytes * int64(fastPieceTime/max(duration, time.Millisecond)), time.Now().Add(fastValidity)})
	}
	c.sample = readSample{}
	return piece, nil
}
