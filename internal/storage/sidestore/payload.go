package sidestore

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/disk"
)

// stagedGracePeriod is how long a staged payload outlives its last pin, so that
// a late append or a retry at a new leader still finds it.
const stagedGracePeriod = 10 * time.Second

type uploadKey struct {
	groupID  uint64
	uploadID string
}

// payloadState is the only owner of a synced payload and of all its names.
// Store.mu guards the mutable fields.
type payloadState struct {
	key         uploadKey
	payloadInfo *pb.PayloadInfo

	// A payload has either a staged name or at least one link.
	stagedName string
	links      []*link
	// retainedSource is the file of which StageRetained made generation 0 a hard link, or nil.
	retainedSource *orphan
	// While pinCount > 0, the payload keeps at least one name.
	pinCount int
	// busy is set while a pin holder opens or changes one of the names.
	busy bool
	// generation counts repairs. A read error from an earlier generation says
	// nothing about the current file.
	generation uint64
	// hasMissingName means that Link could not create a name, which the next repair does. The payload is damaged until then.
	hasMissingName bool
	skipsGrace     bool
	graceTimer     *time.Timer
	// releaseTime is when the last reference was dropped. It is zero for a payload that has one or never had one.
	releaseTime time.Time
	reads       []*chunkSource
	// cacheExpiryTime is when reads stop using the page cache. It is zero for a file that was written with O_DIRECT.
	cacheExpiryTime time.Time
	// overdueReadCount belongs to disk.Volume.RunRead.
	overdueReadCount atomic.Int32
}

// link is one (index, term) name of a payload.
type link struct {
	name           FileName
	state          *payloadState
	referenceCount int
}

func (p *payloadState) listNames() []string {
	if p.stagedName != "" {
		return []string{p.stagedName}
	}
	names := make([]string, len(p.links))
	for i, link := range p.links {
		names[i] = link.name.String()
	}
	return names
}

func (p *payloadState) getChargedBytes() int64 {
	return disk.RoundUpToBlock(int64(p.payloadInfo.SizeBytes))
}

func (p *payloadState) stopGraceTimer() {
	if p.graceTimer != nil {
		p.graceTimer.Stop()
		p.graceTimer = nil
	}
}

// Payload is one pin on a synced payload: until Unpin, the payload can be read
// and linked, whatever happens to its references (I2).
type Payload struct {
	store                 *Store
	state                 *payloadState
	unpinned, isRevocable bool
}

// Acquire pins the payload of payloadInfo. It returns nil unless that payload is
// synced on this node and not known to be damaged (I4). It does no I/O.
func (s *Store) Acquire(groupID uint64, payloadInfo *pb.PayloadInfo) *Payload {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pinIfUsableLocked(s.findPayloadLocked(groupID, payloadInfo))
}

// AcquireUpload is Acquire for the latest payload with uploadID.
func (s *Store) AcquireUpload(groupID uint64, uploadID []byte) *Payload {
	s.mu.Lock()
	defer s.mu.Unlock()
	states := s.payloads[uploadKey{groupID, string(uploadID)}]
	if len(states) == 0 {
		return nil
	}
	return s.pinIfUsableLocked(states[len(states)-1])
}

// PayloadInfo returns the size and the checksums, which must not be modified.
func (p *Payload) PayloadInfo() *pb.PayloadInfo { return p.state.payloadInfo }

// Pin returns a second, independent pin. p must still be pinned.
func (p *Payload) Pin() *Payload {
	p.store.mu.Lock()
	defer p.store.mu.Unlock()
	p.assertPinnedLocked()
	return p.store.pinLocked(p.state)
}

// Unpin drops the pin. It is idempotent and does no I/O.
func (p *Payload) Unpin() { p.dropPin(false) }

// Discard is Unpin without the grace period: a payload that is still staged is
// removed as soon as its last pin is dropped.
func (p *Payload) Discard() { p.dropPin(true) }

func (p *Payload) dropPin(skipsGrace bool) {
	p.store.mu.Lock()
	defer p.store.mu.Unlock()
	if p.unpinned {
		return
	}
	p.unpinned = true
	p.state.skipsGrace = p.state.skipsGrace || skipsGrace
	p.state.pinCount--
	p.store.collectLocked(p.state)
}

func (p *Payload) assertPinnedLocked() {
	if p.unpinned {
		panic("sidestore: Payload used after Unpin (I2)")
	}
}

