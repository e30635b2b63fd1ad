package placement

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/health"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/control"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/placement/overview"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// A group that changes during its check is checked again, up to verifyAttempts times in one configuration.
	verifyAttempts      = 6
	minVerifyRetryDelay = 100 * time.Millisecond
	maxVerifyRetryDelay = 1600 * time.Millisecond
	rangesPerCall       = 256
	maxVerifyErrors     = 100
	// The groups are checked in batches, because the meta leader holds the summaries and results of all replicas in one.
	minBatchGroupCount = 2000
	maxBatchCount      = 20
)

// Verify checks every replica and compares it with its peers. The meta group is
// checked like any other, but is not part of the group, replica and file counts.
// The result becomes part of the cluster's status.
func (s *Service) Verify(ctx context.Context, request *api.VerifyRequest) (*api.VerifyResponse, error) {
	// The catalog stores the prefix, and every cluster status repeats it.
	if len(request.Prefix) > maxPrefixBytes || !utf8.ValidString(request.Prefix) {
		return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "invalid prefix %.140q: expected at most %d bytes of UTF-8", request.Prefix, maxPrefixBytes)
	}
	defer wakeup.Notify(s.wakeReporter) // The next report's response updates this node's metrics.
	return runOnLeader(ctx, s, request, (*leader).verify, api.ClusterClient.Verify)
}

// verification is the state of one Verify call.
type verification struct {
	*leader
	prefix    string
	addresses map[uint64]string // of all stores, for messages
	reachable map[uint64]string // the stores that have failed no call so far
	// isRequired marks the stores that are neither decommissioned nor lost, and so must answer.
	isRequired    map[uint64]bool
	storeFailures map[uint64]error
	startTime     time.Time
	// readsWholeStores is set if so many groups are selected that one sequential read of each store is cheaper than one per replica.
	readsWholeStores bool
	// pending holds the groups of the current batch without a verdict.
	pending  map[uint64]*groupCheck
	response *api.VerifyResponse
	// checkedIDs holds the groups with a verdict, and failures the errors by group ID.
	checkedIDs map[uint64]bool
	failures   map[uint64]*metapb.VerificationFailure
	// configIndexes holds the index of the latest configuration in which each group of the batch was checked.
	configIndexes map[uint64]uint64
}

// maxPrefixBytes exceeds the length of any group name.
const maxPrefixBytes = 1024

// nodeSubject stands for the group ID in the errors that concern a whole node.
const nodeSubject = 0

func newVerification(l *leader, prefix string) *verification {
	return &verification{
		leader: l, prefix: prefix, startTime: time.Now(), response: &api.VerifyResponse{},
		addresses: map[uint64]string{}, storeFailures: map[uint64]error{},
		checkedIDs: map[uint64]bool{}, failures: map[uint64]*metapb.VerificationFailure{}, configIndexes: map[uint64]uint64{},
	}
}

// groupCheck is one attempt to verify one group.
type groupCheck struct {
	name      string
	config    *pb.Descriptor // nil if the group should not exist
	replicas  map[uint64]*pb.ReplicaSummary
	results   map[uint64]*metapb.CheckResult // by store
	hasCommon bool                           // the voters have applied entries in common
	// attemptCount includes the earlier attempts in the same configuration.
	attemptCount int
	// isOutdated means that the group was reconfigured or deleted during the attempt.
	isOutdated bool
}

