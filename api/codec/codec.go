// Package codec is the gRPC codec that sidelog's server and client share. Its
// wire format is plain protobuf, so any gRPC implementation interoperates. It
// uses the generated vtprotobuf methods and pooled buffers, and lets the payload
// paths bypass marshalling with Raw.
package codec

import (
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

// Codec implements encoding.CodecV2.
type Codec struct{}

type vtMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// DialOptions installs the codec and its buffer pool on a client connection.
func DialOptions() []grpc.DialOption {
	return []grpc.DialOption{
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(Codec{})),
		experimental.WithBufferPool(Pool{}),
	}
}

// ServerOptions installs the codec and its buffer pool on a server.
func ServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{grpc.ForceServerCodecV2(Codec{}), experimental.BufferPool(Pool{})}
}

// Name returns the content subtype.
func (Codec) Name() string { return "proto" }

// Marshal encodes a protobuf message, or takes over the buffers of a *Raw.
func (Codec) Marshal(value any) (mem.BufferSlice, error) {
	switch message := value.(type) {
	case *Raw:
		buffers := message.buffers
		message.buffers = nil
		return buffers, nil
	case vtMessage:
		data := Pool{}.Get(message.SizeVT())
		if _, err := message.MarshalToSizedBufferVT(*data); err != nil {
			return nil, fmt.Errorf("marshal %T: %w", value, err)
		}
		return mem.BufferSlice{mem.NewBuffer(data, Pool{})}, nil
	case proto.Message:
		data, err := proto.Marshal(message)
		return mem.BufferSlice{mem.SliceBuffer(data)}, err
	default:
		return nil, fmt.Errorf("marshal %T: not a protobuf message", value)
	}
}

// Unmarshal decodes into a protobuf message, which shares no memory with data,
// or stores a reference to data in a *Raw.
func (Codec) Unmarshal(data mem.BufferSlice, value any) error {
	if raw, ok := value.(*Raw); ok {
		raw.Free()
		data.Ref()
		raw.buffers = append(raw.buffers, data...)
		return nil
	}
	buffer := data.MaterializeToBuffer(Pool{})
	defer buffer.Free()
	switch message := value.(type) {
	case vtMessage:
		return message.UnmarshalVT(buffer.ReadOnlyData())
	case proto.Message:
		return proto.Unmarshal(buffer.ReadOnlyData(), message)
	default:
		return fmt.Errorf("unmarshal %T: not a protobuf message", value)
	}
}
