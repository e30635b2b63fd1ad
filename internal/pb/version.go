package pb

import "github.com/milvale/sidelog/api"

// The cluster version says what nodes may propose, send and store. It rises in
// two steps, so that a binary never meets data that it would misread:
//
//  1. Once every store's binary supports version N, each store requires N. Its
//     directory gets format N and its handshake wire version N, which earlier
//     binaries refuse.
//  2. Once every store requires N, version N becomes active.
//
// With one step, a store could return to an earlier binary between its report
// and the activation. A node can receive data of version N before it hears of
// the activation, so only proposing and sending depend on the active version.
const (
	ClusterVersion1 = 1
	// ClusterVersion2 adds agreed time, import records, streamed snapshots, restored keys and times, and revocation.
	ClusterVersion2 = 2
	// ClusterVersion3 adds the repair of damaged entries from other replicas.
	// Its format repeats the summary of each frame of the segment log in the next.
	// A recovered group's state names its original group ID.
	// The catalog records until when an operator's move pins a group.
	// An imported file can have an ID, a SHA-256 and corrections.
	// A rewritten segment names the checkpoint before it, a recovery retires the former replicas,
	// and pings carry the limit of producer tables.
	ClusterVersion3 = 3
	// ClusterVersion4 changes the following.
	// An imported file is also found by its fingerprint, and stores its relative path, source version and run ID.
	// A command adds an ID to a saved file.
	// A group's state records the versions at which its cursors and its retention changed.
	// An unreachable voter becomes a learner before its replacement votes, and the descriptor names it.
	// A store keeps the IDs of its damaged replicas.
	// A store keeps a tail file for its segment log, and the synced lengths and checksums of its MANIFESTs and tables.
	// store.json names the mount of the last start, and the directory has an inode and a compaction ballast. A store that may be an old copy
	// or disk image asks the voters for their logs (log queries), and keeps its confirmations in the main store.
	// The answer to a report names the next group ID, and the replaced groups to look up in lost stores.
	// The catalog records what a recovery has kept of a group, and a backup the generation of the meta group.
	// A replaced group has its own tombstone, which a store reports to a recovered catalog.
	// A batch may lack the frames of its truncated records.
	// A restore can be exclusive.
	// Appends and snapshots tell a full follower of the leader's uncommitted entries, and a snapshot without a state has its key count.
	// A group's state has a random token for each of its latest terms that issued offsets.
	ClusterVersion4 = 4
	// MaxClusterVersion is the highest version that this binary supports.
	MaxClusterVersion = ClusterVersion4
)

// CheckPeerRelease refuses the node at address if supportedVersion is that of the first release.
// Cluster version 1 itself still works: a cluster of that release restarts at it.
func CheckPeerRelease(address string, supportedVersion uint32) error {
	if supportedVersion >= ClusterVersion2 {
		return nil
	}
	return api.Refusedf(api.Code_CODE_UPGRADE_REQUIRED,
		"node %.200q runs release 99022a9, which cannot run beside releases after e5d310c: upgrade every node to e5d310c first, or stop every node before you start the new release", address)
}
