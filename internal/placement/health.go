package placement

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/health"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/control"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	minHealthRetryDelay = 50 * time.Millisecond
	maxHealthRetryDelay = time.Second
)

// healthQuery asks the stores themselves for the health of groups, because
// reports may be older than the operator's previous step.
type healthQuery struct {
	groupIDs  []uint64
	addresses map[uint64]string // the stores to ask
	prefix    string            // of all the groups' names
	// needsSpace counts the voters on full stores as unhealthy.
	needsSpace bool
	// isFinal reports whether waiting for the group's voters cannot change the caller's answer.
	isFinal func(health.Verdict) bool
}

// queryHealth returns a verdict on each group that still exists. A healthy voter has
// applied all that was committed when the query began, and gets pb.MaxReplicaLag for that.
func (l *leader) queryHealth(ctx context.Context, query healthQuery) map[uint64]health.Verdict {
	verdicts, requiredIndexes := map[uint64]health.Verdict{}, map[uint64]uint64{}
	addresses, pending := maps.Clone(query.addresses), slices.Clone(query.groupIDs)
	request := &metapb.ListReplicasRequest{Prefix: query.prefix}
	if len(pending) > 0 {
		request.FirstGroupId, request.LastGroupId = slices.Min(pending), slices.Max(pending)
	}
	deadline := time.Now().Add(pb.MaxReplicaLag)
	for delay := minHealthRetryDelay; ; delay = min(2*delay, maxHealthRetryDelay) {
		isLast := !time.Now().Before(deadline)
		inventory := l.service.takeInventory(ctx, addresses, request)
		for storeID := range inventory.failures {
			delete(addresses, storeID)
		}
		if len(inventory.failures) > 0 {
			pending = slices.Clone(query.groupIDs) // Earlier verdicts may have counted on those stores.
		}
		isReachable := func(storeID uint64) bool { return addresses[storeID] != "" }
		l.inspect(func(c *control.Controller) {
			pending = slices.DeleteFunc(pending, func(groupID uint64) bool {
				config, group := c.GetConfig(groupID), health.Inventory{Replicas: inventory.replicas[groupID], IsReachable: isReachable}
				if config == nil {
					delete(verdicts, groupID)
					return true
				}
				if requiredIndexes[groupID] == 0 {
					requiredIndexes[groupID] = group.GetCommittedIndex()
				}
				verdicts[groupID] = group.Judge(config, c.GetReplicaCount(groupID), requiredIndexes[groupID])
				if query.needsSpace {
					verdicts[groupID] = verdicts[groupID].WithFullStores(inventory.isStoreFull)
				}
				return query.isFinal(verdicts[groupID])
			})
		})
		if len(pending) == 0 || isLast || !wakeup.Sleep(ctx, delay) {
			return verdicts
		}
	}
}

// countProblems returns the number of the group's voters that have one of problems.
func countProblems(verdict health.Verdict, problems ...pb.Problem) (count int) {
	for _, entry := range verdict.Problems {
		if slices.Contains(problems, entry.Problem) {
			count++
		}
	}
	return count
}

// CheckSafeToStop reports whether every group keeps a majority of healthy voters that reach each other without the node and those under maintenance.
func (s *Service) CheckSafeToStop(ctx context.Context, request *api.CheckSafeToStopRequest) (*api.CheckSafeToStopResponse, error) {
	return runOnLeader(ctx, s, request, (*leader).checkSafeToStop, api.ClusterClient.CheckSafeToStop)
}

func (l *leader) checkSafeToStop(ctx context.Context, request *api.CheckSafeToStopRequest) (*api.CheckSafeToStopResponse, error) {
	err := l.prepare(ctx)
	if err != nil {
		return nil, err
	}
	var storeID uint64
	if l.inspect(func(c *control.Controller) { storeID, err = c.FindStore(request.Address) }); err != nil {
		return nil, err
	}
	reason, err := l.findStopRisk(ctx, []uint64{storeID})
	return &api.CheckSafeToStopResponse{Safe: reason == "", Reason: reason}, err
}

// findStopRisk returns "" if each group with a member on storeIDs keeps a healthy,
// connected majority without those stores and the ones under maintenance.
func (l *leader) findStopRisk(ctx context.Context, storeIDs []uint64) (reason string, _ error) {
	var reservedIDs, stoppedIDs []uint64
	isSafe := func(verdict health.Verdict) bool {
		return verdict.CountHealthyWithout(stoppedIDs...) > verdict.VoterCount/2
	}
	query := healthQuery{addresses: map[uint64]string{}, needsSpace: true, isFinal: func(verdict health.Verdict) bool {
		// A healthy voter of a busy group looks like this for a moment.
		return isSafe(verdict) || countProblems(verdict, pb.Problem_PROBLEM_LAGGING, pb.Problem_PROBLEM_UNCONFIRMED) == 0
	}}
	var isUnknown bool
	l.inspect(func(c *control.Controller) {
		reservedIDs, isUnknown = c.ListReservedStores(), slices.ContainsFunc(storeIDs, c.IsLivenessUnknown)
		for _, config := range c.ListConfigs() {
			if !slices.ContainsFunc(config.Members, func(member *pb.Member) bool { return slices.Contains(storeIDs, member.StoreId) }) {
				continue
			}
			query.groupIDs = append(query.groupIDs, config.GroupId)
			for _, member := range config.Members {
				query.addresses[member.StoreId] = c.GetAddress(member.StoreId)
			}
		}
	})
	// The catalog may lack a membership change that only the node's report reveals.
	if isUnknown {
		return "not known yet: the node has not reported its replicas to the meta leader", nil
	}
	stoppedIDs = slices.Concat(storeIDs, reservedIDs)
	subject := "this node"
	if len(storeIDs) > 1 {
		subject = "these nodes"
	}
	sorted := slices.SortedFunc(maps.Values(l.queryHealth(ctx, query)), func(x, y health.Verdict) int { return cmp.Compare(x.Config.GroupId, y.Config.GroupId) })
	dependent := slices.DeleteFunc(slices.Clone(sorted), isSafe)
	if len(dependent) == 0 {
		if dependent, cut := l.service.listDisconnectedGroups(ctx, sorted, stoppedIDs, query.addresses); len(dependent) > 0 {
			reason = fmt.Sprintf("%d groups depend on %s; group %q would have no connected majority: %s cannot reach %s",
				len(dependent), subject, dependent[0].Config.Name, query.addresses[cut.sourceID], query.addresses[cut.targetID])
		}
		return reason, ctx.Err()
	}
	first := dependent[0]
	reason = fmt.Sprintf("%d groups depend on %s; group %q would have %d of %d voters healthy",
		len(dependent), subject, first.Config.Name, first.CountHealthyWithout(stoppedIDs...), first.VoterCount)
	l.inspect(func(c *control.Controller) {
		if causes := first.Describe(c.GetAddress); causes != "" {
			reason += ": " + causes
		}
		for _, storeID := range reservedIDs {
			if first.Config.FindStore(storeID) != nil && !slices.Contains(storeIDs, storeID) {
				reason += "; " + c.GetAddress(storeID) + " is under maintenance"
			}
		}
	})
	return reason, ctx.Err()
}