func (l *leader) verify(ctx context.Context, request *api.VerifyRequest) (*api.VerifyResponse, error) {
	if err := l.prepare(ctx); err != nil {
		return nil, err
	}
	v := newVerification(l, request.Prefix)
	run := control.VerificationRun{Prefix: request.Prefix, Result: v.response, CheckedIDs: v.checkedIDs}
	var configs []*pb.Descriptor
	var prefixError error
	err := l.inspectForClient(ctx, func(c *control.Controller) {
		run.PriorRunCount, prefixError = c.GetVerificationRunCount(), l.service.catalog.CheckPrefix(request.Prefix)
		configs = c.ListConfigs()
	})
	var groupIDs []uint64
	for _, config := range configs {
		if pb.HasNamePrefix(config.Name, request.Prefix) {
			groupIDs = append(groupIDs, config.GroupId)
		}
	}
	if err := cmp.Or(err, prefixError); err != nil {
		return nil, err
	} else if len(groupIDs) == 0 {
		return nil, api.Refusedf(api.Code_CODE_GROUP_NOT_FOUND, "no group name has the prefix %.200q, so nothing was verified", request.Prefix)
	}
	v.readsWholeStores = len(groupIDs) > max(rangesPerCall, len(configs)/2)
	slices.Sort(groupIDs)
	// The batches' ranges cover all IDs, because a replica may exist that should not.
	var firstID uint64
	for batch := range slices.Chunk(groupIDs, max(minBatchGroupCount, len(groupIDs)/maxBatchCount+1)) {
		lastID := batch[len(batch)-1]
		if lastID == groupIDs[len(groupIDs)-1] {
			lastID = math.MaxUint64
		}
		if v.verifyBatch(ctx, batch, &metapb.ListReplicasRequest{Prefix: v.prefix, FirstGroupId: firstID, LastGroupId: lastID}); ctx.Err() != nil {
			break
		}
		firstID = lastID + 1
	}
	v.findOrphans(ctx)
	v.recordStoreErrors()
	if ctx.Err() != nil {
		return nil, ctx.Err() // The errors of a cancelled call say nothing about the cluster.
	}
	for _, groupID := range slices.Sorted(maps.Keys(v.failures)) {
		run.Failures = append(run.Failures, v.failures[groupID])
	}
	return v.response, l.update(ctx, func(c *control.Controller) error {
		c.RecordVerification(run)
		return nil
	})
}

// verifyBatch checks groupIDs, and any other group that has a replica which selection selects.
func (v *verification) verifyBatch(ctx context.Context, groupIDs []uint64, selection *metapb.ListReplicasRequest) {
	var checkedIDs []uint64
	v.pending, v.configIndexes = nil, map[uint64]uint64{}
	for delay := minVerifyRetryDelay; ; delay = min(2*delay, maxVerifyRetryDelay) {
		v.listReplicas(ctx, groupIDs, selection)
		v.checkReplicas(ctx)
		for _, groupID := range slices.Sorted(maps.Keys(v.pending)) {
			if check := v.pending[groupID]; (check.attemptCount >= verifyAttempts && !check.isOutdated) || !v.isInconclusive(check) {
				v.recordGroup(groupID, check)
				delete(v.pending, groupID)
				checkedIDs = append(checkedIDs, groupID)
			}
		}
		if groupIDs = slices.Collect(maps.Keys(v.pending)); len(groupIDs) == 0 || !wakeup.Sleep(ctx, delay) {
			break
		}
	}
	slices.Sort(checkedIDs)
	v.checkHealth(ctx, checkedIDs)
}

// refreshStores precedes every step, because nodes join and leave during a verification. It needs the lock.
func (v *verification) refreshStores(c *control.Controller) {
	v.reachable, v.isRequired = map[uint64]string{}, map[uint64]bool{}
	for _, node := range c.GetStatus().Nodes {
		v.addresses[node.StoreId], v.isRequired[node.StoreId] = node.Address, overview.IsMember(node)
		if (node.Live || overview.IsMember(node)) && v.storeFailures[node.StoreId] == nil {
			v.reachable[node.StoreId] = node.Address
		}
	}
}

