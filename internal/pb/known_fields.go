package pb

import (
	"fmt"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/milvale/sidelog/api"
)

// CheckKnownFields fails if message holds, at any depth, a field of a later
// release. Replicated data that fails must stop its reader instead of being skipped.
//
// An api.Retention is exempt. The releases of cluster versions 1 and 2 stored a
// client's message whole, and no release gives its unknown fields a meaning.
func CheckKnownFields(message proto.Message) (err error) {
	visitMessages(message.ProtoReflect(), func(nested protoreflect.Message) {
		if _, isExempt := nested.Interface().(*api.Retention); len(nested.GetUnknown()) > 0 && !isExempt {
			err = newUnknownFieldError(nested.Descriptor().Name())
		}
	})
	return err
}

func newUnknownFieldError(messageName protoreflect.Name) error {
	return fmt.Errorf("message %s has a field that cluster version %d does not define: upgrade this node", messageName, MaxClusterVersion)
}

// DiscardUnknownFields removes the unknown fields of message, at any depth.
func DiscardUnknownFields(message proto.Message) {
	visitMessages(message.ProtoReflect(), func(nested protoreflect.Message) { nested.SetUnknown(nil) })
}

// visitMessages visits message and those nested in it. No stored type has a map of messages.
func visitMessages(message protoreflect.Message, visit func(protoreflect.Message)) {
	visit(message)
	// Range would convert every scalar too, which takes seconds for a large catalog.
	fields := message.Descriptor().Fields()
	for fieldIndex := range fields.Len() {
		switch field := fields.Get(fieldIndex); {
		case field.Message() == nil || field.IsMap() || !message.Has(field):
		case field.IsList():
			list := message.Get(field).List()
			for index := range list.Len() {
				visitMessages(list.Get(index).Message(), visit)
			}
		default:
			visitMessages(message.Get(field).Message(), visit)
		}
	}
}

// CopyRetention returns the fields of retention that may be stored. It accepts nil.
func CopyRetention(retention *api.Retention) *api.Retention {
	return &api.Retention{
		UseClusterDefault: retention.GetUseClusterDefault(), TruncateConsumed: retention.GetTruncateConsumed(),
		MaxBytes: retention.GetMaxBytes(), DropOldest: retention.GetDropOldest(), MaxAgeMs: retention.GetMaxAgeMs(),
	}
}
