// Package control makes the meta leader's decisions. It performs no I/O and
// reads no clock: reports, requests and action results go in, and catalog
// mutations and actions come out of Plan.
//
// A Controller works on a tentative copy of the catalog. Its caller commits the
// mutations of a Plan before it sends the Plan's actions, and discards the
// Controller if a commit fails. Everything else that a Controller knows comes
// from the nodes' reports, so the next meta leader resumes any unfinished work.
//
// Liveness only selects actions. Each action is safe whenever it arrives, even
// from a deposed leader (I9): a membership change names the configuration that
// it applies to, and a removal follows from a fact that can never change.
package control

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/allocator"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

const (
	// ReportInterval is the period of each node's reports.
	ReportInterval = time.Second
	// RetryInterval is the longest time that may pass between calls of Plan.
	RetryInterval = 100 * time.Millisecond

	livenessTimeout  = 4 * ReportInterval
	sweepInterval    = time.Second
	maxSweepInterval = 10 * time.Second
	// maxGroupsPerMutation keeps a record below api.MaxBatchBytes.
	maxGroupsPerMutation = 4000
)

// group is the controller's state of one group.
type group struct {
	id     uint64
	config *pb.Descriptor // the newest configuration seen
	target []uint64
	// isRecorded is true if the catalog has config.
	isRecorded bool
	isDeleted  bool
	// cohort is nil for an individual. See cohortTable.detach before changing a group that may have one.
	cohort      *cohort
	cohortIndex int

	// Derived from config and target by refreshGroup.
	targetStores [allocator.MaxReplicaCount]*store
	isOnTarget   bool  // the members are exactly the target's voters
	allHolders   uint8 // holders once all replicas exist; 0 after a membership change

	leader, term, epoch uint64
	sizeBytes, load     uint64
	recordRate          uint64 // records per second
	observed            observation
	// Balancing leaves the group alone until pinDeadline, which an operator's move sets.
	pinDeadline time.Time
	// placement is as the leader has reported it.
	placement api.Placement
	// requestedLeader is the receiver of the last MoveLeader, or 0.
	requestedLeader uint64
	// nextTransferTime is the earliest time of the next leadership transfer for write load.
	nextTransferTime time.Time

	// Bits by member index, meaningful while config is the initial one. removedFounders marks the holders that have only a tombstone.
	holders, creating, removedFounders uint8
	late                               *pendingInitialMembers // usually nil
	// unlistedHolderIDs holds the stores that have reported a replica, and are no members of config. It may be outdated.
	unlistedHolderIDs []uint64
	// predecessorIDs holds the groups that a recovery replaced with this one, the latest first.
	predecessorIDs []uint64
	// replacedLogs and isRetired are as in metapb.Group.
	replacedLogs []*metapb.ReplacedLog
	isRetired    bool
	// minDeletionVersion and hasDeletionAttempt are as in metapb.Group.
	minDeletionVersion uint64
	hasDeletionAttempt bool
	// creationTime is zero unless this controller's CreateGroup has allocated the group.
	creationTime time.Time
	// campaignDeadline is nonzero from creation until the first campaign ends.
	campaignDeadline time.Time

	busy       bool // an action other than a creation or removal is in flight
	queued     bool // in reconcileQueue.ready
	delayed    bool // in reconcileQueue.delayed
	awaitsCopy bool // in a store's copyQueue
	// copyTarget is the store whose copy budget the group holds copyBytes of.
	copyTarget *store
	copyBytes  uint64
	// removalCheck is nil unless a voter is about to leave.
	removalCheck *removalCheck
	// verifiedSessionIDs holds the report sessions for which verifyOtherCopies has passed.
	verifiedSessionIDs []uint64
}

// timeline is the time as the controller and its parts know it.
type timeline struct {
	// now is the time of the latest input.
	now, startTime time.Time
	warm           bool
}

