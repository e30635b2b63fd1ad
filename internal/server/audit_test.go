package server

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/security"
)

func TestAuditLinesIgnoreTheLogLevel(t *testing.T) {
	var output strings.Builder
	log := logGuard{slog.NewTextHandler(&output, &slog.HandlerOptions{Level: slog.LevelError}), &logBacklog{}}
	connection, _ := net.Pipe()
	record := buildAuditRecord(&session{Conn: connection, identity: &security.Identity{Name: "admin"}}, api.Cluster_DeleteGroup_FullMethodName, &api.DeleteGroupRequest{Group: "g"}, "ok")
	require.NoError(t, log.writeRecord(record, time.Minute))
	require.Contains(t, output.String(), "msg=audit operation=DeleteGroup caller=admin")
}

func TestAuditLogNamesRevokedCallersAndUnfinishedRequests(t *testing.T) {
	t.Parallel()
	c, certDirectory := startSecuredForwardingCluster(t, "")
	certificate, err := security.DescribeCertificate(filepath.Join(certDirectory, "client.g-writer.crt"))
	require.NoError(t, err)
	cluster := api.NewClusterClient(c.dial(c.leader.Address))
	_, err = cluster.RevokeCertificate(t.Context(), certificate)
	require.NoError(t, err)
	revoked := newTLSCaller(t, certDirectory, "g-writer")
	revoked.send("POST", c.leader.Address, "/v1/groups/g/seal", nil).requireRefusal(http.StatusForbidden, "permission_denied")
	_, err = revoked.dialLog(c.leader).Execute(t.Context(), &api.CommandRequest{Group: "g", Command: &api.CommandRequest_Seal{Seal: &api.Seal{}}})
	requireCode(t, api.Code_CODE_PERMISSION_DENIED, err)
	require.Equal(t, 2, countAuditLines(t, c.leader, `operation=Execute caller=g-writer .*seal.* result="permission_denied`))
	_, err = api.NewClusterClient(revoked.dial(c.leader.Address)).GetNodeStatus(t.Context(), &api.GetNodeStatusRequest{})
	requireCode(t, api.Code_CODE_PERMISSION_DENIED, err)
	require.Equal(t, 1, countAuditLines(t, c.leader, `operation=GetNodeStatus caller=g-writer .* result="permission_denied`))

	c.send("POST", c.outsider.Address, "/v1/groups/g/truncate?before=0", nil).requireStatus(http.StatusOK)
	require.Equal(t, 1, countAuditLines(t, c.outsider, `operation=Execute caller=admin .*truncate.* result=started`))
	for _, node := range c.Nodes {
		if node != c.leader {
			require.NoError(t, node.Pause())
			defer func() { assert.NoError(t, node.Resume()) }()
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() { _, _ = cluster.DeleteGroup(ctx, &api.DeleteGroupRequest{Group: "g"}) }()
	waitUntil(t, func(check *assert.CollectT) {
		require.Equal(check, 1, countAuditLines(t, c.leader, `operation=DeleteGroup caller=admin .* result=started`))
	})
}
