package promises

import (
	"slices"
	"testing"
)

// healthSample is what a cluster reported while one node was impaired.
type healthSample struct {
	impaired string
	// voters lists the addresses of each group's voters. The impaired node lacks an acknowledged record of its groups.
	voters               [][]string
	underReplicatedCount int
	// safeToStop lists the other nodes that `node safe-to-stop` approved.
	safeToStop   []string
	verifyPassed bool
}

func checkHealth(sample *healthSample) (found violations) {
	impairedCount := 0
	for _, voters := range sample.voters {
		if !slices.Contains(voters, sample.impaired) {
			continue
		}
		impairedCount++
		for _, address := range sample.safeToStop {
			found.require(!slices.Contains(voters, address) || len(voters)-2 > len(voters)/2, "safe to stop", "%s was approved, and voters %v need it", address, voters)
		}
	}
	found.require(sample.underReplicatedCount >= impairedCount, "under-replicated", "status counts %d of %d groups", sample.underReplicatedCount, impairedCount)
	found.require(!sample.verifyPassed || impairedCount == 0, "verify", "it passed while %d groups had a voter on %s", impairedCount, sample.impaired)
	return found
}

// zoneHistory holds every set of voters that was listed while each zone had a node for its replicas.
type zoneHistory struct {
	zoneOf map[string]string
	voters [][]string
}

func checkZones(h *zoneHistory) (found violations) {
	for _, voters := range h.voters {
		for _, zone := range h.zoneOf {
			found.require(slices.ContainsFunc(voters, func(address string) bool { return h.zoneOf[address] == zone }), "zone spread", "voters %v lack zone %s", voters, zone)
		}
	}
	return found
}

func TestCheckerReportsEachHealthViolation(t *testing.T) {
	checkBadHistories(t, func() *healthSample {
		return &healthSample{impaired: "a", voters: [][]string{{"a", "b", "c"}, {"a", "b", "c", "d", "e"}}, underReplicatedCount: 2, safeToStop: []string{"d"}}
	}, checkHealth, map[string]func(*healthSample){
		"safe to stop":     func(sample *healthSample) { sample.safeToStop[0] = "b" },
		"under-replicated": func(sample *healthSample) { sample.underReplicatedCount = 1 },
		"verify":           func(sample *healthSample) { sample.verifyPassed = true },
	})
	checkBadHistories(t, func() *zoneHistory {
		return &zoneHistory{zoneOf: map[string]string{"a": "1", "b": "1", "c": "2", "d": "3"}, voters: [][]string{{"a", "c", "d"}}}
	}, checkZones, map[string]func(*zoneHistory){"zone spread": func(h *zoneHistory) { h.voters[0][1] = "b" }})
}
