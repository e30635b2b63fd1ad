package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"time"

	"github.com/lni/dragonboat/v4"
	"github.com/lni/dragonboat/v4/client"
	"github.com/lni/dragonboat/v4/config"
	"github.com/lni/dragonboat/v4/plugin/tan"
	"github.com/lni/dragonboat/v4/raftio"
	"github.com/lni/dragonboat/v4/statemachine"

	"github.com/milvale/sidelog/internal/tools/bench/workload"
)

const (
	// dragonboatSettings is read from the working directory when the process starts.
	dragonboatSettings     = `{"StreamConnections": 4, "IncomingProposalQueueLength": 8192}`
	dragonboatSettingsFile = "dragonboat-soft-settings.json"
	dragonboatShardCount   = 4
	dragonboatTick         = 200 * time.Millisecond
	// Tan keeps one log for each group. A shard syncs its logs in turn, so it needs
	// more shards; and each log preallocates 64 MiB, so it gets fewer groups.
	tanSystem        = "dragonboat-tan"
	tanShardCount    = 16
	maxTanGroupCount = 48
	// A group is truncated when this much has been applied for truncationLag.
	truncationBytes = 8 * workload.Mebibyte
	truncationLag   = 3 * time.Second
)

// newDragonboatRunner returns a runner whose nodes generate the load, each for
// the groups that it leads, because dragonboat is a library without a network client.
func newDragonboatRunner(system string, chunkBytes int) runner {
	return func(ctx context.Context, load workload.Config, directory string) (result, error) {
		config := nodeConfig{System: system, Workload: load, ChunkBytes: chunkBytes}
		return runPeerCluster(ctx, config, directory, func(cluster *peerCluster) (result, error) {
			start := time.Now().Add(dragonboatTick)
			for _, node := range cluster.nodes {
				if err := node.Encode(start); err != nil {
					return result{}, node.describeFailure(err)
				}
			}
			ctx, cancel := context.WithTimeout(ctx, time.Duration(load.GetWindow().To)*time.Second+setUpTimeout)
			defer cancel()
			parts, err := receiveFromAll[loadResult](ctx, cluster)
			return summarizeLoad(load, parts...), err
		})
	}
}

// dragonboatNode is one replica of every group. Group g is shard g+1.
type dragonboatNode struct {
	host          *dragonboat.NodeHost
	replicaID     uint64
	groups        []dragonboatGroup
	electionCount atomic.Int64
}

// dragonboatGroup is a state machine that only counts, since the log is the data.
type dragonboatGroup struct {
	session                    *client.Session
	appliedIndex, appliedBytes atomic.Uint64
}

func (g *dragonboatGroup) Update(entry statemachine.Entry) (statemachine.Result, error) {
	g.appliedBytes.Add(uint64(len(entry.Cmd)))
	g.appliedIndex.Store(entry.Index)
	return statemachine.Result{}, nil
}

func (g *dragonboatGroup) SaveSnapshot(output io.Writer, _ statemachine.ISnapshotFileCollection, _ <-chan struct{}) error {
	_, err := output.Write(binary.BigEndian.AppendUint64(nil, g.appliedBytes.Load()))
	return err
}

func (g *dragonboatGroup) RecoverFromSnapshot(input io.Reader, _ []statemachine.SnapshotFile, _ <-chan struct{}) error {
	var snapshot [8]byte
	_, err := io.ReadFull(input, snapshot[:])
	g.appliedBytes.Store(binary.BigEndian.Uint64(snapshot[:]))
	return err
}

func (*dragonboatGroup) Lookup(any) (any, error) { return nil, errors.ErrUnsupported }
func (*dragonboatGroup) Close() error            { return nil }

func runDragonboatNode(ctx context.Context, c nodeConfig, parent channel) error {
	node := &dragonboatNode{replicaID: uint64(c.Index + 1), groups: make([]dragonboatGroup, c.Workload.GroupCount)}
	if err := node.start(c); err != nil {
		return err
	}
	for !node.placeLeaders() {
		if !workload.SleepUntil(ctx, time.Now().Add(dragonboatTick)) {
			return ctx.Err()
		}
	}
	var start time.Time
	if err := errors.Join(parent.Encode(true), parent.Decode(&start)); err != nil {
		return err
	}
	for group := range node.groups {
		go node.truncateGroup(ctx, group)
	}
	c.Workload.ClientIndex, c.Workload.ClientCount = c.Index, nodeCount
	return parent.Encode(runLoad(ctx, c, node, start, &node.electionCount))
}