// checkHealth fails the groups whose replicas agree in what they hold, but that are not healthy (I12).
// It asks again for a group that was reconfigured, since a new voter may be on a store that it has not asked.
func (v *verification) checkHealth(ctx context.Context, groupIDs []uint64) {
	groupIDs = slices.DeleteFunc(groupIDs, func(groupID uint64) bool { return v.failures[groupID] != nil })
	for len(groupIDs) > 0 && ctx.Err() == nil {
		v.inspect(v.refreshStores)
		verdicts := v.queryHealth(ctx, healthQuery{groupIDs: groupIDs, addresses: v.reachable, prefix: v.prefix, isFinal: health.Verdict.IsHealthy})
		groupIDs = slices.DeleteFunc(groupIDs, func(groupID uint64) (hasVerdict bool) {
			switch verdict, exists := verdicts[groupID]; {
			case !exists || verdict.IsHealthy():
			case verdict.Config.Index > v.configIndexes[groupID]:
				v.configIndexes[groupID] = verdict.Config.Index
				return false
			default:
				v.response.LaggingReplicaCount += uint64(len(verdict.Problems))
				v.recordError(groupID, "group %q is not healthy: %s", verdict.Config.Name, verdict.Describe(func(storeID uint64) string { return v.addresses[storeID] }))
			}
			return true
		})
	}
}

// listReplicas starts an attempt on groupIDs, and at first also on every other group that the stores list.
func (v *verification) listReplicas(ctx context.Context, groupIDs []uint64, selection *metapb.ListReplicasRequest) {
	v.inspect(v.refreshStores)
	inventory := v.service.takeInventory(ctx, v.reachable, selection)
	v.recordFailures(inventory.failures)
	if v.pending == nil {
		groupIDs = slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Clone(groupIDs), maps.Keys(inventory.replicas)))))
		// A node of an earlier release ignores the range.
		groupIDs = slices.DeleteFunc(groupIDs, func(groupID uint64) bool { return groupID < selection.FirstGroupId || groupID > selection.LastGroupId })
	}
	// The configurations are read second, so every listed group is in them unless it was deleted.
	configs := map[uint64]*pb.Descriptor{}
	v.inspect(func(c *control.Controller) {
		for _, groupID := range groupIDs {
			if config := c.GetConfig(groupID); config != nil && pb.HasNamePrefix(config.Name, v.prefix) {
				configs[groupID] = config
			}
		}
		v.refreshStores(c)
	})
	previousChecks := v.pending
	v.pending = map[uint64]*groupCheck{}
	for _, groupID := range groupIDs {
		config := configs[groupID]
		check := &groupCheck{name: config.GetName(), config: config, replicas: inventory.replicas[groupID], results: map[uint64]*metapb.CheckResult{}, attemptCount: 1}
		for _, replica := range check.replicas {
			check.name = replica.Group.Name
			if config != nil && replica.Group.Index > check.config.Index {
				check.config = replica.Group
			}
		}
		if previous := previousChecks[groupID]; previous != nil && !previous.isOutdated && check.config.GetIndex() == v.configIndexes[groupID] {
			check.attemptCount += previous.attemptCount
		}
		v.pending[groupID], v.configIndexes[groupID] = check, check.config.GetIndex()
	}
}

// isMember reports whether the replica on storeID belongs to the configuration.
func (g *groupCheck) isMember(storeID uint64) bool {
	member, replica := g.config.FindStore(storeID), g.replicas[storeID]
	return member != nil && replica != nil && member.ReplicaId == replica.ReplicaId
}

// isComparable reports whether result has a checksum that starts at the latest first offset of any result.
func (g *groupCheck) isComparable(result *pb.ReplicaCheck) bool {
	for _, other := range g.results {
		if other.GetCheck().GetChecksumFirstOffset() > result.ChecksumFirstOffset {
			return false
		}
	}
	return result.HasLogChecksum
}

