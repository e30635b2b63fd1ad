package control

// A report proves that a node runs, not that others can use it. A store is
// registered and stays live only while the meta leader reaches that very process
// at its address, and while it claims neither the address nor the store ID of
// another node that still reports (I11).

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// takeoverDelay is how long a store must be silent before a new one gets its address.
const takeoverDelay = 2 * ReportInterval

// refusal is the latest refused report of a store.
type refusal struct {
	status *api.NodeStatus
	reason string
	time   time.Time
}

// AdmitReport precedes Report, and returns an error if the report must be
// dropped. probeError says why the reporter was not reached at its address, or is nil.
func (c *Controller) AdmitReport(request *metapb.ReportRequest, probeError error, now time.Time) error {
	c.advanceTime(now)
	maps.DeleteFunc(c.refusals, func(_ uint64, r refusal) bool { return now.Sub(r.time) > livenessTimeout })
	status, err := request.Status, probeError
	if err == nil {
		err = c.checkTakeover(request)
	}
	if err != nil {
		c.refusals[status.StoreId] = refusal{status: status, reason: err.Error(), time: now}
		return api.Refusedf(api.Code_CODE_CONFLICT, "the meta leader does not count this node as live: %v", err)
	}
	// Within a session, the refusal is that of a copy of this store.
	if request.Sequence == 0 {
		delete(c.refusals, status.StoreId)
	}
	return nil
}

// checkTakeover takes the report of a process that answers at its address.
func (c *Controller) checkTakeover(request *metapb.ReportRequest) error {
	status := request.Status
	own := c.stores[status.StoreId]
	if own != nil && own.record.Address != "" && own.record.State != api.NodeState_NODE_STATE_LOST {
		if own.record.Address != status.Address && c.now.Sub(own.lastReport) < livenessTimeout {
			return fmt.Errorf("store %016x still reports from %s; a copy of a running node's directory cannot replace it", status.StoreId, own.record.Address)
		}
		return nil
	}
	for storeID, holder := range c.stores {
		isRetired := holder.record.State == api.NodeState_NODE_STATE_LOST || slices.Contains(request.FormerStoreIds, storeID)
		if holder.record.Address == status.Address && !isRetired && c.now.Sub(holder.lastReport) < takeoverDelay {
			c.SuspectStores([]uint64{storeID}) // It does not answer at its address.
			return fmt.Errorf("store %016x has reported from the address %s within the last %v", storeID, status.Address, takeoverDelay)
		}
	}
	return nil
}

// ExplainLiveness says why the nodes of status are not live, and appends the refused nodes that it lacks.
func (t *storeTable) ExplainLiveness(status *api.ClusterStatus) {
	refusals := maps.Clone(t.refusals)
	for _, node := range status.Nodes {
		if s := t.stores[node.StoreId]; !node.Live {
			node.NotLiveReason = cmp.Or(refusals[node.StoreId].reason, t.explainSilence(s))
			delete(refusals, node.StoreId)
		}
	}
	for _, storeID := range slices.Sorted(maps.Keys(refusals)) {
		node := refusals[storeID].status.CloneVT()
		node.Live, node.NotLiveReason = false, refusals[storeID].reason
		status.Nodes = append(status.Nodes, node)
	}
}

func (t *storeTable) explainSilence(s *store) string {
	ownerID, _ := t.FindStore(s.record.Address) // 0 if s has a successor elsewhere
	switch silence := t.now.Sub(s.lastReport); {
	case s.record.SuccessorId != 0:
		return fmt.Sprintf("store %016x has replaced it", s.record.SuccessorId)
	case ownerID != s.record.Id && t.isLive(ownerID) && s.record.State != api.NodeState_NODE_STATE_LOST:
		return fmt.Sprintf("store %016x has moved to its address; `sidelog node mark-lost` removes only the former store", ownerID)
	case t.IsLivenessUnknown(s.record.Id):
		return "not known yet: the meta leader awaits its report"
	case s.status == nil:
		return "it has not reported to this meta leader"
	case silence > livenessTimeout:
		return fmt.Sprintf("its last report is %v old", silence.Round(time.Second))
	default:
		return "it has not completed a report since it last failed to answer"
	}
}
