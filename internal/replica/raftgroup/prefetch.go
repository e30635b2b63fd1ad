package raftgroup

import "github.com/milvale/sidelog/internal/prefetch"

// groupPlan lists what a message, a write or a Ready reads. It names private fields of the
// library, but only to load them into the cache: no value that it reads is used.
var groupPlan = prefetch.NewPlan[Group](
	"log", "node", "followers.1", "writes.0",
	"node.raft", "node.prevSoftSt", "node.prevHardSt", "log.cache.0", "writes.0.messages.0", "writes.0.messages.1",
	"node.raft.raftLog", "node.raft.trk.Progress", "node.prevHardSt.Term", "node.prevHardSt.Vote", "node.prevHardSt.Commit",
	"writes.0.messages.0.Type", "writes.0.messages.0.To", "writes.0.messages.1.Type", "log.cache.0.Body.Batches.0",
	"node.raft.raftLog.unstable.entries.0",
)

// Prefetch loads up to prefetch.BatchSize groups into the CPU's cache.
func Prefetch(groups []*Group) { groupPlan.Load(groups) }
