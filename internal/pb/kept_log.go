package pb

import (
	"slices"

	"github.com/milvale/sidelog/api"
)

// maxKeptLogCount bounds GroupState.KeptLogs (I8).
const maxKeptLogCount = 16

// ListKeptLogs returns the value of api.ListKeysResponse.KeptLogs, which must not be modified.
func (s *GroupState) ListKeptLogs() []*api.KeptLog {
	if s.ReplacedGroupId == 0 {
		return s.KeptLogs
	}
	return []*api.KeptLog{{GroupId: s.ReplacedGroupId, BeforeOffset: s.KeptBeforeOffset, LastTerm: s.KeptTerm, CommittedOffset: s.KeptCommittedOffset}}
}

// AddKeptLog records a recovery.
func (s *GroupState) AddKeptLog(kept *api.KeptLog) {
	logs := append(slices.Clone(s.ListKeptLogs()), kept)
	s.KeptLogs = logs[max(0, len(logs)-maxKeptLogCount):]
	s.ReplacedGroupId, s.KeptBeforeOffset, s.KeptTerm, s.KeptCommittedOffset = 0, 0, 0, 0
}
