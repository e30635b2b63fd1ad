package pb

import (
	"fmt"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// The cluster version says what nodes may propose, send and store. It rises in
// two steps, so that a binary never meets data that it would misread:
//
//  1. Once every store's binary supports version N, each store requires N. Its
//     directory gets format N and its handshake wire version N, which earlier
//     binaries refuse.
//  2. Once every store requires N, version N becomes active.
//
// With one step, a store could return to an earlier binary between its report
// and the activation. A node can receive data of version N before it hears of
// the activation, so only proposing and sending depend on the active version.
const (
	ClusterVersion1 = 1
	// ClusterVersion2 adds agreed time, import records, streamed snapshots, restored keys and times, and revocation.
	ClusterVersion2 = 2
	// ClusterVersion3 adds the repair of damaged entries from other replicas.
	ClusterVersion3 = 3
	// MaxClusterVersion is the highest version that this binary supports.
	MaxClusterVersion = ClusterVersion3
)

// CheckKnownFields fails if message holds, at any depth, a field of a later
// release. Replicated data that fails must stop its reader instead of being skipped.
func CheckKnownFields(message proto.Message) error {
	return protorange.Range(message.ProtoReflect(), func(path protopath.Values) error {
		if nested, ok := path.Index(-1).Value.Interface().(protoreflect.Message); ok && len(nested.GetUnknown()) > 0 {
			return fmt.Errorf("%s has a field that cluster version %d does not define: upgrade this node", nested.Descriptor().FullName(), MaxClusterVersion)
		}
		return nil
	})
}

// CheckKnownFields is the function of that name, without reflection for a plain append.
func (e *Entry) CheckKnownFields() error {
	isPlain := len(e.unknownFields) == 0 && e.Command == nil && e.Payload == nil
	for _, batch := range e.Batches {
		isPlain = isPlain && len(batch.unknownFields) == 0
	}
	if isPlain {
		return nil
	}
	return CheckKnownFields(e)
}
