package overview

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/replica"
)

const (
	// SampleInterval is the period in which Surveyor.TakeSample must be called.
	SampleInterval = 5 * time.Second
	// Rates are relative to the oldest of rateSampleCount samples, and failures and latencies to that of requestSampleCount.
	rateSampleCount    = 3
	requestSampleCount = 13
	minRatePeriod      = 500 * time.Millisecond
	maxHaltCauseLength = 200
)

// Source is the part of *node.Node that a Surveyor reads.
type Source interface {
	GetAddress(storeID uint64) string
	GetTotals() replica.Totals
	VisitDetails(ctx context.Context, visit func(*replica.Detail)) error
	GetDetail(ctx context.Context, groupID uint64) (replica.Detail, error)
	LocateRecord(ctx context.Context, detail *replica.Detail, offset uint64) (precedingBytes uint64, timeUnixMs int64, err error)
}

// groupTotals are the running totals of a led group.
type groupTotals struct {
	term, recordCount, sizeBytes uint64
}

func getGroupTotals(detail *replica.Detail) groupTotals {
	return groupTotals{detail.Term, detail.Applied.NextOffset, detail.Applied.InlineBytes + detail.Applied.SideBytes}
}

// sample is an immutable reading of a node's running totals.
type sample struct {
	time     time.Time
	requests *api.Traffic
	totals   replica.Totals
	groups   map[uint64]groupTotals
	// lagBytes is what each store lacks of the led groups.
	lagBytes map[uint64]uint64
}

// Surveyor describes one node. It is safe for concurrent use.
type Surveyor struct {
	source  Source
	address string
	// countRequests returns the failed writes and latencies since the process started.
	countRequests func() *api.Traffic
	cursors       cursorMeter

	mu      sync.Mutex
	samples []sample // the oldest first; replaced, never modified
}

// NewSurveyor returns the Surveyor of the node at address.
func NewSurveyor(source Source, address string, countRequests func() *api.Traffic) *Surveyor {
	return &Surveyor{source: source, address: address, countRequests: countRequests, cursors: newCursorMeter(source)}
}

func (s *Surveyor) getSamples() []sample {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.samples
}

