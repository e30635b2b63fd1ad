package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/bench/workload"
)

// pollTimeout is the time after which a node that does not answer counts as down.
const pollTimeout = 2 * time.Second

// pollSpacing spreads the polls of a large cluster, whose burst would delay the measured writes.
const pollSpacing = 3 * time.Millisecond

// maxStatusRate limits the cluster status calls per second of all clients. Each makes the meta leader visit every group.
const maxStatusRate = 5

// ClusterSecond is the growth of the nodes' counters in one second.
type ClusterSecond struct {
	// ElectionCount excludes leadership transfers.
	ElectionCount int64   `json:"election_count"`
	TransferCount int64   `json:"transfer_count"`
	DiskBytes     int64   `json:"disk_written_bytes"`
	CPUSeconds    float64 `json:"cpu_seconds"`
	DownNodeCount int     `json:"down_node_count"`
}

func (s *ClusterSecond) add(other ClusterSecond) {
	s.ElectionCount += other.ElectionCount
	s.TransferCount += other.TransferCount
	s.DiskBytes += other.DiskBytes
	s.CPUSeconds += other.CPUSeconds
	s.DownNodeCount += other.DownNodeCount
}

// NodeReport describes one node over a run.
type NodeReport struct {
	Address string `json:"address"`
	// CPUCores is the mean over the window.
	CPUCores     float64 `json:"cpu_cores"`
	MaxRSSMiB    float64 `json:"max_rss_mib"`
	PeerCount    uint64  `json:"peer_count"`
	DownSeconds  int     `json:"down_s"`
	RestartCount int     `json:"restart_count"`
	// DegradedReason is the first that the node reported, in DegradedAtSecond of the timeline.
	DegradedReason   string `json:"degraded_reason,omitempty"`
	DegradedAtSecond int    `json:"degraded_at_s,omitempty"`
}

// monitor polls every node once a second, and knows which ones are healthy.
type monitor struct {
	client *client.Client
	window workload.Span
	// livenessLimit keeps waiting imports from flooding the meta group.
	livenessLimit *rate.Limiter

	mutex   sync.Mutex
	seconds []ClusterSecond
	nodes   []NodeReport
	// unreachable is this client's view of the nodes, and dead the cluster's.
	unreachable, dead map[string]bool
	// degraded lists the nodes with an injected fault, which goodput does not wait for.
	degraded []string
}

func newMonitor(c *client.Client, window workload.Span, nodes []*api.NodeStatus, clientCount int) *monitor {
	m := &monitor{
		client: c, window: window, livenessLimit: rate.NewLimiter(min(1, maxStatusRate/rate.Limit(clientCount)), 1), seconds: make([]ClusterSecond, window.To),
		unreachable: map[string]bool{}, dead: map[string]bool{},
	}
	for _, node := range nodes {
		m.nodes = append(m.nodes, NodeReport{Address: node.Address})
	}
	return m
}

// run returns after the poll at the end of the window.
func (m *monitor) run(ctx context.Context, start time.Time) {
	var polls sync.WaitGroup
	for index := range m.nodes {
		offset := time.Duration(index) * pollSpacing % time.Second
		polls.Go(func() { m.pollNode(ctx, &m.nodes[index], start.Add(offset)) })
	}
	polls.Wait()
}

func (m *monitor) pollNode(ctx context.Context, node *NodeReport, start time.Time) {
	var previous *api.NodeStatus
	// The poll at the start of a second closes the second before it.
	for second := 0; second <= m.window.To; second++ {
		due := start.Add(time.Duration(second) * time.Second)
		if !workload.SleepUntil(ctx, due) {
			return
		}
		pollContext, cancel := context.WithDeadline(ctx, due.Add(pollTimeout))
		status, err := m.client.GetNodeStatus(pollContext, node.Address)
		cancel()
		m.recordPoll(node, second-1, previous, status)
		if err == nil {
			previous = status
		}
	}
}

// recordPoll takes a nil status for a failed poll.
func (m *monitor) recordPoll(node *NodeReport, second int, previous, status *api.NodeStatus) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.unreachable[node.Address] = status == nil
	if second < 0 {
		return
	}
	if status == nil {
		node.DownSeconds++
		m.seconds[second].DownNodeCount++
		return
	}
	if node.DegradedReason == "" && status.DegradedReason != "" {
		node.DegradedReason, node.DegradedAtSecond = status.DegradedReason, second
	}
	if previous == nil {
		return
	}
	if status.CpuSeconds < previous.CpuSeconds || status.ElectionCount < previous.ElectionCount || status.DiskWrittenBytes < previous.DiskWrittenBytes {
		node.RestartCount++
		previous = &api.NodeStatus{}
	}
	transferCount := int64(status.TransferCount - previous.TransferCount)
	growth := ClusterSecond{
		ElectionCount: int64(status.ElectionCount-previous.ElectionCount) - transferCount, TransferCount: transferCount,
		DiskBytes: int64(status.DiskWrittenBytes - previous.DiskWrittenBytes), CPUSeconds: status.CpuSeconds - previous.CpuSeconds,
	}
	m.seconds[second].add(growth)
	if second >= m.window.From {
		node.CPUCores += growth.CPUSeconds / m.window.GetSeconds()
	}
	// The peak covers the whole life of the process, so it counts only if it just rose.
	rssBytes := status.RssBytes
	if status.MaxRssBytes > previous.MaxRssBytes {
		rssBytes = status.MaxRssBytes
	}
	node.MaxRSSMiB, node.PeerCount = max(node.MaxRSSMiB, float64(rssBytes)/workload.Mebibyte), status.PeerCount
}

func (m *monitor) isHealthy(address string) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return !m.unreachable[address] && !m.dead[address] && !slices.Contains(m.degraded, address)
}

func (m *monitor) setDegradedNodes(addresses []string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.degraded = addresses
}

// refreshLiveness learns which nodes the cluster considers dead, such as those
// that only their peers cannot reach. Without an answer, all count as live.
func (m *monitor) refreshLiveness(ctx context.Context) {
	if !m.livenessLimit.Allow() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	status, _ := m.client.GetClusterStatus(ctx)
	dead := map[string]bool{}
	for _, node := range listCurrentNodes(status) {
		if !node.Live {
			dead[node.Address] = true
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.dead = dead
}

// refreshDeadNodes notices the return of nodes that refreshLiveness found dead.
func (m *monitor) refreshDeadNodes(ctx context.Context) {
	m.mutex.Lock()
	deadCount := len(m.dead)
	m.mutex.Unlock()
	if deadCount > 0 {
		m.refreshLiveness(ctx)
	}
}

func listCurrentNodes(status *api.ClusterStatus) []*api.NodeStatus {
	var nodes []*api.NodeStatus
	for _, node := range status.GetNodes() {
		if node.State != api.NodeState_NODE_STATE_DECOMMISSIONED && node.State != api.NodeState_NODE_STATE_LOST {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
