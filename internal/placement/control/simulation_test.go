package control

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

const simulatedDeadAfter = time.Minute

// simulatedGroup is the truth about a group. Consensus is instantaneous.
type simulatedGroup struct {
	config          *pb.Descriptor
	leader, term    uint64
	load, sizeBytes uint64
	recordRate      uint64
	deleted         bool
	placement       api.Placement
	isCopyStuck     bool // no learner catches up
	problems        []*pb.MemberProblem
	// undetectedDamage lists the stores whose replica fails a check.
	undetectedDamage []uint64
}

type simulatedNode struct {
	status              *api.NodeStatus
	isUp                bool
	capacityBytes       uint64 // if nonzero, the reported disk use follows the replicas
	formerIDs           []uint64
	discards            []*metapb.Discard
	replicas            map[uint64]*pb.ReplicaSummary
	tombstones          map[uint64]uint64
	changed             map[uint64]bool
	sessionID, sequence uint64
}

// simulation runs a Controller against simulated nodes in virtual time. It
// fails the test on any action that would endanger a group.
type simulation struct {
	// routes is nil unless the test checks them.
	routes     *routeChecker
	t          testing.TB
	random     *rand.Rand
	now        time.Time
	stepCount  int
	catalog    *catalog.Catalog
	controller *Controller
	nodes      []*simulatedNode
	nodesByID  map[uint64]*simulatedNode
	groups     map[uint64]*simulatedGroup
	// lossPercent of the batches are lost, and as many of the responses.
	lossPercent  int
	actionCounts map[metapb.Action_Kind]int
	// stopsAfterDemotion fails the promotion that follows the demotion of a replaced voter.
	stopsAfterDemotion bool
	// hangingStoreID answers no check.
	hangingStoreID uint64
	// lostCheckCount is the number of the next check requests that are lost.
	lostCheckCount int
	// afterPlan, if set, runs while the actions of a step are in flight.
	afterPlan func()
}

func newSimulation(t testing.TB, seed uint64, nodeCount int) *simulation {
	s := &simulation{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1e9, 0), catalog: catalog.New(),
		nodesByID: map[uint64]*simulatedNode{}, groups: map[uint64]*simulatedGroup{}, actionCounts: map[metapb.Action_Kind]int{},
	}
	var storeIDs []uint64
	for range nodeCount {
		storeIDs = append(storeIDs, s.addNode().status.StoreId)
	}
	metaConfig := catalog.NewDescriptor(catalog.MetaGroupID, catalog.MetaGroupName, storeIDs[:3])
	for _, node := range s.nodes[:3] {
		s.createReplica(node, metaConfig)
	}
	s.elect(s.groups[catalog.MetaGroupID], storeIDs[0])
	s.restartController()
	s.run(3 * time.Second)
	return s
}

func (s *simulation) addNode() *simulatedNode {
	s.nodes = append(s.nodes, nil)
	return s.startStore(len(s.nodes) - 1)
}

// startStore starts an empty store at the address of node index.
func (s *simulation) startStore(index int) *simulatedNode {
	node := &simulatedNode{
		status: &api.NodeStatus{StoreId: s.random.Uint64(), Address: fmt.Sprintf("host%d:1", index), Zone: fmt.Sprint(index % 3)},
		isUp:   true, replicas: map[uint64]*pb.ReplicaSummary{}, tombstones: map[uint64]uint64{}, changed: map[uint64]bool{},
	}
	s.nodes[index], s.nodesByID[node.status.StoreId] = node, node
	return node
}

func (s *simulation) restartController() {
	s.controller = New(s.catalog, s.groups[catalog.MetaGroupID].config, simulatedDeadAfter, s.now)
}

