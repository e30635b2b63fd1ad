package fuzz

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// httpRoutes holds each route's method and path, then its query parameters and, capitalized, its headers.
var httpRoutes = []string{
	"POST /v1/groups/{name}/records expected_offset snapshot_covers_before epoch Idempotency-Key Sidelog-Digest Sidelog-Metadata",
	"POST /v1/groups/{name}/records Sidelog-Job-Id Sidelog-Import-Name Sidelog-Import-Copy Sidelog-Import-Source Sidelog-Import-Alias Sidelog-Import-Shares-Name",
	"GET /v1/groups/{name}/records/{value} consistency min_offset Range",
	"GET /v1/groups prefix after cluster_id",
	"PUT /v1/groups/{name} replicas",
	"GET /v1/groups/{name} consistency group_id hops",
	"DELETE /v1/groups/{name} force group_id",
	"POST /v1/groups/{name}/truncate before force",
	"PUT /v1/groups/{name}/cursors/{value} offset at_snapshot rewind",
	"DELETE /v1/groups/{name}/cursors/{value}",
	"POST /v1/groups/{name}/fence epoch token Sidelog-Epoch",
	"POST /v1/groups/{name}/seal epoch",
	"PUT /v1/groups/{name}/retention use_cluster_default truncate_consumed max_bytes drop_oldest max_age_ms",
	"GET / prefix after",
	"GET /metrics",
	"GET /readyz Sidelog-Cluster-Id",
}

func (g *generator) drawText() string {
	if g.drawOneIn(4) {
		return fmt.Sprintf("%.300s", g.drawString())
	}
	return fmt.Sprint(g.drawNumber())
}

func (g *generator) drawHTTPRequest(ctx context.Context) (*http.Request, error) {
	route, name := strings.Fields(drawElement(g, httpRoutes...)), g.route.Group
	if g.drawOneIn(16) {
		name = g.drawText()
	}
	path := strings.NewReplacer("{name}", url.PathEscape(name), "{value}", url.PathEscape(g.drawText())).Replace(route[1])
	var body []byte
	if strings.HasSuffix(path, "/records") || g.drawOneIn(16) {
		body = g.drawBytes()
	}
	request, err := http.NewRequestWithContext(ctx, route[0], "http://"+g.target+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	query := url.Values{}
	for _, key := range route[2:] {
		switch {
		case !g.drawOneIn(3):
		case key == strings.ToLower(key):
			query.Set(key, g.drawText())
		default:
			// A header may hold invalid UTF-8, but no control character.
			request.Header.Set(key, strings.ReplaceAll(url.PathEscape(g.drawText()), "%FF", "\xff"))
		}
	}
	request.URL.RawQuery = query.Encode()
	return request, nil
}

func runHTTPRequests(t *testing.T, c *cluster, input []byte) bool {
	g, transport := c.prepareInput(t, input), &http.Transport{}
	defer transport.CloseIdleConnections()
	for range g.drawTargets {
		request, err := g.drawHTTPRequest(t.Context())
		require.NoError(t, err)
		requireHTTPAnswer(t, transport, request)
	}
	c.requireNoHaltedReplica(t)
	return true
}

// requireHTTPAnswer also detects a handler's panic, after which net/http closes the connection.
func requireHTTPAnswer(t *testing.T, transport *http.Transport, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), callTimeout)
	defer cancel()
	response, err := transport.RoundTrip(request.WithContext(ctx))
	if err != nil {
		require.ErrorIs(t, err, context.DeadlineExceeded, "%s %s", request.Method, request.URL)
		return
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body) // The timeout may cut it.
	require.NotEqual(t, http.StatusInternalServerError, response.StatusCode, "%s %s: %s", request.Method, request.URL, body)
}

func FuzzHTTP(f *testing.F) { fuzzCluster(f, 2, runHTTPRequests) }