// Controller is not safe for concurrent use.
type Controller struct {
	// The exported methods of the embedded parts are the controller's.
	storeTable
	groupTable
	clusterVersions
	verificationState

	allocator    *allocator.Allocator
	health       healthTracker
	predecessors predecessorTable
	queue        reconcileQueue
	routeChanges routeChanges

	// issuerToken is 0 until this controller has started its api.GroupIDRange.
	issuerToken                        uint64
	directoryVersion                   uint64
	lastSweep, nextSweep, minSweepTime time.Time
	// pauseEndTime is that of the last sweep that followed the previous one by more than minPauseDuration.
	pauseEndTime time.Time

	// The output of the next Plan.
	mutation    *metapb.Mutation
	dirtyGroups map[uint64]*group
	// deletionChanges holds the groups whose minDeletionVersion or hasDeletionAttempt has changed.
	deletionChanges map[uint64]*group
	actions         actionQueue
}

// New returns a controller that starts from the committed catalog. metaConfig
// is the meta group's current configuration. A store that has not reported for
// deadAfter loses its replicas.
func New(committed *catalog.Catalog, metaConfig *pb.Descriptor, deadAfter time.Duration, now time.Time) *Controller {
	generationStart := catalog.GetGeneration(metaConfig.NextReplicaId) * catalog.GenerationStride
	nextGroupID := committed.NextGroupID
	if nextGroupID < generationStart {
		nextGroupID = metaConfig.NextReplicaId / catalog.NonceStride * catalog.NonceStride
	}
	c := &Controller{
		storeTable: storeTable{
			timeline: &timeline{now: now, startTime: now}, deadAfter: max(deadAfter, livenessTimeout),
			stores: map[uint64]*store{}, refusals: map[uint64]refusal{},
		},
		groupTable: groupTable{
			groups: make(map[uint64]*group, len(committed.Groups)), groupsByName: make(map[string]*group, len(committed.Groups)),
			cohortTable: cohortTable{cohortsByKey: map[cohortKey]*cohort{}}, nextGroupID: nextGroupID,
			replacedInheritedIDs: map[uint64]bool{},
			successors:           map[uint64]*group{}, reservedIDs: map[uint64]bool{}, deletedInheritedIDs: maps.Clone(committed.DeletedInheritedIDs),
		},
		clusterVersions:   clusterVersions{requiredVersion: committed.RequiredVersion, activeVersion: committed.ClusterVersion},
		verificationState: newVerificationState(committed.Verification),
		allocator:         allocator.New(),
		predecessors:      predecessorTable{},
		directoryVersion:  max(committed.DirectoryVersion, generationStart),
		mutation:          &metapb.Mutation{},
		dirtyGroups:       map[uint64]*group{},
		deletionChanges:   map[uint64]*group{},
		actions:           actionQueue{},
	}
	c.health = healthTracker{storeTable: &c.storeTable, groupTable: &c.groupTable, allocator: c.allocator, verification: &c.verificationState}
	for _, record := range committed.Stores {
		c.getOrAddStore(record.Id).record = record
	}
	c.loadGroups(committed.ListRecords())
	if c.groups[catalog.MetaGroupID] == nil {
		founders := slices.Sorted(slices.Values(catalog.ListVoters(metaConfig)))
		c.dirtyGroups[catalog.MetaGroupID] = c.addGroup(metaConfig, founders)
		for _, storeID := range founders {
			c.editStore(c.getOrAddStore(storeID), func(*metapb.Store) {})
		}
	}
	c.observeConfig(c.groups[catalog.MetaGroupID], metaConfig)
	for _, s := range c.stores {
		s.wait = startReportWait(now)
	}
	return c
}