// setUp stops or restarts a node, and holds the elections that follow.
func (s *simulation) setUp(node *simulatedNode, isUp bool) {
	node.isUp, node.sequence = isUp, 0
	for _, groupID := range slices.Sorted(maps.Keys(node.replicas)) {
		group := s.groups[groupID]
		if voters := s.listLiveVoters(group); len(voters) <= len(catalog.ListVoters(group.config))/2 {
			group.leader = 0
		} else if !slices.Contains(voters, group.leader) {
			s.elect(group, voters[s.random.IntN(len(voters))])
		}
		s.replicate(group)
	}
}

func (s *simulation) listLiveVoters(group *simulatedGroup) []uint64 {
	return slices.DeleteFunc(catalog.ListVoters(group.config), func(storeID uint64) bool {
		node := s.nodesByID[storeID]
		return !node.isUp || node.replicas[group.config.GroupId] == nil
	})
}

func (s *simulation) elect(group *simulatedGroup, storeID uint64) {
	group.leader = storeID
	group.term++
	s.replicate(group)
}

// replicate brings the reachable members up to date. A removed replica learns nothing.
func (s *simulation) replicate(group *simulatedGroup) {
	groupID := group.config.GroupId
	for _, member := range group.config.Members {
		node := s.nodesByID[member.StoreId]
		if node.isUp && node.tombstones[groupID] < member.ReplicaId && (group.leader != 0 || node.replicas[groupID] != nil) {
			node.replicas[groupID] = &pb.ReplicaSummary{
				Group: group.config, ReplicaId: member.ReplicaId, LeaderStoreId: group.leader, Term: group.term,
				Deleted: group.deleted, SideBytes: group.sizeBytes, Problems: group.problems, Placement: group.placement,
			}
			node.changed[groupID] = true
		}
	}
}

func (s *simulation) run(duration time.Duration) {
	for range duration / RetryInterval {
		s.step()
	}
}

func (s *simulation) step() {
	s.now = s.now.Add(RetryInterval)
	s.stepCount++
	for i, node := range s.nodes {
		if node.isUp && (s.stepCount+i)%int(ReportInterval/RetryInterval) == 0 {
			s.report(node)
		}
	}
	plan := s.controller.Plan(s.now)
	for _, mutation := range plan.Mutations {
		require.Less(s.t, mutation.SizeVT(), api.MaxBatchBytes)
		s.applyMutation(mutation)
	}
	if s.afterPlan != nil {
		s.afterPlan()
	}
	// The batches come in the order of a map, and the draws below must not depend on it.
	slices.SortStableFunc(plan.Batches, func(a, b *Batch) int {
		return cmp.Or(cmp.Compare(a.StoreID, b.StoreID), cmp.Compare(a.Actions[0].Kind, b.Actions[0].Kind))
	})
	for _, batch := range plan.Batches {
		if batch.Actions[0].Kind == metapb.Action_KIND_CHECK && batch.StoreID == s.hangingStoreID {
			continue
		}
		results := slices.Repeat([]*metapb.ActionResult{{Error: api.Unknownf(api.Code_CODE_UNAVAILABLE, "lost")}}, len(batch.Actions))
		if batch.Actions[0].Kind == metapb.Action_KIND_CHECK && s.lostCheckCount > 0 {
			s.lostCheckCount--
		} else if node := s.nodesByID[batch.StoreID]; node.isUp && s.random.IntN(100) >= s.lossPercent {
			isAnswered := s.random.IntN(100) >= s.lossPercent
			for i, action := range batch.Actions {
				if result := s.runAction(node, action); isAnswered {
					results[i] = result
				}
			}
		}
		s.controller.Complete(batch, results, s.now)
	}
}

