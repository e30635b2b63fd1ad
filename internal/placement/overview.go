package placement

// Nothing here runs until an operator or a scrape asks. The addressed node passes the request to
// a collector, normally the meta leader, so that all nodes share one survey of the cluster.

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/placement/overview"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	surveyTimeout = 1500 * time.Millisecond
	maxSurveyAge  = 2 * time.Second
	// metaWaitTimeout covers a change of the meta leader, and collectionTimeout the whole work of a collector.
	metaWaitTimeout   = 6 * time.Second
	collectionTimeout = 20 * time.Second
	// fallbackCollectorCount is the number of nodes that are tried after the meta replicas.
	fallbackCollectorCount = 3
)

// overviewState is a node's part in the overview, as a surveyed node and as a collector.
type overviewState struct {
	surveyor *overview.Surveyor
	// fetched is what this node got from a collector, and collected what it computed as one.
	fetched, collected cache[*api.ClusterStatus]
	// The fields below belong to the computation of collected, of which one runs at a time.
	survey        *surveyRound
	inventoryTime time.Time
}

// surveyRound holds the nodes' answers to one round of Survey calls.
type surveyRound struct {
	startTime time.Time
	responses map[uint64]*metapb.SurveyResponse // by store
	merged    *api.Overview
}

func (s *Service) runSampler() {
	for isRunning := true; isRunning; isRunning = wakeup.Sleep(s.ctx, wakeup.GetDelay(s.node.StoreID(), overview.SampleInterval)) {
		_ = s.overview.surveyor.TakeSample(s.ctx, time.Now()) // It fails only when the node stops.
	}
}

// GetOverview returns the cluster status with its overview. The caller may modify it.
func (s *Service) GetOverview(ctx context.Context, request *api.GetOverviewRequest) (*api.ClusterStatus, error) {
	if s.node.ClusterID() == 0 {
		return nil, api.NewNotJoinedError(s.config.Address)
	}
	// This node's cache and the collector's get half of the age each.
	maxAge := time.Duration(request.MaxAgeMs/2) * time.Millisecond
	if maxAge == 0 {
		status, err := s.fetchOverview(ctx, 0)
		return status.CloneVT(), err
	}
	status, err := s.overview.fetched.getValue(ctx, time.Now().Add(-maxAge), func() (*api.ClusterStatus, error) { return s.fetchOverview(s.ctx, maxAge) })
	return status.CloneVT(), err
}

// GetLastOverview returns the latest result of GetOverview with a nonzero max_age_ms, and its age. It must not be modified.
func (s *Service) GetLastOverview() (*api.ClusterStatus, time.Duration) {
	if latest := s.overview.fetched.latest.Load(); latest != nil {
		return latest.value, time.Since(latest.startTime)
	}
	return nil, 0
}

// fetchOverview asks the first collector that answers, and otherwise computes the overview itself.
func (s *Service) fetchOverview(ctx context.Context, maxAge time.Duration) (*api.ClusterStatus, error) {
	for _, address := range s.listCollectors(ctx) {
		if address == s.config.Address {
			break
		}
		// The probe keeps a paused node from using up the timeout of the collection.
		identity, err := s.probe(ctx, address, &metapb.ProbeRequest{})
		if err != nil || identity.ClusterId != s.node.ClusterID() {
			continue
		}
		callCtx, cancel := context.WithTimeout(ctx, collectionTimeout)
		status, err := s.connections.getPeer(address).CollectOverview(callCtx, &metapb.CollectOverviewRequest{Recipient: s.buildRecipient(identity.StoreId), MaxAgeMs: uint32(maxAge.Milliseconds())})
		if cancel(); err == nil {
			return status, nil
		}
	}
	return s.getCollectedOverview(ctx, maxAge)
}

