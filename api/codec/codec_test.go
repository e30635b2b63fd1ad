package codec_test

import (
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/api/codec"
)

func generateBytes(sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(data)
	return data
}

// receiveRaw decodes encoded as gRPC would deliver it, split into several buffers.
func receiveRaw(t *testing.T, encoded []byte) *codec.Raw {
	split := min(len(encoded), 2)
	buffers := mem.BufferSlice{mem.Copy(encoded[:split], codec.Pool{}), mem.Copy(encoded[split:], codec.Pool{})}
	defer buffers.Free()
	raw := &codec.Raw{}
	require.NoError(t, codec.Codec{}.Unmarshal(buffers, raw))
	t.Cleanup(raw.Free)
	return raw
}

func TestMessagesRoundTrip(t *testing.T) {
	for _, message := range []proto.Message{
		&api.AppendRequest{},
		&api.AppendRequest{Group: "g", Records: []*api.NewRecord{{Data: generateBytes(70000)}}},
		&grpc_health_v1.HealthCheckRequest{Service: "a message without vtprotobuf methods"},
	} {
		encoded, err := codec.Codec{}.Marshal(message)
		require.NoError(t, err)
		decoded := message.ProtoReflect().New().Interface()
		require.NoError(t, codec.Codec{}.Unmarshal(encoded, decoded))
		require.True(t, proto.Equal(message, decoded))
	}
}

func TestDataMessageIsPlainProtobuf(t *testing.T) {
	for _, sizeBytes := range []int{1, 127, 128, 1025, 16384, api.MaxChunkBytes} {
		data := generateBytes(sizeBytes)
		buffer := codec.Pool{}.Get(sizeBytes)
		copy(*buffer, data)
		encoded, err := codec.Codec{}.Marshal(codec.NewDataMessage(buffer))
		require.NoError(t, err)

		var request api.UploadRequest
		require.NoError(t, proto.Unmarshal(encoded.Materialize(), &request))
		require.Equal(t, data, request.GetData())
		var response api.ReadRecordResponse
		require.NoError(t, proto.Unmarshal(encoded.Materialize(), &response))
		require.Equal(t, data, response.GetData())

		var reader mem.Reader
		require.True(t, receiveRaw(t, encoded.Materialize()).OpenData(&reader))
		actual, err := io.ReadAll(&reader)
		require.NoError(t, err)
		require.Equal(t, data, actual)
	}
}

func TestOpenDataRejectsOtherMessages(t *testing.T) {
	for name, encoded := range map[string][]byte{
		"empty":           {},
		"other field":     {0x0a, 0x01, 'x'},
		"trailing field":  {0x12, 0x01, 'x', 0x22, 0x00},
		"short value":     {0x12, 0x05, 'x'},
		"truncated size":  {0x12, 0x80},
		"overlong varint": {0x12, 0x81, 0x00, 'x'},
	} {
		require.False(t, receiveRaw(t, encoded).OpenData(&mem.Reader{}), name)
	}
}

func TestPoolWastesAtMostAQuarter(t *testing.T) {
	for _, sizeBytes := range []int{0, 1, 1024, 1025, 16384, 16385, 1 << 20, 1<<20 + 5, 8 << 20, 8<<20 + 1} {
		for range 2 {
			buffer := codec.Pool{}.Get(sizeBytes)
			require.Len(t, *buffer, sizeBytes)
			require.LessOrEqual(t, cap(*buffer), sizeBytes+sizeBytes/4)
			codec.Pool{}.Put(buffer)
		}
	}
}