// loadGroups is addGroup for a whole catalog. A failover waits for it, so it fills the three indexes concurrently.
func (c *Controller) loadGroups(records []*metapb.Group) {
	groups := make([]group, len(records))
	var indexing sync.WaitGroup
	defer indexing.Wait()
	indexUserGroups := func(add func(*metapb.Group, *group)) {
		indexing.Go(func() {
			for index, record := range records {
				if record.Config.GroupId != catalog.MetaGroupID {
					add(record, &groups[index])
				}
			}
		})
	}
	indexUserGroups(func(record *metapb.Group, g *group) { c.groupsByName[record.Config.Name] = g })
	indexUserGroups(func(record *metapb.Group, _ *group) { c.allocator.Assign(record.Config.GroupId, record.TargetStoreIds) })
	for index, record := range records {
		g := &groups[index]
		c.initializeGroup(g, record.Config, record.TargetStoreIds)
		g.trackFounders(record.InitialConfig)
		c.predecessors.setPredecessors(g, record.PredecessorIds)
		c.setReplacedLogs(g, record.ReplacedLogs)
		g.isRetired = record.IsRetired
		g.minDeletionVersion, g.hasDeletionAttempt = record.MinDeletionVersion, record.HasDeletionAttempt
		g.restorePin(record.PinDeadlineUnixMs, c.now)
	}
}

// AddFounderAddress supplies the address of a store that has never reported.
// Without it, a founder that is wiped before its first report is not recognised.
func (c *Controller) AddFounderAddress(storeID uint64, address string) {
	if s := c.stores[storeID]; s != nil && s.record.Address == "" && address != "" {
		c.editStore(s, func(record *metapb.Store) { record.Address = address })
	}
}

// Plan is the work that follows from all input so far.
type Plan struct {
	// Mutations must be committed in order before any batch is sent.
	Mutations []*metapb.Mutation
	// Each batch must be answered with Complete.
	Batches []*Batch
}

// Plan advances the time to now and returns the next work.
func (c *Controller) Plan(now time.Time) Plan {
	c.advanceTime(now)
	if !now.Before(c.nextSweep) {
		if c.refreshStores(); !now.Before(c.minSweepTime) {
			c.sweep()
		}
		c.nextSweep = now.Add(sweepInterval)
	}
	for _, g := range c.queue.takeReady(now, c.stores) {
		g.queued = false
		if !g.isDeleted {
			c.reconcile(g)
		}
	}
	c.actions.sendRemovals(&c.storeTable, c.buildRemoval)
	c.saveVerification(c.mutation)
	return Plan{Mutations: c.takeMutations(), Batches: c.actions.takeBatches(&c.storeTable)}
}

// RecordPlanDuration postpones the sweeps after a slow Plan, as while a large node is being rebuilt,
// so that they take about a quarter of the time. Liveness and the work that events cause do not wait.
func (c *Controller) RecordPlanDuration(duration time.Duration) {
	if duration > sweepInterval/4 {
		c.minSweepTime = c.now.Add(min(4*duration, maxSweepInterval))
	}
}

// IsWarm reports whether every store has had the time to report. Until then the
// controller cannot tell live stores from dead ones.
func (t *timeline) IsWarm() bool { return t.warm }

// sweep finds the work that no event announces, such as that caused by a store's silence.
func (c *Controller) sweep() {
	for _, s := range c.stores {
		s.tally = tally{}
	}
	c.formCohorts(c.now)
	if !c.warm {
		return
	}
	c.markUnaddressedStoresLost(livenessTimeout)
	if c.advanceVersion(c.stores, c.mutation); c.mutation.ClusterVersion != 0 {
		c.startGroupIDRange() // Its token identifies this catalog in the backups of the groups that have none.
	}
	c.resizeMetaGroup()
	c.predecessors.releasePredecessors(&c.storeTable)
	for g := range c.selectGroups(c.needsRepair) {
		c.detach(g)
	}
	for _, g := range c.individuals {
		g.releaseFinishedCopy()
		g.addPlannedBytes()
	}
	waitingGroups := c.planDecommissionings()
	for _, g := range c.individuals {
		c.completeTarget(g)
		if !waitingGroups[g] {
			c.repairTarget(g)
		}
		if !g.delayed && g.needsReconciling() {
			c.queue.enqueue(g)
		}
	}
	for g, total := range c.listRepresentatives() {
		c.countGroups(g, total)
	}
	for _, s := range c.stores {
		s.isComplete = true
	}
	c.finishDecommissioning()
	c.balance()
}

