package segmentlog

import (
	"cmp"
	"maps"
	"slices"
)

// This file decides which segments to rewrite. Its functions require maintenanceToken.

const (
	// maxVictimCount bounds how long a rewrite delays the removal of its victims.
	maxVictimCount = 8
	// A segment with at most cheapLiveShare is rewritten without waiting for more of its entries to be dropped.
	cheapLiveShare = 1.0 / 16
	// A rewrite of a segment with more than costlyLiveShare copies over three bytes for each that it frees.
	costlyLiveShare = 3.0 / 4
	// Unless a rewrite is forced, it must free more than one part in minGarbageDivisor of its victim.
	minGarbageDivisor = 32
)

// candidate is a segment that may be rewritten.
type candidate struct {
	*segment
	liveShare float64
}

// listCandidates holds the mutex only to copy the list, since commits wait for it. The size of an indexed segment is final.
func (l *Log) listCandidates() (candidates []candidate, liveBytes int64) {
	l.mutex.Lock()
	segments := slices.AppendSeq(make([]*segment, 0, len(l.segments)), maps.Values(l.segments))
	l.mutex.Unlock()
	for _, s := range segments {
		if liveBytes += s.liveBytes; s.liveBytes > 0 && l.isIndexed(s) && s.canRewrite() {
			candidates = append(candidates, candidate{s, float64(s.liveBytes) / float64(s.sizeBytes)})
		}
	}
	return candidates, liveBytes
}

// getAllowedGarbage returns the garbage that causes no rewrite, and that which causes no costly one.
func (l *Log) getAllowedGarbage(p policy, liveBytes int64) (allowedBytes, costlyAllowedBytes int64) {
	getShare := func(divisor int64) int64 { return max(l.getMinGarbageBytes(), liveBytes/divisor) }
	switch {
	case p.isForced:
	case p.IsCritical:
		allowedBytes = getShare(64)
	case p.IsShort && p.defersCostlyRewrites:
		return getShare(16), getShare(5)
	case p.IsShort:
		allowedBytes = getShare(16)
	case p.isIdle:
		allowedBytes = getShare(5)
	default:
		allowedBytes = max(2*l.config.SegmentBytes, liveBytes/5)
	}
	return allowedBytes, allowedBytes
}

// getRewriteRoomBytes includes the reserve, which has room for one victim (I15). Without it, a small copy may still succeed.
func (l *Log) getRewriteRoomBytes(space Space) int64 {
	return max(space.AvailableBytes+space.ReserveBytes, l.config.SegmentBytes/8)
}

// selectVictims returns the sparsest segments, as long as the garbage exceeds what p allows.
// Those whose rewrite has failed come last, in turns and alone, so that they delay no other.
func (l *Log) selectVictims(p policy) (victims []*segment) {
	candidates, liveBytes := l.listCandidates()
	var garbageBytes, agedBytes, copiedBytes int64
	for _, s := range candidates {
		garbageBytes, agedBytes = garbageBytes+s.sizeBytes-s.liveBytes, agedBytes+s.agedGarbageBytes
	}
	allowedBytes, costlyAllowedBytes := l.getAllowedGarbage(p, liveBytes)
	if garbageBytes <= allowedBytes {
		return nil
	}
	// A victim must have more than one part in garbageDivisor of garbage. A rewritten segment has less.
	garbageDivisor := int64(minGarbageDivisor)
	if p.isForced {
		garbageDivisor = 1024
	}
	isUrgent := p.isForced || p.IsShort || p.isIdle || garbageBytes > p.AvailableBytes/2
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(a.retryTime.Compare(b.retryTime), cmp.Compare(a.liveShare, b.liveShare), cmp.Compare(a.number, b.number))
	})
	roomBytes := l.getRewriteRoomBytes(p.Space)
	for _, s := range candidates {
		if len(victims) > 0 && s.retryDelay > 0 {
			break
		}
		limitBytes := allowedBytes
		if s.liveShare > costlyLiveShare {
			limitBytes = costlyAllowedBytes
		}
		isWorthCopying := s.sizeBytes-s.liveBytes > s.sizeBytes/garbageDivisor+2*transactionAlignment
		isNeeded := isWorthCopying && (s.liveShare <= cheapLiveShare || agedBytes > limitBytes || (isUrgent && garbageBytes > limitBytes))
		// Short segments join a rewrite that happens anyway, which bounds the number of files.
		isMerged := len(victims) > 0 && s.sizeBytes < l.config.SegmentBytes/8
		if (isNeeded || isMerged) && copiedBytes+s.liveBytes <= roomBytes && (len(victims) < maxVictimCount || isMerged) {
			if len(victims) == 0 {
				roomBytes = min(roomBytes*3/4, l.config.SegmentBytes)
				if p.AvailableBytes < l.config.SegmentBytes && p.ReserveBytes < 4*l.config.SegmentBytes && l.config.Ballast != nil {
					roomBytes = min(roomBytes, s.sizeBytes*3/4) // returnBallast must fit the copy into the file of one victim.
				}
			}
			victims, copiedBytes = append(victims, s.segment), copiedBytes+s.liveBytes
			garbageBytes, agedBytes = garbageBytes-(s.sizeBytes-s.liveBytes), agedBytes-s.agedGarbageBytes
		}
	}
	return victims
}
