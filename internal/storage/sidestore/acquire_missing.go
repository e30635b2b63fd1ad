package sidestore

import "github.com/milvale/sidelog/internal/pb"

// AcquireOrAddMissing is Acquire for a payload that may be damaged or absent. It adds an absent one as if its
// staged file had vanished: it is damaged, counts as used space, and IsMissing reports its link (I1).
// It keeps manifest, and returns nil only if the store has stopped.
func (s *Store) AcquireOrAddMissing(groupID uint64, manifest *pb.Manifest) *Payload {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return nil
	}
	state := s.findPayloadLocked(groupID, manifest)
	if state == nil {
		state = s.addPayloadLocked(groupID, manifest)
		state.stagedName, state.hasMissingName = s.addStagedNameLocked(groupID), true
		s.damaged[state] = struct{}{}
		s.space.AddSideBytes(state.getChargedBytes())
	}
	return s.pinLocked(state)
}