// listCollectors returns the meta leader, the other meta replicas, which have a catalog, and the
// lowest addresses. All nodes have nearly the same list. It omits the nodes that are known to be unreachable.
func (s *Service) listCollectors(ctx context.Context) (addresses []string) {
	route, unreachable := s.locator.getRoute(), s.locator.listUnreachable()
	if route != nil {
		addresses = []string{route.address}
	}
	others := slices.DeleteFunc(slices.Sorted(maps.Values(s.node.ListAddresses())), func(address string) bool { return slices.Contains(unreachable, address) })
	for _, address := range slices.Concat(slices.Sorted(slices.Values(s.listMetaAddresses(ctx))), others[:min(len(others), fallbackCollectorCount)]) {
		if !slices.Contains(addresses, address) && !slices.Contains(unreachable, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

func (p *peerServer) CollectOverview(ctx context.Context, request *metapb.CollectOverviewRequest) (*api.ClusterStatus, error) {
	if err := p.checkRecipient(request.Recipient); err != nil {
		return nil, err
	}
	status, err := p.service.getCollectedOverview(ctx, time.Duration(request.MaxAgeMs)*time.Millisecond)
	return status.CloneVT(), err
}

func (s *Service) getCollectedOverview(ctx context.Context, maxAge time.Duration) (*api.ClusterStatus, error) {
	return s.overview.collected.getValue(ctx, time.Now().Add(-maxAge), func() (*api.ClusterStatus, error) { return s.collectOverview(s.ctx), s.ctx.Err() })
}

func (s *Service) collectOverview(ctx context.Context) *api.ClusterStatus {
	status := s.askMetaLeader(ctx)
	if status != nil {
		s.refreshSurvey(ctx, status.Nodes)
	} else {
		status, s.overview.survey = s.buildStatusFromNodes(ctx)
	}
	survey := s.overview.survey
	status.Overview = survey.merged.CloneVT()
	status.Overview.TimeUnixMs, status.Overview.Collector = survey.startTime.UnixMilli(), s.config.Address
	for _, node := range status.Nodes {
		switch response := survey.responses[node.StoreId]; {
		case !node.Live:
			node.ClearMeasurements()
		case response == nil:
			status.Overview.SilentNodes = append(status.Overview.SilentNodes, node.Address)
		default:
			node.KeyBytes = response.Status.KeyBytes
		}
	}
	overview.Judge(status)
	return status
}

// askMetaLeader returns nil if no meta leader answers. It waits for one only as long as an election may take.
func (s *Service) askMetaLeader(ctx context.Context) *api.ClusterStatus {
	_, _ = s.findLeader(ctx) // A search that succeeds ends the outage.
	ctx, cancel := context.WithTimeout(ctx, metaWaitTimeout-s.locator.getOutage())
	defer cancel()
	status, _ := s.GetClusterStatus(ctx, &api.GetClusterStatusRequest{}) // The status from the nodes explains the failure.
	return status
}

// refreshSurvey keeps the last survey if it is recent and has asked the same stores.
func (s *Service) refreshSurvey(ctx context.Context, nodes []*api.NodeStatus) {
	addresses := map[uint64]string{}
	last := s.overview.survey
	isCurrent := last != nil && time.Since(last.startTime) < maxSurveyAge
	for _, node := range nodes {
		if node.Live {
			addresses[node.StoreId] = node.Address
			isCurrent = isCurrent && last.responses[node.StoreId] != nil
		}
	}
	if !isCurrent || len(addresses) != len(last.responses) {
		s.overview.survey = s.surveyStores(ctx, addresses)
	}
}

func (s *Service) surveyStores(ctx context.Context, addresses map[uint64]string) *surveyRound {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	result := &surveyRound{startTime: time.Now()}
	result.responses, _ = callStores(s, addresses, func(peer metapb.PeerClient, recipient *metapb.Recipient) (*metapb.SurveyResponse, error) {
		s.connections.reconnect(ctx, addresses[recipient.StoreId])
		return peer.Survey(ctx, &metapb.SurveyRequest{Recipient: recipient})
	})
	var parts []*api.Overview
	for _, response := range result.responses {
		parts = append(parts, response.Overview)
	}
	result.merged = overview.Merge(parts)
	overview.SetJobs(result.merged, s.mergeJobs(result.responses))
	return result
}

func (p *peerServer) Survey(ctx context.Context, request *metapb.SurveyRequest) (response *metapb.SurveyResponse, err error) {
	if err := p.checkRecipient(request.Recipient); err != nil {
		return nil, err
	}
	s, response := p.service, &metapb.SurveyResponse{}
	if request.GroupId != 0 {
		response.Group, err = s.overview.surveyor.SurveyGroup(ctx, request.GroupId, time.Now())
		return response, err
	}
	if response.Jobs = s.node.GetJobs().ListActivity(time.Now()); request.JobsOnly {
		return response, nil
	}
	response.Status = s.getNodeStatus()
	if keyBytes, err := s.node.EstimateKeyBytes(); err == nil {
		response.Status.KeyBytes = &keyBytes
	}
	if response.Overview, err = s.overview.surveyor.Survey(ctx, time.Now()); err == nil {
		response.Overview.Traffic.ImportedRecordCount, response.Overview.Traffic.ImportedBytes = s.node.GetJobs().CountSaved()
	}
	return response, err
}

// GetGroupOverview asks the group's replicas.
func (s *Service) GetGroupOverview(ctx context.Context, request *api.GetGroupOverviewRequest) (*api.GroupOverview, error) {
	startTime := time.Now()
	routes, err := s.ResolveGroups(ctx, &api.ResolveGroupsRequest{Groups: []string{request.Group}})
	if err != nil {
		return nil, err
	}
	route := routes.Routes[0]
	if route.Error != nil {
		return nil, route.Error
	}
	addresses := s.listKnownAddresses()
	maps.DeleteFunc(addresses, func(_ uint64, address string) bool { return !slices.Contains(route.Replicas, address) })
	inventory := s.takeOverviewInventory(ctx, overviewInventoryTimeout, addresses, request.Group, false)
	if len(inventory.Replicas[route.GroupId]) == 0 {
		return overview.DescribeUnreachableGroup(route, startTime), nil
	}
	storeID := inventory.FindBestReplica(route.GroupId)
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	surveyed, _ := s.connections.getPeer(addresses[storeID]).Survey(ctx, &metapb.SurveyRequest{Recipient: s.buildRecipient(storeID), GroupId: route.GroupId}) // The result says what is missing.
	group := inventory.BuildGroup(route.GroupId, surveyed.GetGroup())
	group.TimeUnixMs = startTime.UnixMilli()
	return group, nil
}
