package cli

import (
	"encoding/json"
	"io"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/milvale/sidelog/api"
)

// printJSON prints value as one line of JSON.
func printJSON(output io.Writer, value any) error {
	if message, ok := value.(proto.Message); ok {
		value = convertMessage(message)
	}
	return json.NewEncoder(output).Encode(value)
}

// convertMessage returns every field of message under its protobuf name, for
// encoding/json. protojson is not used because it quotes 64-bit numbers.
func convertMessage(message proto.Message) map[string]any {
	reflected := message.ProtoReflect()
	fields := reflected.Descriptor().Fields()
	object := make(map[string]any, fields.Len())
	for index := range fields.Len() {
		field := fields.Get(index)
		switch {
		case field.IsList():
			list := reflected.Get(field).List()
			elements := make([]any, list.Len())
			for elementIndex := range elements {
				elements[elementIndex] = convertValue(field, list.Get(elementIndex))
			}
			object[field.TextName()] = elements
		case field.HasPresence() && !reflected.Has(field):
			object[field.TextName()] = nil
		default:
			object[field.TextName()] = convertValue(field, reflected.Get(field))
		}
	}
	if node, isNode := message.(*api.NodeStatus); isNode && !node.HasMeasurements() {
		for _, name := range node.ListMeasurementFields() {
			if !reflected.Has(fields.ByTextName(name)) {
				object[name] = nil
			}
		}
	}
	return object
}

func convertValue(field protoreflect.FieldDescriptor, value protoreflect.Value) any {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return convertMessage(value.Message().Interface())
	case protoreflect.EnumKind:
		if enumValue := field.Enum().Values().ByNumber(value.Enum()); enumValue != nil {
			return formatEnumName(string(enumValue.Name()))
		}
		return value.Enum()
	case protoreflect.Fixed64Kind:
		// Random IDs use all 64 bits, which a parser that reads numbers as
		// floating point would round.
		return api.FormatID(value.Uint())
	default:
		return value.Interface()
	}
}

// formatEnumName converts NODE_STATE_ACTIVE to active. Error codes keep their prefix.
func formatEnumName(name string) string {
	for _, prefix := range []string{"NODE_STATE_", "JOB_STATE_", "PLACEMENT_"} {
		name = strings.TrimPrefix(name, prefix)
	}
	return strings.ToLower(name)
}
