package node

import "github.com/milvale/sidelog/internal/replica"

// prefetcher passes the groups of a turn to replica.Set.Prefetch shortly before the turn reaches them.
type prefetcher struct {
	// groupIDs has one element for each envelope, write and append of the turn, of which doneCount have run.
	groupIDs  []uint64
	doneCount int
}

func (p *prefetcher) listGroups(tasks []task) {
	p.groupIDs, p.doneCount = p.groupIDs[:0], 0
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

// advance precedes each envelope, write and append.
func (p *prefetcher) advance(set *replica.Set) {
	if p.doneCount%replica.PrefetchCount == 0 {
		set.Prefetch(p.groupIDs[p.doneCount:min(p.doneCount+replica.PrefetchCount, len(p.groupIDs))])
	}
	p.doneCount++
}
