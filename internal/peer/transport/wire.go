package transport

// Wire formats. Integers are little-endian and checksums are CRC-32C.
//
//	message: length u32 | body checksum u32 | protobuf body
//	ping:    position 16 B | timestamp u64 | health u32 | checksum u32
//	clock:   Unix microseconds i64 | checksum u32; follows each ping reply
//	frame:   position 16 B | length u32 | body checksum u32 | header checksum u32 | body

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"time"
)

const (
	// Magic starts every peer connection. No HTTP, HTTP/2 or TLS stream starts with its first byte.
	Magic = "\x00SIDELOG"
	// MaxFrameBytes limits a frame passed to Send.
	MaxFrameBytes = 64 << 20

	messageHeaderBytes = 8
	pingBytes          = 32
	frameHeaderBytes   = 28

	healthStalledBit      = 1 << 8
	healthDrainingBit     = 1 << 9
	healthPayloadsFailBit = 1 << 10
	healthDegradedBit     = 1 << 11
	// Health.ProducerLimitSteps has the highest byte.
	healthProducerShift = 24
)

// ErrMalformed is wrapped by the errors for input that violates the protocol.
var ErrMalformed = errors.New("malformed peer input")

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, checksumTable) }

func verifyChecksum(subject string, data []byte, expected uint32) error {
	if actual := computeChecksum(data); actual != expected {
		return fmt.Errorf("%w: %s has checksum %08x, expected %08x", ErrMalformed, subject, actual, expected)
	}
	return nil
}

// appendTrailer appends the checksum of buffer[start:].
func appendTrailer(buffer []byte, start int) []byte {
	return binary.LittleEndian.AppendUint32(buffer, computeChecksum(buffer[start:]))
}

func verifyTrailer(subject string, data []byte) error {
	end := len(data) - crc32.Size
	return verifyChecksum(subject, data[:end], binary.LittleEndian.Uint32(data[end:]))
}

// Message is a protobuf message with vtprotobuf methods.
type Message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// WriteMessage writes a checksummed message in one call to writer.
func WriteMessage(writer io.Writer, message Message) error {
	body, err := message.MarshalVT()
	if err != nil {
		return fmt.Errorf("encode %T: %w", message, err)
	}
	buffer := make([]byte, 0, messageHeaderBytes+len(body))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(body)))
	buffer = binary.LittleEndian.AppendUint32(buffer, computeChecksum(body))
	_, err = writer.Write(append(buffer, body...))
	return err
}

// ReadMessage reads one message of at most maxBytes, and nothing after it.
func ReadMessage(reader io.Reader, message Message, maxBytes int) error {
	var header [messageHeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return err
	}
	sizeBytes := binary.LittleEndian.Uint32(header[:])
	if int64(sizeBytes) > int64(maxBytes) {
		return fmt.Errorf("%w: message of %d bytes exceeds the limit of %d", ErrMalformed, sizeBytes, maxBytes)
	}
	body := make([]byte, sizeBytes)
	if _, err := io.ReadFull(reader, body); err != nil {
		return err
	}
	if err := verifyChecksum("message", body, binary.LittleEndian.Uint32(header[4:])); err != nil {
		return err
	}
	if err := message.UnmarshalVT(body); err != nil {
		return fmt.Errorf("%w: decode %T: %w", ErrMalformed, message, err)
	}
	return nil
}

func appendSyncPosition(buffer []byte, position SyncPosition) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, position.BootID)
	return binary.LittleEndian.AppendUint64(buffer, position.SyncCount)
}

func decodeSyncPosition(data []byte) SyncPosition {
	return SyncPosition{BootID: binary.LittleEndian.Uint64(data), SyncCount: binary.LittleEndian.Uint64(data[8:])}
}

func encodeHealth(health Health) uint32 {
	bits := uint32(health.Space) | uint32(health.ProducerLimitSteps)<<healthProducerShift
	if health.Stalled {
		bits |= healthStalledBit
	}
	if health.PayloadsFail {
		bits |= healthPayloadsFailBit
	}
	if health.Draining {
		bits |= healthDrainingBit
	}
	if health.Degraded {
		bits |= healthDegradedBit
	}
	return bits
}

func decodeHealth(bits uint32) Health {
	return Health{
		Space: uint8(bits), ProducerLimitSteps: uint8(bits >> healthProducerShift),
		Stalled: bits&healthStalledBit != 0, Draining: bits&healthDrainingBit != 0,
		PayloadsFail: bits&healthPayloadsFailBit != 0, Degraded: bits&healthDegradedBit != 0,
	}
}

// ping is both the request and the reply on a liveness connection.
type ping struct {
	position SyncPosition
	// timestamp is on the dialer's clock. The reply repeats it.
	timestamp time.Duration
	health    uint32
}

func appendPing(buffer []byte, message ping) []byte {
	start := len(buffer)
	buffer = appendSyncPosition(buffer, message.position)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(message.timestamp))
	buffer = binary.LittleEndian.AppendUint32(buffer, message.health)
	return appendTrailer(buffer, start)
}

func writePing(writer io.Writer, message ping) error {
	_, err := writer.Write(appendPing(make([]byte, 0, pingBytes), message))
	return err
}

func readPing(reader io.Reader) (ping, error) {
	var data [pingBytes]byte
	if _, err := io.ReadFull(reader, data[:]); err != nil {
		return ping{}, err
	}
	return ping{
		position:  decodeSyncPosition(data[:]),
		timestamp: time.Duration(binary.LittleEndian.Uint64(data[16:])),
		health:    binary.LittleEndian.Uint32(data[24:]),
	}, verifyTrailer("ping", data[:])
}

// frameHeader has its own checksum, so a damaged length allocates nothing.
type frameHeader struct {
	position  SyncPosition
	sizeBytes int
	checksum  uint32
}

func appendFrameHeader(buffer []byte, position SyncPosition, frame []byte) []byte {
	start := len(buffer)
	buffer = appendSyncPosition(buffer, position)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(frame)))
	buffer = binary.LittleEndian.AppendUint32(buffer, computeChecksum(frame))
	return appendTrailer(buffer, start)
}

func decodeFrameHeader(data *[frameHeaderBytes]byte) (frameHeader, error) {
	if err := verifyTrailer("frame header", data[:]); err != nil {
		return frameHeader{}, err
	}
	sizeBytes := binary.LittleEndian.Uint32(data[16:])
	if sizeBytes > MaxFrameBytes {
		return frameHeader{}, fmt.Errorf("%w: frame of %d bytes exceeds the limit of %d", ErrMalformed, sizeBytes, MaxFrameBytes)
	}
	return frameHeader{
		position:  decodeSyncPosition(data[:]),
		sizeBytes: int(sizeBytes),
		checksum:  binary.LittleEndian.Uint32(data[20:]),
	}, nil
}
