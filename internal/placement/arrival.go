package placement

// A deletion that names no catalog version begins at the version of its arrival. Its node
// may reach the meta leader much later, so it derives that version from the versions' ages.

import (
	"context"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
)

const (
	maxVersionTimeCount = 4096
	// maxArrivalReadCount bounds the reads that narrow down the version of an arrival.
	maxArrivalReadCount = 5
)

func (t *changeTable) recordVersionTime() {
	t.versionTimes = append(t.versionTimes[max(0, len(t.versionTimes)+1-maxVersionTimeCount):], time.Now())
}

// listVersionAges returns api.Routes.VersionAgesUs.
func (t *changeTable) listVersionAges() []uint64 {
	now, agesUs := time.Now(), make([]uint64, 0, len(t.versionTimes))
	for _, applyTime := range slices.Backward(t.versionTimes) {
		agesUs = append(agesUs, uint64(now.Sub(applyTime).Microseconds()))
	}
	return agesUs
}

// readVersionAt returns a catalog version that had committed by arrivalTime. The delay of a
// response makes versions seem younger, so the result is a lower bound, which another read can raise.
func (s *Service) readVersionAt(ctx context.Context, arrivalTime time.Time) (version uint64, _ error) {
	for range maxArrivalReadCount {
		routes, err := s.ResolveGroups(ctx, &api.ResolveGroupsRequest{IncludeVersionAges: true})
		if err != nil {
			return 0, err
		}
		laterCount, _ := slices.BinarySearch(routes.VersionAgesUs, uint64(time.Since(arrivalTime).Microseconds())+1)
		if laterCount == 0 {
			return routes.CatalogVersion, nil
		} else if laterCount < len(routes.VersionAgesUs) {
			version = max(version, routes.CatalogVersion-uint64(laterCount))
		}
	}
	if version == 0 {
		return 0, api.Refusedf(api.Code_CODE_UNAVAILABLE, "the request names no catalog version, and the meta leader does not know the version of its arrival: repeat it if needed")
	}
	return version, nil
}