func (c *Controller) initializeGroup(g *group, config *pb.Descriptor, target []uint64) {
	g.id, g.config, g.target, g.isRecorded, g.placement = config.GroupId, config, target, true, config.InitialPlacement
	c.refreshGroup(g)
	c.groups[g.id], c.individuals = g, append(c.individuals, g)
}

func (c *Controller) addGroup(config *pb.Descriptor, target []uint64) *group {
	g := &group{}
	c.initializeGroup(g, config, target)
	if g.id != catalog.MetaGroupID {
		c.groupsByName[config.Name] = g
		c.allocator.Assign(g.id, target)
	}
	return g
}

func (c *Controller) setTarget(g *group, target []uint64) {
	c.detach(g)
	g.subtractPlannedBytes()
	g.target = target
	c.refreshGroup(g)
	g.addPlannedBytes()
	if g.id != catalog.MetaGroupID {
		c.allocator.Assign(g.id, target)
	}
	c.dirtyGroups[g.id] = g
	c.queue.enqueue(g)
}

func (c *Controller) refreshGroup(g *group) {
	g.isOnTarget = len(g.config.Members) == len(g.target)
	clear(g.targetStores[:])
	for i, storeID := range g.target {
		g.targetStores[i] = c.getOrAddStore(storeID)
		g.isOnTarget = g.isOnTarget && catalog.IsVoter(g.config, storeID)
	}
	g.allHolders = 0
	if g.config.Index == catalog.InitialIndex {
		g.allHolders = 1<<len(g.config.Members) - 1
	}
}

func (g *group) getTargetStores() []*store { return g.targetStores[:len(g.target)] }

// hasSettledConfig reports whether reconcile has nothing to do but create initial replicas.
func (g *group) hasSettledConfig() bool {
	return g.isOnTarget && g.isRecorded && g.late == nil && g.campaignDeadline.IsZero()
}

// isSettled reports whether reconcile has nothing to do, whichever stores are live.
func (g *group) isSettled() bool {
	return g.hasSettledConfig() && g.holders&g.allHolders == g.allHolders
}

// needsReconciling is false while the group only awaits the reports of its initial replicas, as all do under a new controller.
func (g *group) needsReconciling() bool {
	return !g.hasSettledConfig() || (!g.isSettled() && slices.ContainsFunc(g.getTargetStores(), func(s *store) bool {
		return s.live && g.holders&g.getMemberBit(s.record.Id) == 0
	}))
}

// needsRepair reports whether the sweep must treat the groups in the cohort of g one by one.
func (c *Controller) needsRepair(g *group) bool {
	return g.cohort != nil && (g.needsReconciling() || slices.ContainsFunc(g.getTargetStores(), func(s *store) bool {
		return s.record.SuccessorId != 0 || c.needsReplacement(g, s)
	}))
}

func (c *Controller) takeMutations() []*metapb.Mutation {
	changed := c.deletionChanges
	if maps.Copy(changed, c.dirtyGroups); len(changed) == 0 && c.mutation.SizeVT() == 0 {
		return nil
	}
	last := c.mutation
	last.NextGroupId = c.nextGroupID
	mutations := []*metapb.Mutation{last}
	for _, groupID := range slices.Sorted(maps.Keys(changed)) {
		if len(last.Groups) == maxGroupsPerMutation {
			last = &metapb.Mutation{}
			mutations = append(mutations, last)
		}
		g := c.groups[groupID]
		g.isRecorded = true
		record := c.buildGroupRecord(g)
		record.KeepsSettings = c.dirtyGroups[groupID] == nil
		last.Groups = append(last.Groups, record)
	}
	c.mutation, c.dirtyGroups, c.deletionChanges = &metapb.Mutation{}, map[uint64]*group{}, map[uint64]*group{}
	return mutations
}

// SetDefaultRetention records the cluster's default retention.
func (c *Controller) SetDefaultRetention(retention *api.Retention) {
	c.mutation.DefaultRetention = retention
}
