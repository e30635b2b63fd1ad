package server

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/milvale/sidelog/api"
)

// fillTextFields sets every string and bytes field of message, at any depth.
func fillTextFields(message protoreflect.Message) {
	values := map[protoreflect.Kind]protoreflect.Value{
		protoreflect.StringKind: protoreflect.ValueOfString("text"), protoreflect.BytesKind: protoreflect.ValueOfBytes([]byte("bytes")),
	}
	for fields, index := message.Descriptor().Fields(), 0; index < fields.Len(); index++ {
		field := fields.Get(index)
		switch value, isText := values[field.Kind()]; {
		case isText && field.IsList():
			message.Mutable(field).List().Append(value)
		case isText:
			message.Set(field, value)
		case field.Message() != nil && field.IsList():
			fillTextFields(message.Mutable(field).List().AppendMutable().Message())
		case field.Message() != nil:
			fillTextFields(message.Mutable(field).Message())
		}
	}
}

func TestDetachedOptionsDoNotAliasTheMessage(t *testing.T) {
	expected, request := &api.AppendRequest{Group: "g", Options: &api.AppendOptions{}}, &api.AppendRequest{}
	fillTextFields(expected.Options.ProtoReflect())
	encoded, err := expected.MarshalVT()
	require.NoError(t, err)
	require.NoError(t, request.UnmarshalVTUnsafe(encoded))
	detachRequest(request)
	clear(encoded)
	require.Equal(t, expected.String(), request.String())
}
