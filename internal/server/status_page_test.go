package server

import (
	"bytes"
	"context"
	"net/http"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/overview"
	"github.com/milvale/sidelog/internal/testing/devtest"
)

func TestStatusPageInChromium(t *testing.T) {
	chromium, err := exec.LookPath("chromium")
	if err != nil {
		devtest.SkipUnlessCI(t, "chromium is not on PATH")
	}
	t.Parallel()
	c := startCluster(t, Config{Zone: `<b id=injected>zone</b>`})
	address := c.addresses[0]
	groups := c.createGroups(address, 30)
	c.appendRecord(address, groups[7], generateBytes(1, 3<<20))
	c.send("GET", address, "/v1/groups/"+groups[7]+"/records/0?consistency=follower&min_offset=1", nil).requireStatus(http.StatusOK)
	_, err = api.NewClusterClient(c.dial(address)).Verify(t.Context(), &api.VerifyRequest{})
	require.NoError(t, err)

	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	defer cancel()
	browser := exec.CommandContext(ctx, chromium, "--headless", "--no-sandbox", "--disable-gpu",
		"--disable-background-networking", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
		"--user-data-dir="+t.TempDir(), "--dump-dom", c.getURL(address, "/"))
	output, err := browser.Output()
	require.NoError(t, err)

	document := string(output)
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
	overview.Judge(status)
	for _, page := range []*statusPage{{Cluster: status}, {GroupName: markup, Error: markup}, {GroupName: markup, Group: &api.GroupOverview{Health: markup, NextStep: "`" + markup}}} {
		var body bytes.Buffer
		require.NoError(t, statusTemplate.Execute(&body, page))
		require.Contains(t, body.String(), "&lt;b id=injected&gt;")
		require.NotContains(t, body.String(), "<b id=injected")
	}
}
