package replica

// The producer tables of a Set share one budget (I8). While they fit, each keeps
// maxProducerCount producers. Otherwise all are limited to the same size, the
// largest at which they fit, so only the largest tables lose producers. That size
// depends on this node's other replicas, so a leader applies it through a
// command. Forgetting a producer can refuse a retry, but never repeats an append.

import (
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

const (
	// producerBytes and resultBytes include a share of the copy that a leader holds.
	producerBytes = 176
	resultBytes   = 112
	// minTableBytes is part of every replica's own memory, and outside the budget.
	minTableBytes = 16 * (producerBytes + resultBytes)
	// The possible limits are minTableBytes<<level. The last exceeds any table.
	tableLevelCount = 12
	// minKeptProducerCount applies to tables with many results per producer.
	minKeptProducerCount = 4
)

// producerTotals holds, for each level, what the tables of a Set would exceed minTableBytes by under that limit.
type producerTotals [tableLevelCount]int64

func (t *producerTotals) addTable(sizeBytes, multiple int64) {
	if sizeBytes <= minTableBytes {
		return
	}
	for level := range t {
		t[level] += multiple * (min(sizeBytes, minTableBytes<<level) - minTableBytes)
	}
}

// getLimitBytes returns the largest size of a table at which all fit budgetBytes.
func (t *producerTotals) getLimitBytes(budgetBytes int64) int64 {
	level := tableLevelCount - 1
	for level > 0 && t[level] > budgetBytes {
		level--
	}
	return minTableBytes << level
}

// producerUsage is one replica's share of its Set's producerTotals.
type producerUsage struct {
	tableBytes int32
	// extraResultCount is the number of results beyond one for each producer, as of the last checkpoint.
	extraResultCount int32
	isTrimming       bool
}

// countProducerResults runs with each checkpoint, which visits the whole table anyway.
func (r *replica) countProducerResults() {
	r.producers.extraResultCount = 0
	for _, producer := range r.state.Producers {
		r.producers.extraResultCount += int32(max(len(producer.Results)-1, 0))
	}
}

func (r *replica) updateProducerTotals() {
	tableBytes := int32(len(r.state.Producers))*(producerBytes+resultBytes) + r.producers.extraResultCount*resultBytes
	if r.isClosed {
		tableBytes = 0
	}
	if tableBytes != r.producers.tableBytes {
		r.set.producerTotals.addTable(int64(r.producers.tableBytes), -1)
		r.set.producerTotals.addTable(int64(tableBytes), 1)
		r.producers.tableBytes = tableBytes
	}
}

// limitProducers makes a leader trim a table that exceeds its limit. It trims to
// three quarters of that, so that not every new producer costs an entry.
func (r *replica) limitProducers() {
	tableBytes, set := int64(r.producers.tableBytes), r.set
	if tableBytes <= minTableBytes || r.leader == nil || r.producers.isTrimming || set.MaxProducerBytes == 0 {
		return
	}
	limitBytes, count := set.producerTotals.getLimitBytes(set.MaxProducerBytes), int64(len(r.state.Producers))
	keepCount := max(count*limitBytes/tableBytes*3/4, minKeptProducerCount)
	if tableBytes > limitBytes && keepCount < count && set.Host.GetClusterVersion() >= pb.ClusterVersion2 {
		r.producers.isTrimming = true
		set.enqueue(r.getTarget(), &proposal{request: &producerTrim{r, uint32(keepCount)}})
	}
}

// producerTrim is the request for pb.Command.keep_producer_count.
type producerTrim struct {
	replica   *replica
	keepCount uint32
}

func (t *producerTrim) sequence(s *sequencer, p *proposal) {
	if s.tail.Deleted {
		s.finish(p, newDeletedError(s.getTarget()))
		return
	}
	s.proposeCommand(p, &pb.Command{Kind: &pb.Command_KeepProducerCount{KeepProducerCount: t.keepCount}})
}

func (t *producerTrim) complete(*replica, *api.Error) {
	t.replica.producers.isTrimming = false
	t.replica.countProducerResults()
}

// trimProducers forgets the least recent producers beyond keepCount.
func trimProducers(state *pb.GroupState, keepCount uint32) {
	if count := len(state.Producers) - int(keepCount); count > 0 {
		state.ExpiredOffset = max(state.ExpiredOffset, state.Producers[count-1].EndOffset)
		state.Producers = slices.Clone(state.Producers[count:])
	}
}
