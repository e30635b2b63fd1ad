package replica

import "github.com/milvale/sidelog/internal/replica/raftgroup"

type (
	// Envelope is a message between two replicas of a group.
	Envelope = raftgroup.Envelope
	// Decoder decodes the envelopes for Set.Receive.
	Decoder = raftgroup.Decoder
)
