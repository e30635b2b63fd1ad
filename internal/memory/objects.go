package memory

import (
	"reflect"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

// elementBytes is one element of a slice that grew by appending.
const elementBytes = 16

// messageLayout holds the memory that each length-delimited field of a message type decodes into.
type messageLayout struct {
	// fields is indexed by field number.
	fields []fieldLayout
}

type fieldLayout struct {
	// occurrenceBytes is allocated for each occurrence, and packedBytes for each byte of its value.
	occurrenceBytes, packedBytes int64
	// message is nil unless the field is a message with fields that allocate.
	message *messageLayout
}

// layouts maps a protoreflect.MessageDescriptor to its *messageLayout.
var layouts sync.Map

// MeasureObjects returns the memory that encoded takes when it is decoded into a
// message of this type, without the content of its strings and bytes. It
// allocates nothing, so a message of millions of empty elements can be refused
// before it is decoded. The type must not be recursive.
func MeasureObjects(encoded []byte, message proto.Message) (int64, error) {
	descriptor := message.ProtoReflect().Descriptor()
	layout, isCached := layouts.Load(descriptor)
	if !isCached {
		layout, _ = layouts.LoadOrStore(descriptor, buildLayout(descriptor))
	}
	sizeBytes := layout.(*messageLayout).measure(encoded)
	return sizeBytes, protowire.ParseError(int(min(sizeBytes, 0)))
}

func buildLayout(descriptor protoreflect.MessageDescriptor) *messageLayout {
	layout := &messageLayout{}
	for index := range descriptor.Fields().Len() {
		field := descriptor.Fields().Get(index)
		var entry fieldLayout
		switch {
		case field.Message() != nil:
			entry.occurrenceBytes = elementBytes + getStructBytes(field.Message())
			if nested := buildLayout(field.Message()); len(nested.fields) > 0 {
				entry.message = nested
			}
		case !field.IsList():
			continue
		case field.Kind() == protoreflect.StringKind || field.Kind() == protoreflect.BytesKind:
			entry.occurrenceBytes = 3 * elementBytes
		default:
			entry.occurrenceBytes, entry.packedBytes = elementBytes, elementBytes
		}
		layout.fields = append(layout.fields, make([]fieldLayout, max(int(field.Number())+1-len(layout.fields), 0))...)
		layout.fields[field.Number()] = entry
	}
	return layout
}

func getStructBytes(descriptor protoreflect.MessageDescriptor) int64 {
	messageType, err := protoregistry.GlobalTypes.FindMessageByName(descriptor.FullName())
	if err != nil {
		return 4 * elementBytes // A map entry has no Go type.
	}
	return int64(reflect.TypeOf(messageType.Zero().Interface()).Elem().Size())
}

// measure returns a negative protowire error code for a malformed message.
func (l *messageLayout) measure(encoded []byte) (sizeBytes int64) {
	for len(encoded) > 0 {
		number, wireType, length := protowire.ConsumeTag(encoded)
		if length < 0 {
			return int64(length)
		}
		encoded = encoded[length:]
		var value []byte
		if wireType == protowire.BytesType {
			value, length = protowire.ConsumeBytes(encoded)
		} else {
			length = protowire.ConsumeFieldValue(number, wireType, encoded)
		}
		if length < 0 {
			return int64(length)
		}
		if encoded = encoded[length:]; int(number) >= len(l.fields) {
			continue
		}
		field := &l.fields[number]
		sizeBytes += field.occurrenceBytes + field.packedBytes*int64(len(value))
		if field.message != nil {
			nestedBytes := field.message.measure(value)
			if nestedBytes < 0 {
				return nestedBytes
			}
			sizeBytes += nestedBytes
		}
	}
	return sizeBytes
}
