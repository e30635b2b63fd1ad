package placement

// A change that names no catalog version begins at the version of its arrival. Its node
// may reach the meta leader much later, so it derives that version from the versions' ages.

import (
	"context"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/rpc"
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

// runAtVersion calls change at the version that the request names, or else at that of arrivalTime. It never begins
// again at a later one, because the caller may have given up. A caller that still waits gets an error that it retries.
func runAtVersion[Response any](ctx context.Context, s *Service, arrivalTime time.Time, change func(context.Context) (*Response, error)) (*Response, error) {
	version, err := rpc.ParseIncomingCatalogVersion(ctx)
	if err != nil {
		return nil, err
	} else if version != 0 || isForwarded(ctx) {
		return change(rpc.WithCatalogVersion(ctx, version))
	}
	if version, err = s.readVersionAt(ctx, arrivalTime); err != nil {
		return nil, err
	}
	response, err := change(rpc.WithCatalogVersion(ctx, version))
	if failure := api.AsError(err).CloneVT(); failure.GetSuperseded() && failure.Outcome == api.Outcome_OUTCOME_REFUSED {
		failure.Code = api.Code_CODE_UNAVAILABLE
		return nil, failure
	}
	return response, err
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
