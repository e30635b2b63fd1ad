package simulation

import (
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/importer"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

const (
	keyCount          = 12
	producerCount     = 3
	maxProducerWindow = 6
	maxFaultDuration  = 5 * time.Second
)

// action is one kind of request or fault.
type action struct {
	weight int
	run    func(*group)
}

// drawActions drops about a third of the actions, so that seeds differ in kind
// and rare combinations get long runs. Each result appears weight times.
func (c *cluster) drawActions(actions []action) (drawn []func(*group)) {
	for i, candidate := range actions {
		if i == 0 || c.drawBool(0.7) {
			for range candidate.weight {
				drawn = append(drawn, candidate.run)
			}
		}
	}
	return drawn
}

func (c *cluster) listRequests() []action {
	sendCommand := func(g *group, request *api.CommandRequest) {
		g.execute(g.chooseNode(), &replica.Command{Request: request}, ignoreAnswer)
	}
	return []action{
		{40, func(g *group) { g.drawOperation(false).run() }},
		{25, func(g *group) { g.drawOperation(true).run() }},
		{15, func(g *group) { g.read(g.chooseNode(), api.Consistency_CONSISTENCY_LEADER, ignoreAnswer) }},
		{5, func(g *group) { g.read(c.drawNode(), api.Consistency_CONSISTENCY_FOLLOWER, ignoreAnswer) }},
		{4, func(g *group) { g.lookUpKey(g.chooseNode(), logstore.KeyHash{byte(c.random.IntN(keyCount))}) }},
		{8, func(g *group) { g.truncate(g.chooseNode(), g.drawOffset(), ignoreAnswer) }},
		{2, func(g *group) {
			skip := &api.Skip{ToOffset: g.getLast().NextOffset + c.random.Uint64N(100)}
			g.truncate(g.chooseNode(), g.getLast().NextOffset, func(*replica.View, *api.Error) {
				if n := g.chooseNode(); g.usesForce {
					if c.drawBool(0.5) {
						g.markTime(n)
					}
					g.execute(n, &replica.Command{Request: &api.CommandRequest{Command: &api.CommandRequest_Skip{Skip: skip}}}, ignoreAnswer)
				}
			})
		}},
		{3, func(g *group) { g.markTime(g.chooseNode()) }},
		{1, func(g *group) {
			// The limit is never reached, so that the final writes succeed.
			retention := &api.Retention{MaxBytes: 1<<40 + c.allocateID(), DropOldest: c.drawBool(0.5)}
			sendCommand(g, &api.CommandRequest{Command: &api.CommandRequest_SetRetention{SetRetention: retention}})
		}},
		{1, func(g *group) {
			sendCommand(g, &api.CommandRequest{Command: &api.CommandRequest_SetPlacement{SetPlacement: api.Placement(c.random.IntN(2))}})
		}},
		{1, (*group).restore},
		{1, (*group).exceedProducerBudget},
		{3, func(g *group) {
			cursor := &api.SetCursor{Name: drawElement(c, "a", "b"), Offset: g.drawOffset(), Rewind: c.drawBool(0.3)}
			sendCommand(g, &api.CommandRequest{Command: &api.CommandRequest_SetCursor{SetCursor: cursor}})
		}},
		{2, func(g *group) {
			sendCommand(g, &api.CommandRequest{Command: &api.CommandRequest_DeleteCursor{DeleteCursor: &api.DeleteCursor{Name: drawElement(c, "a", "b")}}})
		}},
		{1, func(g *group) {
			sendCommand(g, &api.CommandRequest{Command: &api.CommandRequest_Fence{Fence: &api.Fence{Token: c.allocateID()}}})
		}},
		{1, func(g *group) {
			if c.drawBool(0.1) {
				sendCommand(g, &api.CommandRequest{Command: &api.CommandRequest_Seal{Seal: &api.Seal{Epoch: g.getLast().epoch}}})
			} else if c.drawBool(0.1) {
				g.execute(g.chooseNode(), &replica.Command{Delete: true, Force: g.usesForce}, ignoreAnswer)
			} else {
				g.execute(g.chooseNode(), &replica.Command{SupersedeDeletions: true, CatalogVersion: c.allocateID()}, ignoreAnswer)
			}
		}},
	}
}

func (g *group) markTime(n *node) { n.post(func() { n.set.MarkTime(g.getTarget()) }) }

// restore sends the only step of an empty backup, which only an unused group accepts.
func (g *group) restore() {
	step := &api.Restore{Id: makeUploadID(g.c.allocateID()), Finish: true}
	g.execute(g.chooseNode(), &replica.Command{Request: &api.CommandRequest{Command: &api.CommandRequest_Restore{Restore: step}}}, ignoreAnswer)
}

// importAndAddIDs appends a record with the key of an imported file. Several IDs then compete for that record.
func (g *group) importAndAddIDs() {
	c, o := g.c, g.newOperation()
	name := makeUploadID(o.id)
	o.digest = api.ComputeDigest(o.makeData(0))
	o.key = new(logstore.KeyHash(replica.HashKey(api.FormatImportKey("job", name, o.digest, 0))))
	o.run()
	for range 4 {
		c.schedule(c.drawDelay(requestTimeout), func() {
			if o.committed == nil {
				return
			}
			n, file := g.chooseNode(), &api.ImportFile{Name: makeUploadID(c.allocateID()), NameIsId: true, Aliases: [][]byte{name}}
			call(n, func(answer func(struct{}, *api.Error)) {
				query := importer.Request{JobID: "job", File: file, Digest: o.digest}
				n.set.AddImportID(g.getTarget(), query, o.committed.Offset, func(err *api.Error) { answer(struct{}{}, err) })
			}, func(_ struct{}, err *api.Error) {
				c.check(err != nil || o.hasAddedID, "acknowledged is committed", "group %d: operation %d has no added ID", g.id, o.id)
			})
		})
	}
}

// exceedProducerBudget makes a leader trim its producer table.
func (g *group) exceedProducerBudget() {
	const newProducerCount = 20
	n := g.chooseNode()
	n.post(func() { n.set.MaxProducerBytes = 1 })
	n.schedule(requestTimeout, func() { n.post(func() { n.set.MaxProducerBytes = 0 }) })
	for range newProducerCount {
		o := g.newOperation()
		o.setProducer(&producer{id: g.c.allocateID()})
		o.run()
	}
}

// drawOffset returns a retained offset, or the next one.
func (g *group) drawOffset() uint64 {
	last := g.getLast()
	return drawElement(g.c, last.NextOffset, last.firstOffset+g.c.random.Uint64N(last.NextOffset-last.firstOffset+1))
}

func (g *group) drawOperation(isSideloaded bool) *operation {
	c, o := g.c, g.newOperation()
	if o.isSideloaded = isSideloaded; c.drawBool(0.04) {
		o.snapshotCoversBefore = new(g.drawOffset())
	} else if !isSideloaded {
		o.recordCount += c.random.IntN(4)
	}
	if c.drawBool(0.15) {
		o.setKey(byte(c.random.IntN(keyCount)), byte(c.random.IntN(2)))
	}
	if c.drawBool(0.1) {
		o.expectedOffset = new(g.getLast().NextOffset + c.random.Uint64N(2))
	}
	if len(g.producers) < producerCount {
		g.producers = append(g.producers, &producer{id: c.allocateID()})
	}
	if p := drawElement(c, g.producers...); len(p.unresolved) < maxProducerWindow && c.drawBool(0.7) {
		o.setProducer(p)
	}
	return o
}

func (c *cluster) drawNode() *node { return drawElement(c, c.nodes...) }

// drawVictim prefers a leader of g.
func (g *group) drawVictim() *node {
	if leaders := g.listLeaders(); len(leaders) > 0 && g.c.drawBool(0.5) {
		return drawElement(g.c, leaders...)
	}
	return g.c.drawNode()
}

// makeProcessFault returns a fault that calls set with true on a running node, and later with false.
func (c *cluster) makeProcessFault(kind string, set func(n *node, isActive bool)) func(*group) {
	return func(g *group) {
		if n := g.drawVictim(); n.isUp() {
			c.record(kind, "store %d", n.id)
			set(n, true)
			n.schedule(c.drawDelay(maxFaultDuration), func() { set(n, false) })
		}
	}
}

func (c *cluster) listFaults() []action {
	crash := func(n *node) {
		drawElement(c, n.cutPower, n.cutPower, n.kill)()
		c.schedule(c.drawDelay(maxFaultDuration), n.start)
	}
	return []action{
		{4, func(g *group) { crash(g.drawVictim()) }},
		{1, func(*group) {
			for _, n := range c.nodes {
				if c.drawBool(0.8) {
					crash(n)
				}
			}
		}},
		{3, c.makeProcessFault("crash point", func(n *node, isActive bool) {
			if n.crashPoint = ""; isActive {
				n.crashPoint = drawElement(c, faultfs.OperationSync, faultfs.OperationSyncDirectory)
			}
		})},
		{1, c.makeProcessFault("failing WAL sync", func(n *node, isActive bool) { n.failsWALSync = isActive })},
		{6, c.injectPartition},
		{4, func(g *group) {
			// The sweep would otherwise meet a fault only once or twice in a run.
			n := g.drawVictim()
			c.record("tick burst", "store %d", n.id)
			n.post(func() {
				for range sweepInterval / replica.TickInterval {
					n.set.Process()
					n.set.Tick()
				}
			})
		}},
		{2, c.makeProcessFault("pause", (*node).setPaused)},
		{3, c.makeProcessFault("stalled disk", (*node).setDiskStalled)},
		{1, c.makeProcessFault("drain", func(n *node, isActive bool) { n.isDraining = isActive })},
		{3, c.makeProcessFault("degradation", func(n *node, isActive bool) { n.isDegraded = isActive })},
		{1, c.makeProcessFault("backlog", func(n *node, isActive bool) { n.isBacklogged = isActive })},
		{2, c.makeProcessFault("slow fetches", func(n *node, isActive bool) { n.areFetchesSuspended = isActive })},
		{2, c.makeProcessFault("frozen detector", func(n *node, isActive bool) {
			for _, view := range n.peers {
				view.isFrozen = isActive
			}
		})},
		{2, func(g *group) {
			n := g.drawVictim()
			c.record("full disk", "store %d", n.id)
			n.setDiskFaults(faultfs.Faults{FreeBytes: new(drawElement[int64](c, importsRefusedFreeBytes, writesRefusedFreeBytes, exhaustedFreeBytes))})
			c.schedule(time.Second+c.drawDelay(maxFaultDuration), func() { n.setDiskFaults(faultfs.Faults{}) })
		}},
		{2, func(g *group) {
			n, pattern := g.drawVictim(), drawElement(c, "*.staged", "side")
			c.record("failing side sync", "store %d, %s", n.id, pattern)
			n.injectSyncFailure(pattern)
		}},
		{2, func(g *group) {
			c.jumpClocks(drawElement(c, 2*time.Hour, 2*time.Hour, -3*time.Hour), g.drawVictim())
		}},
		// Only a jump of a majority can expire a producer.
		{1, func(*group) { c.jumpClocks(2*time.Hour, c.nodes...) }},
		{3, func(g *group) {
			n, target := g.chooseNode(), c.drawNode()
			n.post(func() {
				if n.set.TransferLeader(g.id, target.id) == nil {
					c.record("leader transfer", "group %d, store %d to %d", g.id, n.id, target.id)
				}
			})
		}},
	}
}

func (c *cluster) injectPartition(g *group) {
	c.healPartitions()
	switch a, b := g.drawVictim(), c.drawNode(); c.random.IntN(4) {
	case 0:
		c.isolate(a)
	case 1:
		c.isolate(a, b)
	case 2:
		c.network.cutLinks = []link{{a.id, b.id}, {b.id, a.id}}
	default:
		for range 2 * len(c.nodes) {
			c.network.cutLinks = append(c.network.cutLinks, link{c.drawNode().id, c.drawNode().id})
		}
	}
	c.record("partition", "%v", c.network.cutLinks)
	c.schedule(c.drawDelay(2*maxFaultDuration), c.healPartitions)
}

// drawReplicaFault returns one of the faults that destroy a copy of the data. A
// run has only one kind, on one node, because two can destroy every copy of an entry.
func (c *cluster) drawReplicaFault() func(*group) {
	victim := c.drawNode()
	damageFile := func(*group) {
		if victim.isUp() {
			if references := victim.listReferences(); len(references) > 0 {
				victim.damageFile(drawElement(c, references[len(references)-1], drawElement(c, references...)), c.drawBool(0.3))
			}
		}
	}
	loseStore := func(*group) {
		if !victim.isLost && c.drawBool(0.5) {
			victim.loseStore()
		}
	}
	moveReplica := func(g *group) {
		if storeID := g.chooseNonMemberStore(); storeID != 0 {
			g.changeMembership(g.chooseNode(), pb.MembershipChange_KIND_ADD_LEARNER, storeID, ignoreAnswer)
		}
	}
	return drawElement(c, damageFile, loseStore, moveReplica)
}
