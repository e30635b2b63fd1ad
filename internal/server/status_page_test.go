package server

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/overview"
	"github.com/milvale/sidelog/internal/testing/devtest"
)

// newBrowser returns a function that loads a URL of the loopback interface in Chromium, and returns the document.
func newBrowser(t *testing.T, flags ...string) func(url string) string {
	chromium, err := exec.LookPath("chromium")
	if err != nil {
		devtest.SkipUnlessCI(t, "chromium is not on PATH")
	}
	return func(url string) string {
		ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
		defer cancel()
		output, err := exec.CommandContext(ctx, chromium, append(flags, "--headless", "--no-sandbox", "--disable-gpu",
			"--disable-background-networking", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--user-data-dir="+t.TempDir(), "--dump-dom", url)...).Output()
		require.NoError(t, err)
		return string(output)
	}
}

// A navigation would erase the text in the search field.
func TestStatusPageUpdatesWithoutNavigating(t *testing.T) {
	load := newBrowser(t, "--virtual-time-budget=35000")
	t.Parallel()
	var requestCount, navigationCount atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Sec-Fetch-Mode") == "navigate" {
			navigationCount.Add(1)
		}
		w.Header().Set("Refresh", pageRefreshSeconds)
		if count := requestCount.Add(1); count <= 2 {
			_ = (&statusPage{Error: fmt.Sprint("response ", count)}).write(w, http.StatusOK)
		} else {
			http.Error(w, "overloaded", http.StatusTooManyRequests)
		}
	}))
	defer node.Close()
	document := load(node.URL)
	require.Contains(t, document, "response 2")
	require.Contains(t, document, `<p id="outdated" class="bad" role="alert">`)
	require.EqualValues(t, 1, navigationCount.Load())
}

func TestStatusPageFindsAGroupByAPartOfItsName(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{})
	address := c.addresses[0]
	c.createGroups(address, maxMatchCount+10)
	search := func(text string, expectedStatus int) string {
		return string(c.send("GET", address, "/?group="+text, nil).requireStatus(expectedStatus).body)
	}
	require.Contains(t, search("group-1", http.StatusOK), "Replicas")
	require.Contains(t, search("gro", http.StatusOK), "there may be more")
	matches := search("UP-4", http.StatusOK)
	require.Equal(t, 11, strings.Count(matches, `<a href="/?group=group-4`))
	require.NotContains(t, matches, "there may be more")
	require.Contains(t, search("-59", http.StatusOK), ">group-59<")
	require.Contains(t, search("%3Cb%3E", http.StatusNotFound), "no group matches &#34;&lt;b&gt;")
}

func TestStatusPageInChromium(t *testing.T) {
	load := newBrowser(t)
	t.Parallel()
	c := startCluster(t, Config{Zone: `<b id=injected>zone</b>`})
	address := c.addresses[0]
	groups := c.createGroups(address, 30)
	c.appendRecord(address, groups[7], generateBytes(1, 3<<20))
	c.send("GET", address, "/v1/groups/"+groups[7]+"/records/0?consistency=follower&min_offset=1", nil).requireStatus(http.StatusOK)
	_, err := api.NewClusterClient(c.dial(address)).Verify(t.Context(), &api.VerifyRequest{})
	require.NoError(t, err)

	document := load(c.getURL(address, "/"))
	for _, expected := range append([]string{
		`<span id="group-count">30</span>`, `>group-7</a></td><td data-label="Log size">3.0 MiB`, ">passed<", "&lt;b id=injected&gt;zone",
	}, c.addresses...) {
		require.Contains(t, document, expected)
	}
	require.NotContains(t, document, `id="injected"`)
}

func TestStatusPageKeepsUsersTextAsText(t *testing.T) {
	const markup = `"><b id=injected>`
	status := &api.ClusterStatus{
		Nodes:                 []*api.NodeStatus{{Address: markup, Zone: markup, NotLiveReason: markup}},
		UnavailableGroupCount: 1,
		UnhealthyGroups:       []*api.GroupHealth{{Group: markup, Reason: markup, Unavailable: true}},
		Verification:          &api.VerificationStatus{ErrorCount: 1, LastPrefix: markup, Errors: []string{markup}},
		Overview: overview.Merge([]*api.Overview{{
			LargestGroups: []*api.GroupLoad{{Group: markup}}, DamagedReplicas: []*api.ReplicaOverview{{Group: markup, Problem: markup}},
			Consumers: &api.ConsumerLag{Cursors: []*api.CursorLag{{Group: markup, Cursor: markup}}},
		}}),
	}
	overview.SetJobs(status.Overview, []*api.Job{{JobId: markup}})
	overview.Judge(status)
	for _, page := range []*statusPage{{Cluster: status}, {GroupName: markup, Matches: []string{markup}}, {GroupName: markup, Error: markup}, {GroupName: markup, Group: &api.GroupOverview{Health: markup, NextStep: "`" + markup}}} {
		var body bytes.Buffer
		require.NoError(t, statusTemplate.Execute(&body, page))
		require.Contains(t, body.String(), "&lt;b id=injected&gt;")
		require.NotContains(t, body.String(), "<b id=injected")
	}
}
