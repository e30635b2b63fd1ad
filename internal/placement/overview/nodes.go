package overview

import (
	"cmp"
	"slices"
	"strings"

	"github.com/milvale/sidelog/api"
)

// IsMember reports whether the node is neither decommissioned nor lost.
func IsMember(node *api.NodeStatus) bool {
	return node.State != api.NodeState_NODE_STATE_DECOMMISSIONED && node.State != api.NodeState_NODE_STATE_LOST
}

// IsDown reports whether the node is a member that is known not to be live.
func IsDown(node *api.NodeStatus) bool { return IsMember(node) && !node.Live && !node.LivenessUnknown }

// IsUnhealthy reports whether the node is a member that is not known to be live, or that reports a fault.
func IsUnhealthy(node *api.NodeStatus) bool {
	return IsMember(node) && (!node.Live || node.Space != "ok" || node.HasWrongClock() || node.DegradedReason != "" ||
		node.MemoryFull || node.HaltedReplicaCount+node.CountDamaged() > 0)
}

// ListUnhealthyFirst returns the unhealthy nodes and then the others, each in the order of CompareNodes.
func ListUnhealthyFirst(nodes []*api.NodeStatus) []*api.NodeStatus {
	getRank := func(node *api.NodeStatus) int {
		if IsUnhealthy(node) {
			return 0
		}
		return 1
	}
	return slices.SortedFunc(slices.Values(nodes), func(a, b *api.NodeStatus) int {
		return cmp.Or(cmp.Compare(getRank(a), getRank(b)), CompareNodes(a, b))
	})
}

// CompareNodes orders nodes by address, with node2 before node10, and the stores of one address by state.
func CompareNodes(a, b *api.NodeStatus) int {
	return cmp.Or(compareAddresses(a.Address, b.Address), cmp.Compare(a.State, b.State))
}

// compareAddresses compares runs of digits by length and then by text, and all else byte by byte.
func compareAddresses(a, b string) int {
	for a != "" && b != "" {
		aDigitCount, bDigitCount := countLeadingDigits(a), countLeadingDigits(b)
		if aDigitCount > 0 && bDigitCount > 0 && aDigitCount != bDigitCount {
			return cmp.Compare(aDigitCount, bDigitCount)
		}
		length := max(1, min(aDigitCount, bDigitCount))
		if order := cmp.Compare(a[:length], b[:length]); order != 0 {
			return order
		}
		a, b = a[length:], b[length:]
	}
	return cmp.Compare(a, b)
}

func countLeadingDigits(text string) int {
	return len(text) - len(strings.TrimLeft(text, "0123456789"))
}
