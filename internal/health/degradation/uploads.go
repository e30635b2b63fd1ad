package degradation

import (
	"slices"
	"time"

	"github.com/milvale/sidelog/internal/pb"
)

const (
	minStreakPeerCount = 4
	// minStreakDuration keeps the uploads that one pause delays together from counting as repeated evidence.
	minStreakDuration = 5 * time.Second
	// diskSaturationWindow bridges the idle time of a disk while uploads wait for one follower.
	diskSaturationWindow = 5 * time.Second
)

// FollowerUploads is what this node's uploads have shown of one peer.
type FollowerUploads struct {
	// IsSlow says that uploads leave the peer out for a while, because it fell behind one.
	IsSlow bool
	// TimelyTime is when it last synced an upload in time.
	TimelyTime time.Time
}

// uploadHistory holds the outcomes of this node's uploads to one peer.
type uploadHistory struct {
	FollowerUploads
	slowTimes   eventTimes
	timelyCount uint32
}

// update ignores a lag while isSaturationShared. The disk schedulers of both nodes then throttle
// uploads to protect small writes, and their shares differ without any fault.
func (h *uploadHistory) update(now time.Time, uploads FollowerUploads, isSaturationShared bool) {
	if uploads.IsSlow && !h.IsSlow && !isSaturationShared {
		h.slowTimes = append(h.slowTimes, now)
	}
	if uploads.TimelyTime.After(h.TimelyTime) {
		h.timelyCount++
	}
	h.FollowerUploads = uploads
	h.slowTimes.dropBefore(now.Add(-eventWindow))
}

// slowUploadStreak adds up the peers' observations of this node. In a large cluster each of them uploads
// to it about once a minute, so none reaches slowUploadCountMargin.
type slowUploadStreak struct {
	// storeIDs lists the peers whose uploads this node fell behind since it last synced any in time.
	storeIDs           []uint64
	startTime, endTime time.Time
}

// recordReply counts a lag only if the peer is healthy and has seen none on another node.
func (s *slowUploadStreak) recordReply(now time.Time, previous *pb.PeerReport, reply PingReply) {
	comparison := reply.Report.GetComparison()
	before, after := previous.GetComparison().GetReceiver(), comparison.GetReceiver()
	if before == nil {
		return
	}
	if after.GetTimelyUploadCount() > before.TimelyUploadCount || now.Sub(s.endTime) > eventWindow {
		s.storeIDs = nil
	}
	if after.GetSlowUploadCount() <= before.SlowUploadCount || reply.IsDegraded || comparison.HasOtherSlowUpload {
		return
	}
	if s.endTime = now; len(s.storeIDs) == 0 {
		s.startTime = now
	}
	if !slices.Contains(s.storeIDs, reply.StoreID) {
		s.storeIDs = append(s.storeIDs, reply.StoreID)
	}
}

func (s *slowUploadStreak) findEvidence() string {
	if len(s.storeIDs) < minStreakPeerCount || s.endTime.Sub(s.startTime) < minStreakDuration {
		return ""
	}
	return CauseUploads.FormatReason("fell behind the uploads of %d peers in a row", len(s.storeIDs))
}

// diskSaturation tracks whether the disk scheduler throttles bulk traffic because it delays small writes.
type diskSaturation struct {
	limitedTime    time.Duration
	saturationTime time.Time
}

func (s *diskSaturation) addSample(now time.Time, limitedTime time.Duration, isDelayed bool) {
	if isDelayed && limitedTime > s.limitedTime {
		s.saturationTime = now
	}
	s.limitedTime = limitedTime
}

func (s *diskSaturation) isSaturated(now time.Time) bool {
	return now.Sub(s.saturationTime) < diskSaturationWindow
}
