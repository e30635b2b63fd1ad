package rpc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
)

// This file is the wire format of a payload connection, which carries the data of one
// Upload or ReadRecord call at a time, beside the call's gRPC stream. gRPC copies each received byte twice,
// in frames of 16 KiB. Here the kernel copies it straight into the buffer that goes to the disk or the caller.
//
//	client: PayloadMagic | endpoint ID u64     what the gRPC stream has named: a node process and a certificate name
//	node:   answerMagic | connection ID u64    or it closes the connection
//	then, for each call that names the connection ID, from the sender of the record:
//	        (length u32 | data)... | length 0
//
// Integers are big-endian. The record's digest covers the data, so frames have no checksum.
// Everything else, including every error, stays on the gRPC stream. A call that fails closes the connection.

const (
	// PayloadMagic starts a payload connection. No HTTP, HTTP/2, TLS or peer stream starts with its first byte.
	PayloadMagic = "\x01SIDELOG"
	// answerMagic tells a node from a proxy that answers with an HTTP status or with HTTP/2 settings.
	answerMagic = "\x02SIDELOG"
	// PayloadProtocol is the ALPN identifier of a payload connection.
	PayloadProtocol = "sidelog-payload"

	headerBytes = 4
)

func appendID(prefix string, id uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(prefix), id)
}

// readExpected fails unless the next bytes of conn are expected.
func readExpected(conn io.Reader, expected []byte) error {
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(conn, actual)
	if err == nil && !bytes.Equal(actual, expected) {
		err = fmt.Errorf("payload connection starts with %x, expected %x", actual, expected)
	}
	return err
}

// OpenPayloadConnection is the client's side of the handshake.
func OpenPayloadConnection(conn io.ReadWriter, endpointID uint64) (connectionID uint64, err error) {
	if _, err := conn.Write(appendID(PayloadMagic, endpointID)); err != nil {
		return 0, err
	}
	if err = readExpected(conn, []byte(answerMagic)); err == nil {
		err = binary.Read(conn, binary.BigEndian, &connectionID)
	}
	return connectionID, err
}

// AcceptPayloadConnection is the node's side of the handshake. It fails unless the client names endpointID.
func AcceptPayloadConnection(conn io.ReadWriter, endpointID, connectionID uint64) error {
	err := readExpected(conn, appendID(PayloadMagic, endpointID))
	if err == nil {
		_, err = conn.Write(appendID(answerMagic, connectionID))
	}
	return err
}

// WriteFrame sends data in one system call if conn is a TCP connection. Empty data ends the call's frames.
func WriteFrame(conn io.Writer, data []byte) error {
	_, err := (&net.Buffers{binary.BigEndian.AppendUint32(nil, uint32(len(data))), data}).WriteTo(conn)
	return err
}

// FrameReader reads the frames of consecutive calls from Source, without a buffer.
type FrameReader struct {
	Source io.Reader
	header [headerBytes]byte
	// remainingBytes is the unread part of the current frame, if hasHeader.
	remainingBytes int
	hasHeader      bool
}

// WaitForFrame returns the number of unread bytes in the current frame, which is 0 only at the end of a call's frames.
func (r *FrameReader) WaitForFrame() (remainingBytes int, err error) {
	if !r.hasHeader {
		if _, err := io.ReadFull(r.Source, r.header[:]); err != nil {
			return 0, convertEOF(err)
		}
		r.remainingBytes, r.hasHeader = int(binary.BigEndian.Uint32(r.header[:])), true
	}
	return r.remainingBytes, nil
}

// IsWithinFrame reports whether the last Read has left bytes of its frame.
func (r *FrameReader) IsWithinFrame() bool { return r.remainingBytes > 0 }

// Read returns io.EOF once at the end of each call's frames, and never because Source has ended.
func (r *FrameReader) Read(buffer []byte) (int, error) {
	remainingBytes, err := r.WaitForFrame()
	if err != nil {
		return 0, err
	}
	if remainingBytes == 0 {
		r.hasHeader = false
		return 0, io.EOF
	}
	sizeBytes, err := r.Source.Read(buffer[:min(len(buffer), remainingBytes)])
	r.remainingBytes -= sizeBytes
	r.hasHeader = r.remainingBytes > 0
	return sizeBytes, convertEOF(err)
}

func convertEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
