// Package pb holds the protobuf types that sidelog stores and replicates.
package pb

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/milvale/sidelog/api"
)

// HasPayload reports whether data, an encoded Entry, references a payload.
func HasPayload(data []byte) bool {
	const payloadTag = 1<<3 | byte(protowire.BytesType)
	return len(data) > 0 && data[0] == payloadTag
}

// AppendRecord appends one record to Batch.records: the metadata and then
// the data, each preceded by its length as a varint.
func AppendRecord(records, metadata, data []byte) []byte {
	return protowire.AppendBytes(protowire.AppendBytes(records, metadata), data)
}

// MaxRecordOverheadBytes bounds what AppendRecord adds to a record.
const MaxRecordOverheadBytes = 2 * binary.MaxVarintLen32

var errMalformedRecord = errors.New("malformed record")

// ConsumeRecord decodes the first record of records. The results alias records.
func ConsumeRecord(records []byte) (metadata, data, rest []byte, err error) {
	metadata, length := protowire.ConsumeBytes(records)
	if length < 0 {
		return nil, nil, nil, errMalformedRecord
	}
	records = records[length:]
	data, length = protowire.ConsumeBytes(records)
	if length < 0 {
		return nil, nil, nil, errMalformedRecord
	}
	return metadata, data, records[length:], nil
}

// FindReplica returns the member with that replica ID, or nil.
func (d *Descriptor) FindReplica(replicaID uint64) *Member {
	return d.findMember(func(m *Member) bool { return m.ReplicaId == replicaID })
}

// FindStore returns the member on that store, or nil.
func (d *Descriptor) FindStore(storeID uint64) *Member {
	return d.findMember(func(m *Member) bool { return m.StoreId == storeID })
}

func (d *Descriptor) findMember(matches func(*Member) bool) *Member {
	if index := slices.IndexFunc(d.GetMembers(), matches); index >= 0 {
		return d.Members[index]
	}
	return nil
}

// CountVoters returns the number of members that are not learners.
func (d *Descriptor) CountVoters() int {
	count := 0
	for _, member := range d.GetMembers() {
		if !member.Learner {
			count++
		}
	}
	return count
}

// FindUnreplacedVoter returns the store of the demoted voter until its replacement votes, and otherwise 0.
func (d *Descriptor) FindUnreplacedVoter() uint64 {
	if d.CountVoters()%2 == 1 {
		return 0
	}
	return d.GetDemotedStoreId()
}

// GetQuorum returns the number of voters that form a majority.
func (d *Descriptor) GetQuorum() int { return d.CountVoters()/2 + 1 }

// ListStores returns the stores of all members, learners included.
func (d *Descriptor) ListStores() (storeIDs []uint64) {
	for _, member := range d.GetMembers() {
		storeIDs = append(storeIDs, member.StoreId)
	}
	return storeIDs
}

// Validate refuses a descriptor from which no replica can start.
func (d *Descriptor) Validate() error {
	isInvalid := func(m *Member) bool {
		return m.ReplicaId == 0 || d.FindReplica(m.ReplicaId) != m || d.FindStore(m.StoreId) != m
	}
	if d.GetGroupId() == 0 || d.Index == 0 || d.CountVoters() == 0 || slices.ContainsFunc(d.Members, isInvalid) {
		return api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "invalid descriptor {%.500v}: expected a group_id, an index, a voter and distinct members", d)
	}
	return nil
}

// MaxReplicaLag is how long a healthy replica may take to store an entry that its leader has (I12).
const MaxReplicaLag = 5 * time.Second

// DefaultRetentionLease is how long a node applies the cluster's default retention after it
// has asked for it. The meta leader waits longer before it acknowledges a new default without that node.
const DefaultRetentionLease = 3 * time.Second

// CheckDeletionVersion refuses a deletion that began at a catalog version below minVersion. Version 0 passes.
func CheckDeletionVersion(groupName string, version, minVersion uint64) *api.Error {
	if version == 0 || version >= minVersion {
		return nil
	}
	failure := api.Refusedf(api.Code_CODE_CONFLICT,
		"the deletion of group %q began at catalog version %d, and a creation superseded it at version %d: repeat the deletion if needed", groupName, version, minVersion)
	failure.Superseded = true
	return failure
}

// GetPlacement returns the placement of a group whose state has override, which may be nil.
func (d *Descriptor) GetPlacement(override *api.Placement) api.Placement {
	if override != nil {
		return *override
	}
	return d.GetInitialPlacement()
}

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