// checkReplicas has each member recount, and hash the entries that all voters have.
func (v *verification) checkReplicas(ctx context.Context) {
	ranges := map[uint64][]*metapb.IndexRange{}
	// In the same order on all stores, a group's members are checked at about the same time.
	for _, groupID := range slices.Sorted(maps.Keys(v.pending)) {
		check := v.pending[groupID]
		common := &metapb.IndexRange{GroupId: groupID, ThroughIndex: math.MaxUint64}
		for storeID, replica := range check.replicas {
			if !check.isMember(storeID) {
				continue
			}
			ranges[storeID] = append(ranges[storeID], common)
			if !check.config.FindStore(storeID).Learner {
				common.FromIndex, common.ThroughIndex = max(common.FromIndex, replica.FirstIndex), min(common.ThroughIndex, replica.AppliedIndex)
			}
		}
		check.hasCommon = common.FromIndex <= common.ThroughIndex
	}
	var mu sync.Mutex
	_, failures := callStores(v.service, v.reachable, func(peer metapb.PeerClient, recipient *metapb.Recipient) (any, error) {
		for chunk := range slices.Chunk(ranges[recipient.StoreId], rangesPerCall) {
			request := &metapb.CheckReplicasRequest{Recipient: recipient, Ranges: chunk}
			if v.readsWholeStores {
				request.MaxScanAgeUs = uint64(time.Since(v.startTime).Microseconds())
			}
			response, err := peer.CheckReplicas(ctx, request)
			if err != nil {
				return nil, err
			}
			mu.Lock()
			for i, result := range response.Results[:min(len(response.Results), len(chunk))] {
				v.pending[chunk[i].GroupId].results[recipient.StoreId] = result
			}
			mu.Unlock()
		}
		return nil, nil
	})
	v.recordFailures(failures)
	v.inspect(func(c *control.Controller) {
		for groupID, check := range v.pending {
			config := c.GetConfig(groupID)
			check.isOutdated = check.config != nil && (config == nil || config.Index > check.config.Index)
		}
	})
}

// isInconclusive reports whether a truncation, creation, move or deletion may
// have interfered with the attempt.
func (v *verification) isInconclusive(check *groupCheck) bool {
	for _, result := range check.results {
		if len(result.GetCheck().GetDamagedEntries()) > 0 {
			return false // Another attempt would follow the repair, and hide the damage from the operator.
		}
	}
	for storeID := range check.replicas {
		if !check.isMember(storeID) {
			return true
		}
	}
	return slices.ContainsFunc(check.config.GetMembers(), func(member *pb.Member) bool {
		result := check.results[member.StoreId]
		if result.GetCheck() != nil {
			return !member.Learner && check.hasCommon && !check.isComparable(result.Check)
		}
		_, isReachable := v.reachable[member.StoreId]
		return (isReachable || check.isOutdated) && !mayLackReplica(member, result.GetError())
	})
}

// mayLackReplica reports whether member is a learner that awaits its snapshot or its removal. failure is the error of its check.
func mayLackReplica(member *pb.Member, failure *api.Error) bool {
	return member.Learner && (failure == nil || failure.Code == api.Code_CODE_REPLICA_NOT_FOUND)
}

func (v *verification) recordGroup(groupID uint64, check *groupCheck) {
	v.checkedIDs[groupID] = true
	for storeID, replica := range check.replicas {
		if !check.isMember(storeID) {
			v.recordError(groupID, "group %q (ID %d): node %s holds replica %d, which should not exist", check.name, groupID, v.addresses[storeID], replica.ReplicaId)
		}
	}
	isCounted := check.config != nil && groupID != catalog.MetaGroupID
	if isCounted {
		v.response.GroupCount++
	}
	checksums := map[uint64][]string{}
	for _, member := range check.config.GetMembers() {
		address, result := v.addresses[member.StoreId], check.results[member.StoreId]
		if result.GetCheck() == nil {
			v.recordUnchecked(groupID, check, member, result.GetError())
			continue
		}
		v.recordReplica(groupID, fmt.Sprintf("group %q on node %s", check.name, address), result.Check, isCounted)
		if check.hasCommon && check.isComparable(result.Check) {
			checksums[result.Check.LogChecksum] = append(checksums[result.Check.LogChecksum], address)
		}
	}
	if len(checksums) > 1 {
		v.response.DivergentGroupCount++
		v.recordError(groupID, "group %q: the logs differ between the nodes %v", check.name, slices.Collect(maps.Values(checksums)))
	}
}