// TakeSample records the totals that later rates are relative to. On an idle node it visits no replica.
func (s *Surveyor) TakeSample(ctx context.Context, now time.Time) error {
	samples := s.getSamples()
	next := sample{time: now, requests: s.countRequests(), totals: s.source.GetTotals()}
	if last := len(samples) - 1; last >= 0 && samples[last].totals == next.totals && len(samples[last].lagBytes) == 0 {
		next.groups = samples[last].groups
	} else {
		next.groups, next.lagBytes = make(map[uint64]groupTotals, next.totals.LeaderCount), map[uint64]uint64{}
		err := s.source.VisitDetails(ctx, func(detail *replica.Detail) {
			if detail.IsLeader {
				next.groups[detail.Descriptor.GroupId] = getGroupTotals(detail)
			}
			for _, lag := range detail.Lags {
				next.lagBytes[lag.StoreID] += lag.EstimatedBytes
			}
		})
		if err != nil {
			return err
		}
	}
	samples = append(append([]sample{}, samples[max(len(samples)+1-requestSampleCount, 0):]...), next)
	if expired := len(samples) - 1 - rateSampleCount; expired >= 0 {
		samples[expired].groups = nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.samples = samples
	return nil
}

// rateWindow holds the samples that rates are relative to, the oldest first.
type rateWindow struct {
	samples []sample
	now     time.Time
}

func newRateWindow(samples []sample, now time.Time) rateWindow {
	samples = samples[max(len(samples)-rateSampleCount, 0):]
	for len(samples) > 0 && now.Sub(samples[len(samples)-1].time) < minRatePeriod {
		samples = samples[:len(samples)-1]
	}
	return rateWindow{samples, now}
}

func (w rateWindow) computeRate(earlier sample, earlierValue, value uint64) float64 {
	return (float64(value) - float64(earlierValue)) / w.now.Sub(earlier.time).Seconds()
}

// measureGroup sets load. Only a sample of the same term counts, since a follower's totals also grow by catch-up.
func (w rateWindow) measureGroup(detail *replica.Detail, load *api.GroupLoad) {
	load.Group, load.GroupId, load.LogSizeBytes = detail.Descriptor.Name, detail.Descriptor.GroupId, detail.SizeBytes
	load.FirstOffset, load.NextOffset, load.RecordsPerSecond, load.BytesPerSecond = detail.FirstOffset, detail.Applied.NextOffset, 0, 0
	current := getGroupTotals(detail)
	for _, earlier := range w.samples {
		if totals, isLed := earlier.groups[load.GroupId]; isLed && detail.IsLeader && totals.term == current.term {
			load.RecordsPerSecond = max(w.computeRate(earlier, totals.recordCount, current.recordCount), 0)
			load.BytesPerSecond = max(w.computeRate(earlier, totals.sizeBytes, current.sizeBytes), 0)
			return
		}
	}
}

func (w rateWindow) measureProgress(storeID, lagBytes uint64) float64 {
	for _, earlier := range w.samples {
		if earlierBytes, wasLagging := earlier.lagBytes[storeID]; wasLagging {
			return w.computeRate(earlier, lagBytes, earlierBytes)
		}
	}
	return 0
}

// computeCostRate weighs records against bytes as the balancer does.
func computeCostRate(load *api.GroupLoad) float64 {
	return load.RecordsPerSecond*replica.RecordCostBytes + load.BytesPerSecond
}

// Survey returns the node's part of an overview.
func (s *Surveyor) Survey(ctx context.Context, now time.Time) (*api.Overview, error) {
	samples := s.getSamples()
	part, window := newOverview(), newRateWindow(samples, now)
	if part.Traffic = s.countRequests(); len(samples) > 0 {
		subtractTraffic(part.Traffic, samples[0].requests)
	}
	catchUps, consumed, load := map[uint64]*api.CatchUp{}, map[uint64]replica.Detail{}, &api.GroupLoad{}
	err := s.source.VisitDetails(ctx, func(detail *replica.Detail) {
		if problem := describeDamage(detail); problem != "" {
			part.DamagedReplicaCount++
			part.DamagedReplicas = insertTop(part.DamagedReplicas, &api.ReplicaOverview{Group: detail.Descriptor.Name, Address: s.address, Problem: problem}, compareReplicas)
		}
		for _, lag := range detail.Lags {
			if catchUps[lag.StoreID] == nil {
				catchUps[lag.StoreID] = &api.CatchUp{Address: s.source.GetAddress(lag.StoreID)}
			}
			catchUp := catchUps[lag.StoreID]
			catchUp.GroupCount, catchUp.LagEntries, catchUp.LagBytes = catchUp.GroupCount+1, catchUp.LagEntries+lag.EntryCount, catchUp.LagBytes+lag.EstimatedBytes
			part.LaggingReplicas = insertTop(part.LaggingReplicas, s.describeLag(detail, lag), compareReplicas)
		}
		if detail.Descriptor.GroupId == replica.MetaGroupID {
			return
		}
		if detail.IsLeader && detail.IsRetentionSuspended {
			addSuspendedGroups(part, 1, detail.Descriptor.Name)
		}
		if detail.ReportsCursors {
			consumed[detail.Descriptor.GroupId] = *detail
		}
		window.measureGroup(detail, load)
		addLoad(part, load)
	})
	if err != nil {
		return nil, err
	}
	for storeID, catchUp := range catchUps {
		catchUp.ProgressBytesPerSecond = window.measureProgress(storeID, catchUp.LagBytes)
		part.CatchUps = append(part.CatchUps, catchUp)
	}
	part.Consumers, err = s.cursors.summarize(ctx, consumed, now)
	return part, err
}

// addLoad copies load only if it enters a list. Followers count for the size, so that a group without a leader is listed too.
func addLoad(part *api.Overview, load *api.GroupLoad) {
	part.Traffic.RecordsPerSecond += load.RecordsPerSecond
	part.Traffic.BytesPerSecond += load.BytesPerSecond
	if list := part.LargestGroups; load.LogSizeBytes > 0 && (len(list) < maxListedCount || compareSizes(load, list[maxListedCount-1]) < 0) {
		part.LargestGroups = insertLoad(list, load.CloneVT(), compareSizes)
	}
	if list := part.HottestGroups; load.RecordsPerSecond > 0 && (len(list) < maxListedCount || compareRates(load, list[maxListedCount-1]) < 0) {
		part.HottestGroups = insertLoad(list, load.CloneVT(), compareRates)
	}
}

func describeDamage(detail *replica.Detail) string {
	switch {
	case detail.HaltCause != "":
		return "halted: " + strings.ToValidUTF8(detail.HaltCause[:min(len(detail.HaltCause), maxHaltCauseLength)], "?")
	case detail.DamagedCount > 0:
		return fmt.Sprintf("%d side files or entries await repair", detail.DamagedCount)
	default:
		return ""
	}
}

func (s *Surveyor) describeLag(detail *replica.Detail, lag replica.MemberLag) *api.ReplicaOverview {
	return &api.ReplicaOverview{
		Group: detail.Descriptor.Name, Address: s.source.GetAddress(lag.StoreID), Role: getRole(detail.Descriptor.FindStore(lag.StoreID), 0),
		Problem: "is catching up", LagEntries: lag.EntryCount, LagBytes: lag.EstimatedBytes,
	}
}

// SurveyGroup returns the load, the lagging replicas and the cursors of one group, as this node's replica knows them.
func (s *Surveyor) SurveyGroup(ctx context.Context, groupID uint64, now time.Time) (*api.GroupOverview, error) {
	detail, err := s.source.GetDetail(ctx, groupID)
	if err != nil {
		return nil, err
	}
	group := &api.GroupOverview{Load: &api.GroupLoad{}}
	newRateWindow(s.getSamples(), now).measureGroup(&detail, group.Load)
	for _, lag := range detail.Lags {
		group.Replicas = append(group.Replicas, s.describeLag(&detail, lag))
	}
	group.Cursors = s.cursors.measureGroup(ctx, &detail, now)
	return group, nil
}
