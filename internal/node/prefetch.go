package node

import (
	"github.com/milvale/sidelog/internal/prefetch"
	"github.com/milvale/sidelog/internal/replica"
)

// prefetcher loads the replicas of a turn into the CPU's cache, one batch ahead of their tasks.
type prefetcher struct {
	// groupIDs has one element for each envelope, write and append of the turn, in order.
	groupIDs []uint64
	index    int
}

func (p *prefetcher) startTurn(tasks []task) {
	p.groupIDs, p.index = p.groupIDs[:0], 0
	for i := range tasks {
		switch t := &tasks[i]; {
		case t.write != nil:
			p.groupIDs = append(p.groupIDs, t.write.GroupID())
		case t.append != nil:
			p.groupIDs = append(p.groupIDs, t.append.Target.GroupID)
		default:
			for run := t.envelopes; len(run) > 0; {
				groupID, _, rest, _ := splitEnvelope(run)
				p.groupIDs, run = append(p.groupIDs, groupID), rest
			}
		}
	}
}

// advance precedes the handling of each element of groupIDs.
func (p *prefetcher) advance(set *replica.Set) {
	if p.index%prefetch.BatchSize == 0 {
		set.Prefetch(p.groupIDs[p.index:min(p.index+prefetch.BatchSize, len(p.groupIDs))])
	}
	p.index++
}
