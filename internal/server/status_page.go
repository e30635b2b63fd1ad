package server

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"net/http"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/placement/overview"
	"github.com/milvale/sidelog/internal/security"
)

const pageRefreshSeconds = "10"

//go:embed status_page.html
var statusPageSource string

var statusTemplate = template.Must(template.New("status").Funcs(template.FuncMap{
	"formatBytes": overview.FormatBytes, "formatCount": overview.FormatCount, "formatRate": overview.FormatRate, "formatByteRate": overview.FormatByteRate,
	"formatTime": overview.FormatTime, "formatFailures": overview.FormatFailures, "formatConsumers": overview.FormatConsumers, "formatKeyBytes": overview.FormatKeyBytes,
	"listProblemTables": overview.ListProblemTables, "listLoadTables": overview.ListLoadTables, "listGroupTables": overview.ListGroupTables,
	"formatOmittedNodes": overview.FormatOmittedNodes, "formatOmittedGroups": overview.FormatOmittedGroups, "formatBound": formatBound,
	"countUploads": overview.CountUploads, "isDown": overview.IsDown,
	"formatAge": func(unixMs int64) string { return humanize.Time(time.UnixMilli(unixMs)) },
	"formatState": func(state api.NodeState) string {
		return strings.ToLower(strings.TrimPrefix(state.String(), "NODE_STATE_"))
	},
	"isGroupName": func(name string) bool { return api.ValidateName("group", name) == nil },
	"split":       strings.Split,
	"isOdd":       func(index int) bool { return index%2 == 1 },
	"add":         func(a, b uint64) uint64 { return a + b },
}).Parse(statusPageSource))

// formatBound marks a formatted figure that is only a lower bound.
func formatBound(isIncomplete bool, figure string) string {
	switch {
	case !isIncomplete:
		return figure
	case figure == "0" || strings.HasPrefix(figure, "0 "):
		return overview.Unknown
	default:
		return "≥ " + figure
	}
}

// statusPage shows one of Cluster, Group and Error.
type statusPage struct {
	Scheme, Address, GroupName string
	Cluster                    *api.ClusterStatus
	Group                      *api.GroupOverview
	Error                      string
	// These counts exclude decommissioned and lost nodes.
	NodeCount, LiveNodeCount, UnknownNodeCount uint64
	StoredBytes, FailedWriteCount              uint64
}

// redactClusterStatus removes the names of the groups that identity may not read.
func redactClusterStatus(status *api.ClusterStatus, identity *security.Identity) {
	overview.Redact(status, func(group string) bool { return identity.Authorize(security.RoleRead, group) == nil })
}

// newStatusPageHandler makes every response reload itself, so that a tab outlasts a recovery or a refusal.
func (s *server) newStatusPageHandler() http.HandlerFunc {
	handler := s.guardRequests(s.handleStatusPage)
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Refresh", pageRefreshSeconds)
		w.Header().Set("Cache-Control", "no-store")
		handler(w, r)
	}
}

func (s *server) handleStatusPage(w http.ResponseWriter, r *http.Request) error {
	page := &statusPage{Scheme: s.getScheme(), Address: s.config.Advertise, GroupName: strings.TrimSpace(r.URL.Query().Get("group"))}
	if err := getSession(r.Context()).identity.Authorize(security.RoleRead, page.GroupName); err != nil {
		return err
	}
	if err := reserveReport(r, pageBytes, memory.PrioritySmall); err != nil {
		return err
	}
	statusCode := http.StatusOK
	if err := s.loadStatusPage(r, page); err != nil {
		failure := api.AsError(err)
		page.Error, statusCode = failure.Message, getHTTPStatus(failure)
	}
	var body bytes.Buffer
	if err := statusTemplate.Execute(&body, page); err != nil {
		return fmt.Errorf("render status page: %w", err)
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; img-src data:; form-action 'self'; frame-ancestors 'none'")
	w.WriteHeader(statusCode)
	// A write fails only if the client is gone.
	_, _ = body.WriteTo(w)
	return nil
}

func (s *server) loadStatusPage(r *http.Request, page *statusPage) error {
	current, err := s.getInstance()
	if err != nil {
		return err
	}
	if page.GroupName != "" {
		page.Group, err = current.placement.GetGroupOverview(r.Context(), &api.GetGroupOverviewRequest{Group: page.GroupName})
		return err
	}
	status, err := current.placement.GetOverview(r.Context(), &api.GetOverviewRequest{})
	if err == nil {
		page.setCluster(status)
	}
	return err
}

func (p *statusPage) setCluster(status *api.ClusterStatus) {
	p.Cluster = status
	for _, node := range status.Nodes {
		if overview.IsMember(node) {
			p.NodeCount++
			p.LiveNodeCount += toSample(node.Live)
			p.UnknownNodeCount += toSample(node.LivenessUnknown)
		}
		p.StoredBytes += node.InlineBytes + node.SideBytes
	}
	for _, failure := range status.Overview.Traffic.FailedWrites {
		p.FailedWriteCount += failure.Count
	}
	status.Nodes = overview.ListUnhealthyFirst(status.Nodes)
}
