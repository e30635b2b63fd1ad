package server

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

func TestStatusPageInChromium(t *testing.T) {
	chromium, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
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
		`<dd id="group-count">30</dd>`, ">group-7</a></td><td>3.0 MiB", ">passed<", "&lt;b id=injected&gt;zone",
	}, c.addresses...) {
		require.Contains(t, document, expected)
	}
	require.NotContains(t, document, `id="injected"`)
}

func TestStatusPageListsOnlyTheTopGroups(t *testing.T) {
	var replicas []*pb.ReplicaSummary
	for index := range uint64(20000) {
		replicas = append(replicas, &pb.ReplicaSummary{
			Group: &pb.Descriptor{Name: fmt.Sprintf("g%d", index)}, SideBytes: index, MaxLagEntries: 20000 - index, LaggingStoreIds: []uint64{1},
		})
	}
	page := &statusPage{Local: &api.NodeStatus{}}
	page.setCluster(nil, api.Refusedf(api.Code_CODE_UNAVAILABLE, "<no meta leader>"))
	page.setGroups(replicas, nil)
	require.Equal(t, "g19999", page.LargestGroups[0].Group.Name)
	require.Equal(t, "g0", page.LaggingGroups[0].Group.Name)

	var body bytes.Buffer
	require.NoError(t, statusTemplate.Execute(&body, page))
	require.Equal(t, 2*statusGroupCount, strings.Count(body.String(), `href="/v1/groups/g`))
	require.Contains(t, body.String(), "&lt;no meta leader&gt;")
}