func (v *verification) recordUnchecked(groupID uint64, check *groupCheck, member *pb.Member, failure *api.Error) {
	if mayLackReplica(member, failure) {
		return
	}
	v.response.UnreachableReplicaCount++
	if _, isReachable := v.reachable[member.StoreId]; !isReachable {
		v.recordError(groupID, "group %q: node %s is unreachable or lost", check.name, v.addresses[member.StoreId])
	} else if failure != nil {
		v.recordError(groupID, "group %q on node %s: %v", check.name, v.addresses[member.StoreId], failure)
	} else {
		v.recordError(groupID, "group %q: node %s lacks replica %d", check.name, v.addresses[member.StoreId], member.ReplicaId)
	}
}

func (v *verification) recordReplica(groupID uint64, subject string, check *pb.ReplicaCheck, isCounted bool) {
	if isCounted {
		v.response.ReplicaCount++
		v.response.SideFileCount += check.SideFileCount
		v.response.VerifiedBytes += check.VerifiedBytes
	}
	v.response.DanglingCount += check.DanglingCount
	v.response.DamagedCount += check.DamagedCount
	v.response.DriftBytes += check.DriftBytes
	for _, message := range check.Errors {
		v.recordError(groupID, "%s: %s", subject, message)
	}
	if len(check.Errors) == 0 && check.DanglingCount+check.DamagedCount+check.DriftBytes > 0 {
		v.recordError(groupID, "%s: %d dangling references, %d damaged files, %d bytes of drift", subject, check.DanglingCount, check.DamagedCount, check.DriftBytes)
	}
}

func (v *verification) findOrphans(ctx context.Context) {
	v.inspect(v.refreshStores)
	responses, failures := callStores(v.service, v.reachable, func(peer metapb.PeerClient, recipient *metapb.Recipient) (*metapb.FindOrphansResponse, error) {
		return peer.FindOrphans(ctx, recipient)
	})
	for storeID, orphans := range responses {
		for _, fileName := range orphans.FileNames {
			v.response.OrphanCount++
			v.recordError(nodeSubject, "node %s: side file %q has no reference", v.addresses[storeID], fileName)
		}
	}
	v.recordFailures(failures)
}

func (v *verification) recordFailures(failures map[uint64]error) {
	for storeID, err := range failures {
		delete(v.reachable, storeID)
		v.storeFailures[storeID] = err
	}
}

// recordStoreErrors reports the failed stores that are still required. Their errors come first, since they explain the others.
func (v *verification) recordStoreErrors() {
	v.inspect(v.refreshStores)
	otherErrors := v.response.Errors
	v.response.Errors = nil
	for storeID, err := range v.storeFailures {
		if v.isRequired[storeID] {
			v.recordError(nodeSubject, "node %s cannot be checked: %v", v.addresses[storeID], err)
		}
	}
	v.response.Errors = append(v.response.Errors, otherErrors[:min(len(otherErrors), maxVerifyErrors-len(v.response.Errors))]...)
}

func (v *verification) recordError(groupID uint64, format string, args ...any) {
	message := fmt.Sprintf(format, args...)
	v.response.ErrorCount++
	if len(v.response.Errors) < maxVerifyErrors {
		v.response.Errors = append(v.response.Errors, message)
	}
	if v.failures[groupID] == nil {
		v.failures[groupID] = &metapb.VerificationFailure{GroupId: groupID, FirstError: message}
	}
	v.failures[groupID].ErrorCount++
}