func (s *simulation) report(node *simulatedNode) {
	if node.capacityBytes > 0 {
		node.updateDiskUse()
	}
	groupIDs := maps.Keys(node.changed)
	if node.sequence == 0 {
		node.sessionID, groupIDs = s.random.Uint64(), maps.Keys(node.replicas)
	}
	request := &metapb.ReportRequest{Status: node.status, SessionId: node.sessionID, Sequence: node.sequence, FormerStoreIds: node.formerIDs}
	for _, groupID := range slices.Sorted(groupIDs) {
		if replica := node.replicas[groupID]; replica != nil {
			request.Replicas = append(request.Replicas, &metapb.ReplicaReport{Replica: replica, Load: s.groups[groupID].load, RecordRate: new(s.groups[groupID].recordRate)})
		}
	}
	clear(node.changed)
	response := s.controller.Report(request, s.now)
	node.discards = response.Discards
	node.sequence++
	if response.SessionExpired {
		node.sequence = 0
		s.report(node)
	}
}

func (s *simulation) createReplica(node *simulatedNode, config *pb.Descriptor) {
	if s.groups[config.GroupId] == nil {
		s.groups[config.GroupId] = &simulatedGroup{config: config}
	}
	if node.replicas[config.GroupId] == nil && node.tombstones[config.GroupId] == 0 {
		node.replicas[config.GroupId] = &pb.ReplicaSummary{Group: config, ReplicaId: config.FindStore(node.status.StoreId).ReplicaId}
		node.changed[config.GroupId] = true
	}
}

func (s *simulation) runAction(node *simulatedNode, action *metapb.Action) *metapb.ActionResult {
	s.actionCounts[action.Kind]++
	group, result := s.groups[action.GroupId], &metapb.ActionResult{}
	switch {
	case action.Kind == metapb.Action_KIND_CREATE:
		if s.catalog.NextGroupID <= action.GroupId {
			s.t.Fatalf("group %d is created before its ID is committed", action.GroupId)
		}
		s.createReplica(node, action.Config)
		return result
	case action.Kind == metapb.Action_KIND_REMOVE:
		member := group.config.FindStore(node.status.StoreId)
		if !group.deleted && member != nil && member.ReplicaId <= action.ReplicaId {
			s.t.Fatalf("%v destroys a member of %v", action, group.config)
		}
		node.tombstones[action.GroupId] = max(node.tombstones[action.GroupId], action.ReplicaId)
		if node.replicas[action.GroupId].GetReplicaId() <= action.ReplicaId {
			delete(node.replicas, action.GroupId)
		}
		return result
	case action.Kind == metapb.Action_KIND_CHECK:
		if slices.Contains(group.undetectedDamage, node.status.StoreId) {
			result.Error = api.Refusedf(api.Code_CODE_DAMAGED, "damaged")
		}
		return result
	case action.Kind == metapb.Action_KIND_CAMPAIGN:
		s.elect(group, node.status.StoreId)
	case group.leader != node.status.StoreId:
		result.Error = api.Refusedf(api.Code_CODE_NOT_LEADER, "not the leader")
	case action.Kind == metapb.Action_KIND_TRANSFER_LEADER && slices.Contains(s.listLiveVoters(group), action.StoreId):
		s.elect(group, action.StoreId)
	case action.Kind == metapb.Action_KIND_CHANGE_MEMBERSHIP && action.Change.DescriptorIndex == group.config.Index:
		result.Error = s.changeMembership(group, action.Change)
	default:
		result.Error = api.Refusedf(api.Code_CODE_CONFLICT, "out of date")
	}
	result.Replica = node.replicas[action.GroupId]
	return result
}

