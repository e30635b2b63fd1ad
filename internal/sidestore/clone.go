package sidestore

import "fmt"

// Clone returns a pinned, staged payload of groupID with the bytes of p. It is
// a hard link, so it copies nothing, but it counts as used space a second time.
// A repair replaces a file instead of writing to it, so the two stay independent.
func (p *Payload) Clone(groupID uint64) (*Payload, error) {
	s, source := p.store, p.state
	s.mu.Lock()
	defer s.mu.Unlock()
	p.assertPinnedLocked()
	s.waitForIOLocked(source)
	sourceName, stagedName := source.listNames()[0], s.addStagedNameLocked(groupID)
	err := s.runIOLocked(&source.busy, func() error {
		return s.space.retryWithBallast(func() error { return s.fs.Link(s.getPath(sourceName), s.getPath(stagedName)) })
	})
	if err != nil {
		s.dropStagedNameLocked(stagedName, 0)
		return nil, fmt.Errorf("clone side file %s into group %d: %w", sourceName, groupID, err)
	}
	clone := s.addPayloadLocked(groupID, source.manifest)
	clone.stagedName = stagedName
	s.space.addSideBytes(clone.getChargedBytes())
	return s.pinLocked(clone), nil
}
