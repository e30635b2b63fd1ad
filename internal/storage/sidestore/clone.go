package sidestore

import (
	"fmt"

	"github.com/milvale/sidelog/internal/pb"
)

// Clone returns a pinned, staged payload of groupID with the bytes of p. It is
// a hard link, so it copies nothing, but it counts as used space a second time.
// A repair replaces a file instead of writing to it, so the two stay independent.
func (p *Payload) Clone(groupID uint64) (*Payload, error) {
	s, source := p.store, p.state
	s.mu.Lock()
	defer s.mu.Unlock()
	p.assertPinnedLocked()
	s.waitForIOLocked(source)
	return s.cloneLocked(source.listNames()[0], &source.busy, groupID, source.payloadInfo)
}

// CloneRetained is Payload.Clone for a file of a lost store, which the caller has
// checked against payloadInfo. It returns nil if the store does not retain that file.
func (s *Store) CloneRetained(name FileName, groupID uint64, payloadInfo *pb.PayloadInfo) (*Payload, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.cloneRetainedLocked(name, groupID, payloadInfo)
}

func (s *Store) cloneRetainedLocked(name FileName, groupID uint64, payloadInfo *pb.PayloadInfo) (*Payload, error) {
	source := s.orphans[name.String()]
	if source == nil || source.busy || !source.queueTime.IsZero() {
		return nil, nil
	}
	return s.cloneLocked(source.name, &source.busy, groupID, payloadInfo)
}

// StageRetained stages a file of a lost store for its own group, without a pin. The caller has checked its chunks. Link then takes over
// the retained name in place, because a crash removes a staged name, and this file may be the last intact copy (I13).
func (s *Store) StageRetained(reference Reference) (isStaged bool, _ error) {
	name := reference.Name
	if err := s.checkFileSize(name.String(), reference.PayloadInfo); err != nil {
		return false, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	payload, err := s.cloneRetainedLocked(name, name.GroupID, reference.PayloadInfo)
	if payload == nil {
		return false, err
	}
	state := payload.state
	// A payload info has one payload, and a concurrent transfer may have staged it.
	isStaged = s.findPayloadLocked(name.GroupID, reference.PayloadInfo) == state
	state.retainedSource, state.skipsGrace = s.orphans[name.String()], !isStaged
	state.pinCount--
	s.collectLocked(state)
	return isStaged, nil
}

func (s *Store) cloneLocked(sourceName string, busy *bool, groupID uint64, payloadInfo *pb.PayloadInfo) (*Payload, error) {
	stagedName := s.addStagedNameLocked(groupID)
	err := s.runIOLocked(busy, func() error {
		return s.space.RetryWithBallast(func() error { return s.fs.Link(s.getPath(sourceName), s.getPath(stagedName)) })
	})
	if err != nil {
		s.dropStagedNameLocked(stagedName, 0)
		return nil, fmt.Errorf("clone side file %s into group %d: %w", sourceName, groupID, err)
	}
	clone := s.addPayloadLocked(groupID, payloadInfo)
	clone.stagedName = stagedName
	s.space.AddSideBytes(clone.getChargedBytes())
	return s.pinLocked(clone), nil
}