func (s *simulation) changeMembership(group *simulatedGroup, change *pb.MembershipChange) *api.Error {
	config := group.config.CloneVT()
	member := config.FindStore(change.StoreId)
	if (member == nil) != (change.Kind == pb.MembershipChange_KIND_ADD_LEARNER) {
		s.t.Fatalf("%v does not fit %v", change, config)
	}
	switch change.Kind {
	case pb.MembershipChange_KIND_ADD_LEARNER:
		config.Members = append(config.Members, &pb.Member{ReplicaId: config.NextReplicaId, StoreId: change.StoreId, Learner: true})
		config.NextReplicaId++
	case pb.MembershipChange_KIND_PROMOTE:
		learner := s.nodesByID[change.StoreId]
		lacksSpace := learner.status.Space == api.SpaceLargeImportsRefused && config.GroupId != catalog.MetaGroupID
		if !learner.isUp || lacksSpace || group.isCopyStuck || s.random.IntN(2) == 0 {
			return api.Refusedf(api.Code_CODE_CONFLICT, "not caught up")
		}
		if replaced := config.FindStore(change.ReplacedStoreId); replaced != nil && !s.nodesByID[replaced.StoreId].isUp && config.CountVoters()%2 == 1 {
			replaced.Learner, config.DemotedStoreId, member.Learner = true, replaced.StoreId, s.stopsAfterDemotion
		} else {
			member.Learner = false
		}
	case pb.MembershipChange_KIND_REMOVE:
		config.Members = slices.DeleteFunc(config.Members, func(other *pb.Member) bool { return other == member })
		if len(catalog.ListVoters(config)) < 3 || change.StoreId == group.leader {
			s.t.Fatalf("%v removes the leader or the third voter of %v", change, group.config)
		}
		if len(s.listLiveVoters(&simulatedGroup{config: config})) <= len(catalog.ListVoters(config))/2 {
			return api.Refusedf(api.Code_CODE_UNAVAILABLE, "no quorum afterwards")
		}
	}
	if !config.FindStore(config.DemotedStoreId).GetLearner() {
		config.DemotedStoreId = 0
	}
	config.Index++
	group.config = config
	s.replicate(group)
	return nil
}

// createGroups gives one group in five 5 replicas if there are enough nodes.
func (s *simulation) createGroups(count int) (groupIDs []uint64) {
	for i := range count {
		replicaCount := 3
		if i%5 == 4 && len(s.nodes) >= 5 {
			replicaCount = 5
		}
		groupID, err := s.controller.CreateGroup(fmt.Sprint("group-", s.controller.nextGroupID), replicaCount)
		if err != nil {
			s.t.Fatal(err)
		}
		groupIDs = append(groupIDs, groupID)
	}
	for i := 0; slices.ContainsFunc(groupIDs, func(groupID uint64) bool { return !s.controller.IsCreated(groupID) }); i++ {
		require.Less(s.t, i, 200, "creation does not end")
		s.step()
	}
	return groupIDs
}

// requireConverged checks that the catalog, the groups and the running nodes' replicas agree.
func (s *simulation) requireConverged() {
	s.t.Helper()
	memberCount, replicaCount := 0, 0
	for groupID, group := range s.groups {
		record := s.catalog.Groups[groupID]
		if group.deleted {
			require.Nil(s.t, record)
			continue
		}
		voters := slices.Sorted(slices.Values(s.listLiveVoters(group)))
		if !slices.Equal(voters, record.GetTargetStoreIds()) || len(voters) != len(group.config.Members) || !record.Config.EqualVT(group.config) {
			s.t.Fatalf("group %v has live voters %v, but the catalog has %v", group.config, voters, record)
		}
		memberCount += len(voters)
	}
	for _, node := range s.nodes {
		if node.isUp {
			replicaCount += len(node.replicas)
		}
	}
	require.Equal(s.t, memberCount, replicaCount, "replicas beyond the members")
	status := s.controller.GetStatus()
	require.Zero(s.t, status.UnderReplicatedGroupCount+status.UnavailableGroupCount)
}

// countLeaders returns the number of user groups that each node leads.
func (s *simulation) countLeaders() []int {
	counts := map[uint64]int{}
	for groupID, group := range s.groups {
		if groupID != catalog.MetaGroupID {
			counts[group.leader]++
		}
	}
	var byNode []int
	for _, node := range s.nodes {
		byNode = append(byNode, counts[node.status.StoreId])
	}
	return byNode
}

func (s *simulation) setLoad(groupID, load uint64) {
	s.groups[groupID].load = load
	s.replicate(s.groups[groupID])
}
