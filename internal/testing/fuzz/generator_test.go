package fuzz

import (
	"bytes"
	"cmp"
	"math"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

const maxMessageDepth = 6

// addressFieldPattern matches the string fields that a node might dial. They only get the cluster's own addresses.
var addressFieldPattern = regexp.MustCompile(`address|leader|replicas|learners|source|reachable`)

// generator turns fuzz input into requests. It mostly names the input's own
// group and the real stores, so that requests pass the first checks.
type generator struct {
	*cluster
	input []byte
	route *api.Route
	// target is the node that gets the current request, and subject the one that it mostly names.
	target, subject string
}

// drawIndex returns 0 once the input is used up.
func (g *generator) drawIndex(count int) (index int) {
	if len(g.input) > 0 {
		index, g.input = int(g.input[0])%count, g.input[1:]
	}
	return index
}

func (g *generator) drawOneIn(count int) bool { return g.drawIndex(count) == count-1 }

func drawElement[T any](g *generator, elements ...T) T { return elements[g.drawIndex(len(elements))] }

// drawTargets sets g.target once for each call of the input.
func (g *generator) drawTargets(yield func() bool) {
	for range callsPerInput {
		if g.target = cmp.Or(g.route.Leader, g.addresses[0]); g.drawOneIn(4) {
			g.target = drawElement(g, g.addresses...)
		}
		g.subject = drawElement(g, g.addresses...)
		if len(g.input) == 0 || !yield() {
			return
		}
	}
}

func (g *generator) drawNumber() uint64 {
	if g.drawOneIn(4) {
		return drawElement[uint64](g, 1000, 1<<20, math.MaxInt32, math.MaxUint32, api.MaxSkipOffset, math.MaxInt64, math.MaxUint64) + 1 - uint64(g.drawIndex(3))
	}
	return drawElement[uint64](g, 0, 1, 1, 2, 3, 5)
}

func (g *generator) drawBytes() []byte {
	if g.drawOneIn(4) {
		length := g.drawIndex(32)
		value := g.input[:min(length, len(g.input))]
		g.input = g.input[len(value):]
		return value
	}
	length := drawElement(g, 0, 1, 1, 1, api.DigestBytes, api.DigestBytes, api.DigestBytes, 300, api.SideloadThresholdBytes+1)
	return bytes.Repeat([]byte{drawElement[byte](g, 'a', 'a', 'b', '1', 0xff, 0)}, length)
}

func (g *generator) drawAddress() string {
	return drawElement(g, g.subject, g.subject, g.subject, drawElement(g, g.addresses...))
}

// drawString never returns a host and port.
func (g *generator) drawString() string { return strings.ReplaceAll(string(g.drawBytes()), ":", "") }

// findOwnValue returns the value by which a field names this cluster, the target or the input's group, or nil.
func (g *generator) findOwnValue(field protoreflect.FieldDescriptor) any {
	switch name := strings.TrimSuffix(string(field.Name()), "s"); {
	case name == "cluster_id":
		return g.id
	case name == "group" && field.Kind() == protoreflect.StringKind:
		return g.route.Group
	case name == "group_id":
		return g.route.GroupId
	case name == "store_id" && field.Parent().Name() == "Recipient":
		return g.storeIDs[g.target]
	case name == "store_id":
		return g.storeIDs[g.drawAddress()]
	}
	return nil
}

func (g *generator) drawScalar(field protoreflect.FieldDescriptor) any {
	if value := g.findOwnValue(field); value != nil && !g.drawOneIn(16) {
		return value
	}
	switch field.Kind() {
	case protoreflect.BoolKind:
		return true
	case protoreflect.EnumKind:
		return protoreflect.EnumNumber(g.drawIndex(field.Enum().Values().Len()+2) - 1)
	case protoreflect.StringKind:
		// The full name of a map's value includes the name of the map.
		if addressFieldPattern.MatchString(strings.ToLower(string(field.FullName()))) {
			return g.drawAddress()
		}
		return g.drawString()
	case protoreflect.BytesKind:
		if field.FullName() == "sidelog.v1.Restore.keys" {
			record := &pb.KeyRecord{}
			g.fillMessage(record.ProtoReflect(), 0)
			encoded, _ := record.MarshalVT() // It has no field that can fail.
			return encoded
		}
		return g.drawBytes()
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return uint32(g.drawNumber())
	case protoreflect.Int32Kind, protoreflect.Sint32Kind:
		return int32(g.drawNumber())
	case protoreflect.Int64Kind, protoreflect.Sint64Kind:
		return int64(g.drawNumber())
	case protoreflect.DoubleKind:
		return math.Float64frombits(g.drawNumber())
	default:
		return g.drawNumber()
	}
}

func (g *generator) drawValue(field protoreflect.FieldDescriptor, empty protoreflect.Value, depth int) protoreflect.Value {
	if field.Message() == nil {
		return protoreflect.ValueOf(g.drawScalar(field))
	}
	if depth < maxMessageDepth {
		g.fillMessage(empty.Message(), depth+1)
	}
	return empty
}

// drawFields returns one field of each oneof, most that identify or nest something, and a third of the others.
func (g *generator) drawFields(message protoreflect.MessageDescriptor) (fields []protoreflect.FieldDescriptor) {
	for index := range message.Fields().Len() {
		field := message.Fields().Get(index)
		var isSet bool
		switch oneof := field.ContainingOneof(); {
		case oneof != nil && !oneof.IsSynthetic():
			if isSet = field == oneof.Fields().Get(0) && !g.drawOneIn(16); isSet {
				field = oneof.Fields().Get(g.drawIndex(oneof.Fields().Len()))
			}
		case g.findOwnValue(field) != nil, slices.Contains([]protoreflect.Name{"address", "kind", "index", "replica_id"}, field.Name()),
			field.Message() != nil && field.Number() <= 4:
			isSet = !g.drawOneIn(8)
		default:
			isSet = g.drawOneIn(3)
		}
		if isSet {
			fields = append(fields, field)
		}
	}
	return fields
}

func (g *generator) fillMessage(message protoreflect.Message, depth int) {
	for _, field := range g.drawFields(message.Descriptor()) {
		switch {
		case field.IsMap():
			values := message.Mutable(field).Map()
			values.Set(protoreflect.ValueOf(g.drawScalar(field.MapKey())).MapKey(), g.drawValue(field.MapValue(), values.NewValue(), depth))
		case field.IsList():
			values := message.Mutable(field).List()
			for range drawElement(g, 1, 1, 2, 3) {
				values.Append(g.drawValue(field, values.NewElement(), depth))
			}
		default:
			message.Set(field, g.drawValue(field, message.NewField(field), depth))
		}
	}
	if g.drawOneIn(6) {
		message.SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
	}
}
