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
	return s.cloneLocked(source.listNames()[0], &source.busy, groupID, source.manifest)
}

// CloneRetained is Payload.Clone for a file of a lost store, which the caller has
// checked against manifest. It returns nil if the store does not retain that file.
func (s *Store) CloneRetained(name FileName, groupID uint64, manifest *pb.Manifest) (*Payload, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	source := s.orphans[name.String()]
	if source == nil || source.busy || !source.queueTime.IsZero() {
		return nil, nil
	}
	return s.cloneLocked(source.name, &source.busy, groupID, manifest)
}

func (s *Store) cloneLocked(sourceName string, busy *bool, groupID uint64, manifest *pb.Manifest) (*Payload, error) {
	stagedName := s.addStagedNameLocked(groupID)
	err := s.runIOLocked(busy, func() error {
		return s.space.RetryWithBallast(func() error { return s.fs.Link(s.getPath(sourceName), s.getPath(stagedName)) })
	})
	if err != nil {
		s.dropStagedNameLocked(stagedName, 0)
		return nil, fmt.Errorf("clone side file %s into group %d: %w", sourceName, groupID, err)
	}
	clone := s.addPayloadLocked(groupID, manifest)
	clone.stagedName = stagedName
	s.space.AddSideBytes(clone.getChargedBytes())
	return s.pinLocked(clone), nil
}