func (n *dragonboatNode) start(c nodeConfig) (err error) {
	hostConfig := config.NodeHostConfig{
		NodeHostDir: "data", RaftAddress: c.PeerAddresses[c.Index], RTTMillisecond: uint64(dragonboatTick.Milliseconds()),
		RaftEventListener: n, Expert: config.GetDefaultExpertConfig(),
	}
	// Few shards make large batches, and so few syncs on a shared disk.
	hostConfig.Expert.Engine.ExecShards, hostConfig.Expert.LogDB.Shards = dragonboatShardCount, dragonboatShardCount
	if c.System == tanSystem {
		hostConfig.Expert.LogDBFactory = tan.Factory
		hostConfig.Expert.Engine.ExecShards, hostConfig.Expert.LogDB.Shards = tanShardCount, tanShardCount
	}
	if n.host, err = dragonboat.NewNodeHost(hostConfig); err != nil {
		return fmt.Errorf("start dragonboat: %w", err)
	}
	members := map[uint64]string{}
	for index, address := range c.PeerAddresses {
		members[uint64(index+1)] = address
	}
	for index := range n.groups {
		group, shardID := &n.groups[index], uint64(index+1)
		shardConfig := config.Config{ShardID: shardID, ReplicaID: n.replicaID, HeartbeatRTT: 1, ElectionRTT: 10, PreVote: true, CheckQuorum: true}
		if err := n.host.StartReplica(members, false, func(uint64, uint64) statemachine.IStateMachine { return group }, shardConfig); err != nil {
			return fmt.Errorf("start shard %d: %w", shardID, err)
		}
		group.session = n.host.GetNoOPSession(shardID)
	}
	return nil
}

// LeaderUpdated implements raftio.IRaftEventListener.
func (n *dragonboatNode) LeaderUpdated(info raftio.LeaderInfo) {
	if info.LeaderID == n.replicaID {
		n.electionCount.Add(1)
	}
}

// placeLeaders hands each group that this node leads to the node that sends its
// load, and reports whether all groups are led there.
func (n *dragonboatNode) placeLeaders() bool {
	misplacedCount := 0
	for group := range n.groups {
		shardID, owner := uint64(group+1), uint64(group%nodeCount+1)
		if leader, _, _, _ := n.host.GetLeaderID(shardID); leader != owner {
			misplacedCount++
			if leader == n.replicaID {
				_ = n.host.RequestLeaderTransfer(shardID, owner) // The next call repeats it.
			}
		}
	}
	return misplacedCount == 0
}

// truncateGroup drops entries by size. The lag spares slow followers a snapshot.
func (n *dragonboatNode) truncateGroup(ctx context.Context, index int) {
	group, truncatedBytes := &n.groups[index], uint64(0)
	workload.SleepUntil(ctx, time.Now().Add(truncationLag*time.Duration(index)/time.Duration(len(n.groups))))
	for {
		appliedIndex, appliedBytes := group.appliedIndex.Load(), group.appliedBytes.Load()
		if !workload.SleepUntil(ctx, time.Now().Add(truncationLag)) {
			return
		}
		if appliedBytes < truncatedBytes+truncationBytes {
			continue
		}
		// The overhead is the number of entries that stay.
		option := dragonboat.SnapshotOption{OverrideCompactionOverhead: true, CompactionOverhead: group.appliedIndex.Load() - appliedIndex}
		if _, err := n.host.RequestSnapshot(uint64(index+1), option, chunkTimeout); err == nil {
			truncatedBytes = appliedBytes
		}
	}
}

// appendSmall repeats a proposal that was certainly not appended.
func (n *dragonboatNode) appendSmall(group int, data []byte, timeout time.Duration) error {
	deadline := time.Now().Add(timeout)
	for backoff := time.Millisecond; time.Now().Before(deadline); backoff = min(2*backoff, dragonboatTick) {
		request, err := n.host.Propose(n.groups[group].session, data, timeout)
		if err == nil {
			outcome := <-request.AppliedC()
			request.Release()
			if outcome.Completed() {
				return nil
			}
			if !outcome.Dropped() {
				return fmt.Errorf("proposal to shard %d timed out or was aborted", group+1)
			}
		} else if !errors.Is(err, dragonboat.ErrSystemBusy) {
			return err
		}
		time.Sleep(backoff)
	}
	return os.ErrDeadlineExceeded
}

func (n *dragonboatNode) appendChunk(group int, data []byte, timeout time.Duration) error {
	return n.appendSmall(group, data, timeout)
}
