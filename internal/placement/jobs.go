package placement

// The catalog holds the settings of import jobs, and package job enforces them on each node. They travel with the reports.
// A session's first report carries the node's copy, from which a recovered meta group gets them back.

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/job"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/control"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/placement/overview"
)

const (
	// enforcementTimeout covers a node's failure and the elections after it.
	enforcementTimeout    = 20 * time.Second
	jobReservationTimeout = time.Second
)

// jobSettingsKey is the settingKey of all jobs. No group has that name.
var jobSettingsKey = settingKey{groupName: "/jobs"}

// SetJob changes a job's settings, and waits until the leader of every group enforces them.
func (s *Service) SetJob(ctx context.Context, request *api.SetJobRequest) (*api.SetJobResponse, error) {
	if err := cmp.Or(request.Validate(), s.node.RequireClusterVersion(pb.ClusterVersion5, "a job's settings")); err != nil {
		return nil, err
	}
	return runChangeOnLeader(ctx, s, request, (*leader).setJob, api.ClusterClient.SetJob)
}

func (l *leader) setJob(ctx context.Context, request *api.SetJobRequest) (*api.SetJobResponse, error) {
	var changed *pb.JobSettings
	err := l.update(ctx, func(c *control.Controller) error {
		committed := l.service.catalog.JobSettings
		setting := job.FindSetting(committed, request.JobId)
		return l.changeSetting(ctx, jobSettingsKey, setting.EqualVT(job.ApplyRequest(setting, request)), func() (err error) {
			// The offsets of a later generation of the meta group are higher, and so are its versions.
			if changed, err = job.ChangeSettings(committed, request, l.service.nextOffset, time.Now()); err == nil {
				c.SetJobSettings(changed)
			}
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	response := &api.SetJobResponse{Job: job.FindSetting(changed, request.JobId)}
	// After a change of the meta leader less than enforcementTimeout may remain, and the caller must still learn which nodes are missing.
	timeout := enforcementTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/10*9)
	}
	waitCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response.SilentNodes, err = l.waitForEnforcement(waitCtx, changed.Version)
	if err != nil && waitCtx.Err() != nil && ctx.Err() == nil {
		return nil, api.Unknownf(api.Code_CODE_CONFLICT, "the settings of job %.140q are stored, but groups that these nodes may lead can still apply the former ones: %s; "+
			"repeat the command once they are back and their disks sync, or once every group is available", request.JobId, strings.Join(response.SilentNodes, ", "))
	}
	return response, err
}

// exchangeJobSettings runs under the leader's lock.
func (l *leader) exchangeJobSettings(request *metapb.ReportRequest, response *metapb.ReportResponse) {
	committed := l.service.catalog.JobSettings
	if request.JobSettings.GetVersion() > committed.GetVersion() {
		l.controller.SetJobSettings(request.JobSettings)
	} else if request.JobVersion < committed.GetVersion() {
		response.JobSettings = committed
	}
}

// addJobSettings describes this node's job settings in a report.
func (s *Service) addJobSettings(request *metapb.ReportRequest) {
	request.JobVersion, request.SavedJobVersion = s.node.GetJobs().GetEnforcedVersion(), s.node.GetSavedJobVersion()
	if request.Sequence == 0 {
		request.JobSettings = s.node.GetJobs().GetSettings()
	}
}

func (l *leader) listJobSettings(ctx context.Context, _ *api.ListJobsRequest) (*api.Jobs, error) {
	result, err := &api.Jobs{}, l.prepare(ctx)
	l.inspect(func(*control.Controller) { result.Jobs = l.service.catalog.JobSettings.GetJobs() })
	return result, err
}

// ListJobs asks every node for its part of each job. That needs no quorum, so this node's settings may be outdated.
func (s *Service) ListJobs(ctx context.Context, request *api.ListJobsRequest) (*api.Jobs, error) {
	if request.GetSettingsOnly() {
		return runOnLeader(ctx, s, request, (*leader).listJobSettings, api.ClusterClient.ListJobs)
	}
	if s.node.ClusterID() == 0 {
		return nil, api.NewNotJoinedError(s.config.Address)
	}
	result, addresses := &api.Jobs{}, s.listKnownAddresses()
	if status := s.askMetaLeader(ctx); status != nil {
		clear(addresses)
		for _, node := range status.Nodes {
			if node.Live || node.LivenessUnknown {
				addresses[node.StoreId] = node.Address
			} else if overview.IsMember(node) {
				result.SilentNodes = append(result.SilentNodes, node.Address)
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	responses, failures := callStores(s, addresses, func(peer metapb.PeerClient, recipient *metapb.Recipient) (*metapb.SurveyResponse, error) {
		s.connections.reconnect(ctx, addresses[recipient.StoreId])
		return peer.Survey(ctx, &metapb.SurveyRequest{Recipient: recipient, JobsOnly: true})
	})
	for storeID := range failures {
		result.SilentNodes = append(result.SilentNodes, addresses[storeID])
	}
	slices.Sort(result.SilentNodes)
	result.Jobs = s.mergeJobs(responses)
	return result, nil
}

// ReportImport keeps an importer's report on this node.
func (s *Service) ReportImport(_ context.Context, request *api.ReportImportRequest) (*api.ReportImportResponse, error) {
	if state := request.State; state != api.JobState_JOB_STATE_RUNNING && state != api.JobState_JOB_STATE_FINISHED && state != api.JobState_JOB_STATE_FAILED {
		return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "invalid run state %s: expected running, finished or failed", state.Label())
	}
	if err := api.ValidateJobID(request.JobId); err != nil {
		return nil, err
	}
	s.node.GetJobs().RecordRun(request, time.Now())
	return &api.ReportImportResponse{}, nil
}

func (s *Service) mergeJobs(responses map[uint64]*metapb.SurveyResponse) []*api.Job {
	var parts []*api.Job
	for _, response := range responses {
		parts = append(parts, response.Jobs...)
	}
	return job.Merge(s.node.GetJobs().GetSettings(), parts, time.Now())
}

// bucketTable holds the job.Bucket of each job with a rate limit.
type bucketTable struct {
	mutex   sync.Mutex
	buckets map[bucketKey]*job.Bucket
}

// bucketKey gives a job a new bucket with each change of its settings, after which the nodes drop their reservations.
type bucketKey struct {
	jobID            string
	changeTimeUnixMs int64
}

func (t *bucketTable) reserve(setting *api.Job, sizeBytes uint64) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key, now := bucketKey{setting.JobId, setting.ChangeTimeUnixMs}, time.Now()
	if t.buckets[key] == nil {
		if t.buckets == nil {
			t.buckets = map[bucketKey]*job.Bucket{}
		}
		maps.DeleteFunc(t.buckets, func(other bucketKey, bucket *job.Bucket) bool {
			return bucket.IsFull(now) || other.jobID == key.jobID && other.changeTimeUnixMs < key.changeTimeUnixMs
		})
		t.buckets[key] = &job.Bucket{}
	}
	return t.buckets[key].Reserve(sizeBytes, setting.MaxBytesPerSecond, now)
}

// reserveJobBytes is the node's job.Reserver. Without a meta leader each node takes an equal part of the rate, so the limit still holds.
func (s *Service) reserveJobBytes(ctx context.Context, setting *api.Job, sizeBytes uint64) time.Duration {
	if s.locator.getOutage() == 0 {
		ctx, cancel := context.WithTimeout(ctx, jobReservationTimeout)
		defer cancel()
		var response *metapb.ReserveJobBytesResponse
		err := s.callLeader(ctx, func(ctx context.Context, channel pooledChannel) (err error) {
			response, err = metapb.NewPeerClient(channel).ReserveJobBytes(ctx, &metapb.ReserveJobBytesRequest{ClusterId: s.node.ClusterID(), Setting: setting, SizeBytes: sizeBytes})
			return err
		})
		if err == nil {
			return time.Duration(response.DelayNs)
		}
	}
	return s.fallbackBuckets.reserve(setting, sizeBytes*uint64(len(s.listKnownAddresses())))
}

func (p *peerServer) ReserveJobBytes(_ context.Context, request *metapb.ReserveJobBytesRequest) (*metapb.ReserveJobBytesResponse, error) {
	if err := p.checkCluster(request.ClusterId); err != nil {
		return nil, err
	}
	if request.Setting.GetMaxBytesPerSecond() == 0 {
		return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "a reservation needs setting.max_bytes_per_second")
	}
	l := p.service.getLeader()
	if l == nil {
		return nil, p.service.refuseAsFollower()
	}
	return &metapb.ReserveJobBytesResponse{DelayNs: int64(l.jobBuckets.reserve(request.Setting, request.SizeBytes))}, nil
}
