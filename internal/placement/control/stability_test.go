package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/slow"
)

// The rules for counts, zones, disks, records and bytes must not undo each other's moves.
func TestBalancingEndsUnderAnyConstantLoad(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t, seed, 3+int(seed%7))
			maxRate, maxLoad, maxBytes := uint64(10)<<s.random.IntN(10), uint64(1<<20)<<s.random.IntN(7), uint64(1<<20)<<s.random.IntN(12)
			for _, groupID := range s.createGroups(10 + s.random.IntN(60)) {
				s.setRecordRate(groupID, maxRate>>s.random.IntN(6))
				s.setLoad(groupID, maxLoad>>s.random.IntN(8))
				s.growGroup(groupID, maxBytes>>s.random.IntN(6))
			}
			s.addNode()
			for _, node := range s.nodes {
				node.capacityBytes = 16 << 30 << s.random.IntN(3)
				switch s.random.IntN(12) {
				case 0:
					node.status.DegradedReason = "slow link"
				case 1:
					node.capacityBytes, node.status.Space = 200<<20, api.SpaceLargeImportsRefused
				}
			}
			s.run(2 * time.Second)
			zoneCount := 1 + s.random.IntN(4)
			for _, node := range s.nodes {
				node.status.Zone = fmt.Sprint(s.random.IntN(zoneCount))
			}
			s.run(30 * time.Minute)
			s.requireNoActions(10 * time.Minute)
			s.requireConverged()
		})
	}
}
