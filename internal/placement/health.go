package placement

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/control"
	"github.com/milvale/sidelog/internal/placement/health"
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
	deadline := time.Now().Add(pb.MaxReplicaLag)
	for delay := minHealthRetryDelay; ; delay = min(2*delay, maxHealthRetryDelay) {
		isLast := !time.Now().Before(deadline)
		inventory := l.service.takeInventory(ctx, addresses, &metapb.ListReplicasRequest{Prefix: query.prefix})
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

// CheckSafeToStop reports whether every group keeps a majority of healthy voters that reach each other without the node.
func (s *Service) CheckSafeToStop(ctx context.Context, request *api.CheckSafeToStopRequest) (*api.CheckSafeToStopResponse, error) {
	return runOnLeader(ctx, s, request, (*leader).checkSafeToStop, api.ClusterClient.CheckSafeToStop)
}

func (l *leader) checkSafeToStop(ctx context.Context, request *api.CheckSafeToStopRequest) (*api.CheckSafeToStopResponse, error) {
	err := l.prepare(ctx)
	if err != nil {
		return nil, err
	}
	var stoppedID uint64
	var isUnknown bool
	isSafe := func(verdict health.Verdict) bool {
		return verdict.CountHealthyWithout(stoppedID) > verdict.VoterCount/2
	}
	query := healthQuery{addresses: map[uint64]string{}, needsSpace: true, isFinal: func(verdict health.Verdict) bool {
		// A healthy voter of a busy group looks like this for a moment.
		return isSafe(verdict) || countProblems(verdict, pb.Problem_PROBLEM_LAGGING, pb.Problem_PROBLEM_UNCONFIRMED) == 0
	}}
	l.inspect(func(c *control.Controller) {
		stoppedID, err = c.FindStore(request.Address)
		isUnknown = c.IsLivenessUnknown(stoppedID)
		for groupID, config := range c.ListConfigs() {
			if config.FindStore(stoppedID) == nil {
				continue
			}
			query.groupIDs = append(query.groupIDs, groupID)
			for _, member := range config.Members {
				query.addresses[member.StoreId] = c.GetAddress(member.StoreId)
			}
		}
	})
	if err != nil {
		return nil, err
	}
	// The catalog may lack a membership change that only the node's report reveals.
	if isUnknown {
		return &api.CheckSafeToStopResponse{Reason: "not known yet: the node has not reported its replicas to the meta leader"}, nil
	}
	verdicts := l.queryHealth(ctx, query)
	sorted := slices.SortedFunc(maps.Values(verdicts), func(x, y health.Verdict) int { return cmp.Compare(x.Config.GroupId, y.Config.GroupId) })
	dependent := slices.DeleteFunc(slices.Clone(sorted), isSafe)
	if len(dependent) == 0 {
		reason := l.service.describeDisconnectedGroups(ctx, sorted, stoppedID, query.addresses)
		return &api.CheckSafeToStopResponse{Safe: reason == "", Reason: reason}, ctx.Err()
	}
	first := dependent[0]
	reason := fmt.Sprintf("%d groups depend on this node; group %q would have %d of %d voters healthy",
		len(dependent), first.Config.Name, first.CountHealthyWithout(stoppedID), first.VoterCount)
	l.inspect(func(c *control.Controller) {
		if causes := first.Describe(c.GetAddress); causes != "" {
			reason += ": " + causes
		}
	})
	return &api.CheckSafeToStopResponse{Reason: reason}, ctx.Err()
}