func (s *Store) findPayloadLocked(groupID uint64, payloadInfo *pb.PayloadInfo) *payloadState {
	for _, state := range s.payloads[uploadKey{groupID, string(payloadInfo.GetUploadId())}] {
		if equalPayloadInfos(state.payloadInfo, payloadInfo) {
			return state
		}
	}
	return nil
}

// equalPayloadInfos ignores the upload ID, which is part of the lookup key.
func equalPayloadInfos(a, b *pb.PayloadInfo) bool {
	return a.GetSizeBytes() == b.GetSizeBytes() && slices.Equal(a.GetDigest(), b.GetDigest()) &&
		slices.Equal(a.GetChunkChecksums(), b.GetChunkChecksums())
}

func (s *Store) addPayloadLocked(groupID uint64, payloadInfo *pb.PayloadInfo) *payloadState {
	state := &payloadState{key: uploadKey{groupID, string(payloadInfo.UploadId)}, payloadInfo: payloadInfo}
	s.payloads[state.key] = append(s.payloads[state.key], state)
	return state
}

// listPayloadsLocked returns all payloads in a reproducible order.
func (s *Store) listPayloadsLocked() []*payloadState {
	var all []*payloadState
	for _, states := range s.payloads {
		all = append(all, states...)
	}
	slices.SortStableFunc(all, func(a, b *payloadState) int {
		return cmp.Or(cmp.Compare(a.key.groupID, b.key.groupID), cmp.Compare(a.key.uploadID, b.key.uploadID))
	})
	return all
}

func (s *Store) pinIfUsableLocked(state *payloadState) *Payload {
	if state == nil || s.isDamagedLocked(state) || s.ctx.Err() != nil {
		return nil
	}
	state.skipsGrace = false
	return s.pinLocked(state)
}

func (s *Store) pinLocked(state *payloadState) *Payload {
	state.pinCount++
	state.stopGraceTimer()
	return &Payload{store: s, state: state}
}

func (s *Store) waitForIOLocked(state *payloadState) {
	for state.busy {
		s.ioDone.Wait()
	}
}

// collectLocked follows every drop of a pin or a reference. It decides under
// the same lock as Acquire, so a payload is either pinned or removed.
func (s *Store) collectLocked(state *payloadState) {
	if state.pinCount > 0 || state.busy || s.ctx.Err() != nil {
		return
	}
	if state.stagedName == "" || state.skipsGrace || s.isDamagedLocked(state) {
		s.dropUnreferencedNamesLocked(state)
		return
	}
	var timer *time.Timer
	timer = time.AfterFunc(stagedGracePeriod, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if state.graceTimer == timer {
			s.dropUnreferencedNamesLocked(state)
		}
	})
	state.graceTimer = timer
}

// dropUnreferencedNamesLocked hands every name without a reference to the
// unlinker. With its last name, the payload ceases to exist.
func (s *Store) dropUnreferencedNamesLocked(state *payloadState) {
	if state.stagedName != "" {
		s.dropStagedNameLocked(state.stagedName, state.getChargedBytes())
		state.stagedName = ""
	}
	for _, link := range slices.Clone(state.links) {
		if link.referenceCount == 0 {
			s.dropLinkLocked(link)
		}
	}
	if len(state.links) > 0 {
		return
	}
	delete(s.damaged, state)
	s.payloads[state.key] = slices.DeleteFunc(s.payloads[state.key], func(other *payloadState) bool { return other == state })
	if len(s.payloads[state.key]) == 0 {
		delete(s.payloads, state.key)
	}
}

func (s *Store) dropStagedNameLocked(name string, chargedBytes int64) {
	delete(s.stagedNames, name)
	s.queueUnlinkLocked(&orphan{name: name, chargedBytes: chargedBytes})
}

// dropLinkLocked turns link into an orphan. Hard links share their blocks, so
// only a payload's last name carries its charge.
func (s *Store) dropLinkLocked(link *link) {
	s.detachLinkLocked(link)
	file := &orphan{name: link.name.String()}
	if len(link.state.links) == 0 {
		file.chargedBytes = link.state.getChargedBytes()
		if !s.isDamagedLocked(link.state) && s.recycleFileLocked(file, link.state.releaseTime) {
			return
		}
	}
	s.queueUnlinkLocked(file)
}

func (s *Store) detachLinkLocked(detached *link) {
	delete(s.links, detached.name)
	detached.state.links = slices.DeleteFunc(detached.state.links, func(other *link) bool { return other == detached })
}
