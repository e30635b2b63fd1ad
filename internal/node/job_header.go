package node

// A job's settings count as enforced once a majority of every group has stored them. A node that has missed them needs a vote
// from that majority to lead, and gets them with it. So no later leader accepts a stopped job's records, even without the meta group.
//
// A frame with a vote request or a vote starts with a job header: jobHeaderMarker, the version of the sender's settings
// as a varint, and a length-prefixed pb.JobSettings. That is empty unless a vote answers a request with a lower version.

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/milvale/sidelog/internal/pb"
)

// jobHeaderMarker is a length that no envelope has.
const jobHeaderMarker = "\xff\xff\xff\xff"

func (n *Node) encodeJobHeader(storeID uint64, hasVote bool) []byte {
	settings := n.jobs.GetSettings()
	// Settings prove the cluster version, which this node may not have learned yet.
	if settings.GetVersion() == 0 && n.GetClusterVersion() < pb.ClusterVersion5 {
		return nil
	}
	var encoded []byte
	if peerVersion, _ := n.peerJobVersions.LoadOrStore(storeID, uint64(0)); hasVote && peerVersion.(uint64) < settings.GetVersion() {
		encoded, _ = settings.MarshalVT() // It never fails.
	}
	return protowire.AppendBytes(binary.AppendUvarint([]byte(jobHeaderMarker), settings.GetVersion()), encoded)
}

// consumeJobHeader enforces the settings in frame's header, if it has any, and returns its envelopes.
func (n *Node) consumeJobHeader(from uint64, frame []byte) (envelopes []byte, err error) {
	header, hasHeader := bytes.CutPrefix(frame, []byte(jobHeaderMarker))
	if !hasHeader {
		return frame, nil
	}
	version, versionBytes := protowire.ConsumeVarint(header)
	encoded, settingsBytes := protowire.ConsumeBytes(header[max(versionBytes, 0):])
	if versionBytes < 0 || settingsBytes < 0 {
		return nil, fmt.Errorf("a job header overruns its frame of %d bytes", len(frame))
	}
	n.peerJobVersions.Store(from, version)
	settings := &pb.JobSettings{}
	if err := settings.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("decode the job settings of version %d: %w", version, err)
	}
	return header[versionBytes+settingsBytes:], n.SetJobSettings(settings)
}
