package replica

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
)

// recordStoredProducer is the rule for GroupState.producers, on the stored type.
func recordStoredProducer(state *pb.GroupState, batch *pb.Batch, index uint64) {
	producer := &pb.ProducerState{Id: batch.ProducerId, ExpiredOffset: state.ExpiredOffset}
	if position := slices.IndexFunc(state.Producers, func(p *pb.ProducerState) bool { return p.Id == batch.ProducerId }); position >= 0 {
		producer = state.Producers[position]
		state.Producers = slices.Delete(state.Producers, position, position+1)
	}
	producer.MinSequence = max(producer.MinSequence, batch.MinSequence)
	producer.Results = slices.DeleteFunc(producer.Results, func(result *pb.AppendResult) bool { return result.Sequence < producer.MinSequence })
	producer.Results = append(producer.Results, &pb.AppendResult{Sequence: batch.Sequence, Offset: state.NextOffset, Index: index, Term: 1})
	state.NextOffset++
	producer.EndOffset = state.NextOffset
	if state.Producers = append(state.Producers, producer); len(state.Producers) > maxProducerCount {
		state.ExpiredOffset, state.Producers = state.Producers[0].EndOffset, state.Producers[1:]
	}
}

func TestProducerTableMatchesItsStoredForm(t *testing.T) {
	t.Parallel()
	random, sequences := rand.New(rand.NewPCG(1, 2)), map[uint64]uint64{}
	// A recovery can leave a producer without results.
	expected, state := &pb.GroupState{Producers: []*pb.ProducerState{{Id: 1}, {Id: 2000}}}, &groupState{}
	state.load(expected)
	for index := uint64(1); index <= 6000; index++ {
		id := 1 + random.Uint64N([]uint64{4, 2 * maxProducerCount}[random.IntN(2)])
		sequences[id]++
		batch := &pb.Batch{RecordCount: 1, ProducerId: id, Sequence: sequences[id], MinSequence: sequences[id] - random.Uint64N(min(sequences[id], 8))}
		recordStoredProducer(expected, batch, index)
		applyBatch(state, batch, index, 1, entryTime{})
		actual := state.getProducer(id)
		results := expected.Producers[len(expected.Producers)-1].Results
		require.Equal(t, len(results), actual.countResults(0))
		for _, result := range results {
			require.Equal(t, appendResult{result.Sequence, result.Offset, result.Index, result.Term}, actual.findResult(result.Sequence))
		}
		require.Zero(t, actual.findResult(results[0].Sequence-1))
		if index%250 == 1 {
			require.True(t, expected.EqualVT(state.toProto()), "after index %d", index)
			state.load(state.toProto())
		}
	}
	require.NotZero(t, state.ExpiredOffset)
}
