package codec

import (
	"bytes"
	"encoding/binary"
	"errors"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
)

// dataField is the field number of UploadRequest.data and ReadRecordResponse.data.
const dataField = 2

// ErrNotData is the error of BorrowData for a message that has other fields than data.
var ErrNotData = errors.New("the message is not a data message")

// Raw is an encoded message in pooled buffers. Pass a *Raw to SendMsg or
// RecvMsg to move payload bytes without an allocation or an extra copy.
//
// SendMsg consumes the message. After RecvMsg, call Free, or reuse the Raw in
// the next RecvMsg. The zero value is an empty message.
type Raw struct {
	buffers mem.BufferSlice
}

// NewRaw returns the message that buffers encode. It takes ownership of them.
func NewRaw(buffers mem.BufferSlice) *Raw { return &Raw{buffers: buffers} }

// NewDataMessage returns the UploadRequest or ReadRecordResponse that has only
// the data field. It takes ownership of data, which must come from Pool.Get.
func NewDataMessage(data *[]byte) *Raw {
	return &Raw{buffers: mem.BufferSlice{mem.SliceBuffer(encodeDataHeader(len(*data))), mem.NewBuffer(data, Pool{})}}
}

func encodeDataHeader(sizeBytes int) []byte {
	header := protowire.AppendTag(make([]byte, 0, 1+binary.MaxVarintLen32), dataField, protowire.BytesType)
	return protowire.AppendVarint(header, uint64(sizeBytes))
}

// OpenData positions reader at the value of the data field and returns true if
// the message is an UploadRequest or ReadRecordResponse with only that field.
// The reader holds its own reference to the buffers until it is drained, reset
// or closed.
func (r *Raw) OpenData(reader *mem.Reader) bool {
	var prefix [1 + binary.MaxVarintLen32]byte
	prefixBytes := r.buffers.CopyTo(prefix[:])
	if prefixBytes < 2 {
		return false
	}
	sizeBytes, varintBytes := protowire.ConsumeVarint(prefix[1:prefixBytes])
	if varintBytes < 0 || sizeBytes != uint64(r.Len()-1-varintBytes) {
		return false
	}
	header := prefix[:1+varintBytes]
	if !bytes.Equal(header, encodeDataHeader(int(sizeBytes))) {
		return false
	}
	reader.Reset(r.buffers)
	_, err := reader.Discard(len(header))
	return err == nil
}

// BorrowData passes use the value of the data field, which is valid only during the call. It copies
// nothing for a message of NewDataMessage. A message that OpenData does not accept is an error.
func (r *Raw) BorrowData(use func(data []byte) error) error {
	var reader mem.Reader
	if !r.OpenData(&reader) {
		return ErrNotData
	}
	defer reader.Close()
	if last := r.buffers[len(r.buffers)-1].ReadOnlyData(); len(last) >= reader.Remaining() {
		return use(last[len(last)-reader.Remaining():])
	}
	return r.Borrow(func(encoded []byte) error { return use(encoded[len(encoded)-reader.Remaining():]) })
}

// Len returns the encoded size in bytes.
func (r *Raw) Len() int { return r.buffers.Len() }

// Decode unmarshals the message into a protobuf message.
func (r *Raw) Decode(message any) error { return Codec{}.Unmarshal(r.buffers, message) }

// Borrow passes use the encoded message, which is valid only during the call.
func (r *Raw) Borrow(use func(encoded []byte) error) error {
	buffer := r.buffers.MaterializeToBuffer(Pool{})
	defer buffer.Free()
	return use(buffer.ReadOnlyData())
}

// CopyBytes returns the encoded message in a new slice.
func (r *Raw) CopyBytes() []byte { return r.buffers.Materialize() }

// Free releases the buffers.
func (r *Raw) Free() {
	r.buffers.Free()
	r.buffers = nil
}
