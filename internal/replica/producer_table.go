package replica

import (
	"slices"
	"time"

	"github.com/milvale/sidelog/internal/pb"
)

const (
	maxProducerCount   = 1024
	producerExpiration = time.Hour
)

// appendResult is a pb.AppendResult. No entry has index 0, so the zero value means no result.
type appendResult struct{ sequence, offset, index, term uint64 }

// producer is a pb.ProducerState. Its results are earlierResults followed by lastResult.
type producer struct {
	id, minSequence, expiredOffset, endOffset uint64
	timeUnixMs                                int64
	lastResult                                appendResult
	// earlierResults is empty unless the producer had several appends in flight.
	earlierResults []appendResult
}

// findResult returns the result of sequence, or the zero value.
func (p *producer) findResult(sequence uint64) appendResult {
	if p.lastResult.sequence == sequence {
		return p.lastResult
	}
	if position := slices.IndexFunc(p.earlierResults, func(result appendResult) bool { return result.sequence == sequence }); position >= 0 {
		return p.earlierResults[position]
	}
	return appendResult{}
}

// countResults returns the number of results with a sequence of at least minSequence.
func (p *producer) countResults(minSequence uint64) (count int) {
	for _, result := range p.earlierResults {
		if result.sequence >= minSequence {
			count++
		}
	}
	if p.lastResult.index != 0 && p.lastResult.sequence >= minSequence {
		count++
	}
	return count
}

// addResult first drops the results below minSequence.
func (p *producer) addResult(result appendResult) {
	p.earlierResults = slices.DeleteFunc(p.earlierResults, func(result appendResult) bool { return result.sequence < p.minSequence })
	if p.lastResult.index != 0 && p.lastResult.sequence >= p.minSequence {
		p.earlierResults = append(p.earlierResults, p.lastResult)
	}
	p.lastResult = result
}

// producerTable is GroupState.producers as one array, which a write reaches without following a pointer per producer.
type producerTable []producer

// find returns the position of the producer with id, or -1. Busy producers are near the end.
func (t producerTable) find(id uint64) int {
	position := len(t) - 1
	for position >= 0 && t[position].id != id {
		position--
	}
	return position
}

// appendStored appends the producers of a stored state to t.
func (t producerTable) appendStored(stored []*pb.ProducerState) producerTable {
	t = slices.Grow(t, len(stored))
	for _, state := range stored {
		p := producer{id: state.Id, minSequence: state.MinSequence, expiredOffset: state.ExpiredOffset, endOffset: state.EndOffset, timeUnixMs: state.TimeUnixMs}
		for position, result := range state.Results {
			if position > 0 {
				p.earlierResults = append(p.earlierResults, p.lastResult)
			}
			p.lastResult = appendResult{result.Sequence, result.Offset, result.Index, result.Term}
		}
		t = append(t, p)
	}
	return t
}

func (t producerTable) toProto() []*pb.ProducerState {
	stored := make([]*pb.ProducerState, len(t))
	for i := range t {
		p := &t[i]
		stored[i] = &pb.ProducerState{Id: p.id, MinSequence: p.minSequence, ExpiredOffset: p.expiredOffset, EndOffset: p.endOffset, TimeUnixMs: p.timeUnixMs}
		for _, result := range append(slices.Clip(p.earlierResults), p.lastResult) {
			if result.index != 0 {
				stored[i].Results = append(stored[i].Results, &pb.AppendResult{Sequence: result.sequence, Offset: result.offset, Index: result.index, Term: result.term})
			}
		}
	}
	return stored
}

// getProducer returns a copy of the producer with id, or the state with which it would enter the table.
func (state *groupState) getProducer(id uint64) producer {
	if position := state.Producers.find(id); position >= 0 {
		return state.Producers[position]
	}
	return producer{id: id, expiredOffset: state.ExpiredOffset}
}

// recordProducer adds the result of batch, and moves its producer to the end of the table.
func (state *groupState) recordProducer(batch *pb.Batch, result appendResult) {
	p := producer{id: batch.ProducerId, expiredOffset: state.ExpiredOffset}
	if position := state.Producers.find(p.id); position >= 0 {
		p = state.Producers[position]
		state.Producers = slices.Delete(state.Producers, position, position+1)
	}
	p.minSequence, p.endOffset, p.timeUnixMs = max(p.minSequence, batch.MinSequence), state.NextOffset, state.TimeUnixMs
	p.addResult(result)
	state.Producers = append(state.Producers, p)
}

// expireProducers decides only when a producer is forgotten. Offsets decide whether a retry is safe (I9).
func (state *groupState) expireProducers(agreedTimeUnixMs int64) {
	for len(state.Producers) > maxProducerCount || agreedTimeUnixMs-state.Producers[0].timeUnixMs > producerExpiration.Milliseconds() {
		state.ExpiredOffset = state.Producers[0].endOffset
		state.Producers = slices.Delete(state.Producers, 0, 1)
	}
}

// trimProducers forgets the least recent producers beyond keepCount.
func (state *groupState) trimProducers(keepCount uint32) {
	if count := len(state.Producers) - int(keepCount); count > 0 {
		state.ExpiredOffset = max(state.ExpiredOffset, state.Producers[count-1].endOffset)
		state.Producers = slices.Clone(state.Producers[count:])
	}
}
