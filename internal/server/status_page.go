package server

import (
	"bytes"
	"cmp"
	"context"
	_ "embed"
	"fmt"
	"html/template"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/security"
)

// statusGroupCount is the length of each group table, so the page's size does not grow with the group count.
const statusGroupCount = 10

//go:embed status_page.html
var statusPageSource string

var statusTemplate = template.Must(template.New("status").Funcs(template.FuncMap{
	"formatBytes":   humanize.IBytes,
	"formatCount":   func(count uint64) string { return humanize.Comma(int64(count)) },
	"formatAge":     func(unixMs int64) string { return humanize.Time(time.UnixMilli(unixMs)) },
	"formatLatency": formatLatency,
	"formatState": func(state api.NodeState) string {
		return strings.ToLower(strings.TrimPrefix(state.String(), "NODE_STATE_"))
	},
	"add": func(a, b uint64) uint64 { return a + b },
}).Parse(statusPageSource))

type statusPage struct {
	Scheme string
	Local  *api.NodeStatus
	// Cluster is nil, and Nodes holds only Local, if the meta group did not answer.
	Cluster *api.ClusterStatus
	Nodes   []*api.NodeStatus
	// These counts exclude decommissioned nodes.
	NodeCount, LiveNodeCount, UnknownNodeCount uint64
	UploadCount, StoredBytes                   uint64
	Latencies                                  []latencySummary
	LargestGroups, LaggingGroups               []*pb.ReplicaSummary
	Errors                                     []string
}

func handleStatusPage(c *call) error {
	if err := c.caller.identity.Authorize(security.RoleRead, ""); err != nil {
		return err
	}
	if err := reserveReport(c.request, pageBytes+listedReplicaBytes*int64(c.node.CountReplicas()), memory.PriorityBulk); err != nil {
		return err
	}
	page := &statusPage{Scheme: c.server.getScheme(), Local: c.node.GetStatus()}
	ctx, cancel := context.WithTimeout(c.request.Context(), collectTimeout)
	defer cancel()
	page.setCluster(c.placement.GetClusterStatus(ctx, &api.GetClusterStatusRequest{}))
	page.setGroups(c.listReplicas(c.request.Context()))
	for _, operation := range c.server.metrics.listLatencies() {
		page.Latencies = append(page.Latencies, operation.summarize())
	}

	var body bytes.Buffer
	if err := statusTemplate.Execute(&body, page); err != nil {
		return fmt.Errorf("render status page: %w", err)
	}
	header := c.writer.Header()
	header.Set("Content-Type", "text/html; charset=utf-8")
	header.Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; img-src data:; frame-ancestors 'none'")
	header.Set("Cache-Control", "no-store")
	// A write fails only if the client is gone.
	_, _ = body.WriteTo(c.writer)
	return nil
}

func (p *statusPage) setCluster(cluster *api.ClusterStatus, err error) {
	p.Cluster, p.Nodes = cluster, cluster.GetNodes()
	if err != nil {
		p.Cluster, p.Nodes = nil, []*api.NodeStatus{p.Local}
		p.Local.Live = true
		p.Errors = append(p.Errors, "Cluster status is unavailable, so only this node is shown: "+err.Error())
	}
	for _, status := range p.Nodes {
		if status.State != api.NodeState_NODE_STATE_DECOMMISSIONED {
			p.NodeCount++
			p.LiveNodeCount += toSample(status.Live)
			p.UnknownNodeCount += toSample(status.LivenessUnknown)
		}
		p.UploadCount += status.UploadsInFlight
		p.StoredBytes += status.InlineBytes + status.SideBytes
	}
}

func (p *statusPage) setGroups(replicas []*pb.ReplicaSummary, err error) {
	if err != nil {
		p.Errors = append(p.Errors, "This node's replicas could not be listed: "+err.Error())
	}
	replicas = slices.DeleteFunc(replicas, func(replica *pb.ReplicaSummary) bool {
		return replica.Deleted || api.ValidateName("group", replica.Group.GetName()) != nil
	})
	p.LargestGroups = selectTopGroups(replicas, func(replica *pb.ReplicaSummary) uint64 { return replica.InlineBytes + replica.SideBytes })
	p.LaggingGroups = selectTopGroups(replicas, func(replica *pb.ReplicaSummary) uint64 {
		if len(replica.LaggingStoreIds) == 0 {
			return 0
		}
		return 1 + replica.MaxLagEntries
	})
}

// selectTopGroups returns the statusGroupCount replicas with the highest nonzero score.
func selectTopGroups(replicas []*pb.ReplicaSummary, getScore func(*pb.ReplicaSummary) uint64) []*pb.ReplicaSummary {
	selected := slices.DeleteFunc(slices.Clone(replicas), func(replica *pb.ReplicaSummary) bool { return getScore(replica) == 0 })
	slices.SortFunc(selected, func(a, b *pb.ReplicaSummary) int {
		return cmp.Or(cmp.Compare(getScore(b), getScore(a)), cmp.Compare(a.Group.GetName(), b.Group.GetName()))
	})
	return selected[:min(len(selected), statusGroupCount)]
}

func formatLatency(seconds float64) string {
	switch {
	case math.IsInf(seconds, 1):
		return fmt.Sprintf("> %g s", latencyBuckets[len(latencyBuckets)-1])
	case seconds >= 1:
		return fmt.Sprintf("≤ %g s", seconds)
	default:
		return fmt.Sprintf("≤ %.3g ms", seconds*1000)
	}
}
