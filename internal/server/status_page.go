package server

import (
	"bytes"
	"context"
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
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

const (
	pageRefreshSeconds = "10"
	maxMatchCount      = 50
	// maxSearchPageCount bounds the listing for a part of a name, which no index covers.
	maxSearchPageCount = 10
	// searchBytes covers the routes of one page.
	searchBytes = 2 << 20
)

//go:embed status_page.html
var statusPageSource string

//go:embed status_page.js
var statusPageScript string

var statusPagePolicy = func() string {
	sum := sha256.Sum256([]byte(statusPageScript))
	return "default-src 'none'; script-src 'sha256-" + base64.StdEncoding.EncodeToString(sum[:]) +
		"'; connect-src 'self'; style-src 'unsafe-inline'; img-src data:; form-action 'self'; frame-ancestors 'none'"
}()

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
	"getScript":   func() template.JS { return template.JS(statusPageScript) },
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

// statusPage shows one of Cluster, Group, Matches and Error.
type statusPage struct {
	Scheme, Address, GroupName string
	Cluster                    *api.ClusterStatus
	Group                      *api.GroupOverview
	Matches                    []string
	HasMoreMatches             bool
	Error                      string
	// These counts exclude decommissioned and lost nodes.
	NodeCount, LiveNodeCount, UnknownNodeCount uint64
	StoredBytes, FailedWriteCount              uint64
}

// redactClusterStatus removes the names of the groups that identity may not read.
func redactClusterStatus(status *api.ClusterStatus, identity *security.Identity) {
	overview.Redact(status, func(group string) bool { return identity.Authorize(security.RoleRead, group) == nil })
}

// newStatusPageHandler makes a refusal reload itself, so that a tab outlasts it. The page has a script for that.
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
	sizeBytes := int64(pageBytes)
	if page.GroupName != "" {
		sizeBytes += searchBytes
	}
	if err := reserveReport(r, sizeBytes, memory.PrioritySmall); err != nil {
		return err
	}
	statusCode := http.StatusOK
	if err := s.loadStatusPage(r, page); err != nil {
		failure := api.AsError(err)
		page.Error, statusCode = failure.Message, getHTTPStatus(failure)
	}
	return page.write(w, statusCode)
}

func (p *statusPage) write(w http.ResponseWriter, statusCode int) error {
	var body bytes.Buffer
	if err := statusTemplate.Execute(&body, p); err != nil {
		return fmt.Errorf("render status page: %w", err)
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Security-Policy", statusPagePolicy)
	w.Header().Del("Refresh")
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
		if code := api.GetCode(err); code == api.Code_CODE_GROUP_NOT_FOUND || code == api.Code_CODE_INVALID_ARGUMENT {
			return page.searchGroups(r, current)
		}
		return err
	}
	status, err := current.placement.GetOverview(r.Context(), &api.GetOverviewRequest{})
	if err == nil {
		page.setCluster(status)
	}
	return err
}

// searchGroups lists the names that start with GroupName or else, if the caller may read all groups, those that contain it in any case.
func (p *statusPage) searchGroups(r *http.Request, current *instance) error {
	err := p.addMatches(r.Context(), current, p.GroupName)
	if err == nil && len(p.Matches) == 0 && getSession(r.Context()).identity.Authorize(security.RoleRead, "") == nil {
		err = p.addMatches(r.Context(), current, "")
	}
	switch {
	case err != nil || len(p.Matches) > 0:
		return err
	case p.HasMoreMatches:
		return api.Refusedf(api.Code_CODE_GROUP_NOT_FOUND, "no group's name starts with %.140q, and the cluster has too many groups to search for a part", p.GroupName)
	default:
		return api.Refusedf(api.Code_CODE_GROUP_NOT_FOUND, "no group matches %.140q", p.GroupName)
	}
}

func (p *statusPage) addMatches(ctx context.Context, current *instance, prefix string) error {
	request, part := &api.ListGroupsRequest{Prefix: prefix}, strings.ToLower(p.GroupName)
	p.HasMoreMatches = true
	for pageCount := 0; p.HasMoreMatches && pageCount < maxSearchPageCount; pageCount++ {
		list, err := current.placement.ListGroups(ctx, request)
		if err != nil {
			return err
		}
		for _, route := range list.Routes {
			if len(p.Matches) == maxMatchCount {
				return nil
			} else if strings.Contains(strings.ToLower(route.Group), part) {
				p.Matches = append(p.Matches, route.Group)
			}
		}
		request.After, p.HasMoreMatches = list.NextPage, list.NextPage != ""
	}
	return nil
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
