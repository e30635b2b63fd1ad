package server

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/security"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// startSecuredForwardingCluster adds certificates for the group "g" to those of createCertificates.
func startSecuredForwardingCluster(t *testing.T, binary string) (_ *forwardingCluster, certDirectory string) {
	certificates := createCertificates(t)
	writeGrant, otherGrants := security.Grant{Role: security.RoleWrite, Prefix: "g"}, []security.Grant{}
	for index := range 300 {
		otherGrants = append(otherGrants, security.Grant{Role: security.RoleAdmin, Prefix: fmt.Sprint("other-", index)})
	}
	for name, grants := range map[string][]security.Grant{
		"g-writer": {writeGrant}, "g-reader": {{Role: security.RoleRead, Prefix: "g"}},
		"many-without-g": otherGrants, "many-with-g": append(otherGrants, writeGrant),
	} {
		_, err := security.IssueClient(certificates, name, grants)
		require.NoError(t, err)
	}
	certDirectory = certificates.OutputDirectory
	config := devcluster.Config{Binary: binary, ExtraArgs: []string{"--cert-dir", certDirectory}}
	return startForwardingCluster(newTLSCaller(t, certDirectory, "admin"), config), certDirectory
}

func encodeTestOrigin(identity security.Identity) string {
	return (&session{identity: &identity, origin: &origin{Address: "192.0.2.1:1"}}).encodeOrigin(false)
}

func countAuditLines(t *testing.T, node *devcluster.Node, pattern string) int {
	content, err := os.ReadFile(node.LogPath)
	require.NoError(t, err)
	return len(regexp.MustCompile("msg=audit "+pattern).FindAll(content, -1))
}

// requireRolesApply checks that entry denies what stranger, whose roles are on other groups, and a writer of "g" may not do.
func requireRolesApply(t *testing.T, stranger, writer testCaller, entry *devcluster.Node) {
	log := stranger.dialLog(entry)
	_, err := log.Append(t.Context(), newRecordAppend(nil))
	requireCode(t, api.Code_CODE_PERMISSION_DENIED, err)
	stream, err := log.AppendStream(t.Context())
	require.NoError(t, err)
	requireCode(t, api.Code_CODE_PERMISSION_DENIED, appendPipelined(t, stream, 0, 1)[0].Error)
	requireCode(t, api.Code_CODE_PERMISSION_DENIED, beginUpload(t, log, &api.UploadHeader{Group: "g"}).receiveError())
	_, err = downloadRecord(t.Context(), log, 0, func() {})
	requireCode(t, api.Code_CODE_PERMISSION_DENIED, err)
	subscriber := subscribe(t.Context(), t, log, "g")
	subscriber.receiveUntil(func() bool { return len(subscriber.lastEvents) > 0 })
	requireCode(t, api.Code_CODE_PERMISSION_DENIED, subscriber.lastEvents["g"].Error)
	stranger.send("POST", entry.Address, "/v1/groups/g/records", newChunkedBody([]byte("x"))).requireRefusal(http.StatusForbidden, "permission_denied")
	writer.send("POST", entry.Address, "/v1/groups/g/truncate?before=1&force", nil).requireRefusal(http.StatusForbidden, "permission_denied")
	request := newRecordAppend(nil)
	request.Options = &api.AppendOptions{RestoredTimeUnixMs: new(int64(1))}
	_, err = writer.dialLog(entry).Append(t.Context(), request)
	requireCode(t, api.Code_CODE_PERMISSION_DENIED, err)
}

func TestForwardingKeepsTheCaller(t *testing.T) {
	t.Parallel()
	c, certDirectory := startSecuredForwardingCluster(t, "")
	writer := newTLSCaller(t, certDirectory, "g-writer")
	writer.requireEveryCallServed(c.outsider)
	requireRolesApply(t, newTLSCaller(t, certDirectory, "writer"), writer, c.outsider)

	t.Run("roles that do not fit into a header", func(t *testing.T) {
		newTLSCaller(t, certDirectory, "many-with-g").requireEveryCallServed(c.outsider)
		requireRolesApply(t, newTLSCaller(t, certDirectory, "many-without-g"), newTLSCaller(t, certDirectory, "many-with-g"), c.outsider)
	})
	t.Run("the audit log names the caller", func(t *testing.T) {
		truncate := &api.CommandRequest_Truncate{Truncate: &api.Truncate{BeforeOffset: 1}}
		_, err := writer.dialLog(c.outsider).Execute(t.Context(), &api.CommandRequest{Group: "g", Command: truncate})
		require.NoError(t, err)
		writer.send("POST", c.outsider.Address, "/v1/groups/g/truncate?before=2", nil).requireStatus(http.StatusOK)
		// A node writes the audit line of an HTTP request after the response.
		waitUntil(t, func(check *assert.CollectT) {
			require.Equal(check, 2, countAuditLines(t, c.outsider, `operation=Execute caller=g-writer .*truncate.* result=ok\n`))
			require.Equal(check, 2, countAuditLines(t, c.leader, `operation=Execute caller=g-writer .*truncate.* result=ok forwarded_by=`))
		})
		forwardedCount := 0
		for _, node := range c.Nodes {
			_, err := api.NewClusterClient(c.dial(node.Address)).SetDefaultRetention(t.Context(), &api.Retention{})
			require.NoError(t, err)
		}
		for _, node := range c.Nodes {
			forwardedCount += countAuditLines(t, node, `operation=SetDefaultRetention caller=admin .* forwarded_by=`)
		}
		require.Equal(t, len(c.Nodes)-1, forwardedCount)
	})
	t.Run("only a node names another caller", func(t *testing.T) {
		claimed := encodeTestOrigin(security.Identity{Name: "other", Grants: []security.Grant{{Role: security.RoleAdmin}}})
		c.send("GET", c.leader.Address, "/v1/groups/g", nil, originKey, claimed).requireRefusal(http.StatusForbidden, "permission_denied")
		_, err := c.dialLog(c.leader).Append(metadata.AppendToOutgoingContext(t.Context(), originKey, claimed), newRecordAppend(nil))
		requireCode(t, api.Code_CODE_PERMISSION_DENIED, err)
		c.send("GET", c.outsider.Address, "/v1/groups/g", nil, originKey, "Basic eDp5").requireStatus(http.StatusOK)
	})
	t.Run("the receiver applies the caller's roles and revocation", func(t *testing.T) {
		// This caller stands for an entry node that has not learned of the revocation.
		credentials, err := security.LoadNodeCredentials(certDirectory, nil)
		require.NoError(t, err)
		log := testCaller{t: t, tls: credentials.NewDialConfig(protocolGRPC)}.dialLog(c.leader)
		certificate, err := security.DescribeCertificate(filepath.Join(certDirectory, "client.g-reader.crt"))
		require.NoError(t, err)
		ctx := metadata.AppendToOutgoingContext(t.Context(), originKey, encodeTestOrigin(security.Identity{
			Name: "g-reader", Serial: certificate.Serial, Issuer: certificate.Issuer, Grants: []security.Grant{{Role: security.RoleRead}},
		}))
		_, err = log.Append(ctx, newRecordAppend(nil))
		requireCode(t, api.Code_CODE_PERMISSION_DENIED, err)
		subscriber := subscribe(ctx, t, log, "g")
		subscriber.receiveUntil(func() bool { return len(subscriber.lastEvents) > 0 })

		_, err = api.NewClusterClient(c.dial(c.outsider.Address)).RevokeCertificate(t.Context(), certificate)
		require.NoError(t, err)
		for err == nil {
			_, err = subscriber.stream.Recv()
		}
		require.ErrorContains(t, err, "is revoked")
		_, err = log.GetGroup(ctx, &api.GetGroupRequest{Group: "g"})
		require.ErrorContains(t, err, "is revoked")
	})
}

func TestForwardingBetweenReleasesWidensNoRole(t *testing.T) {
	t.Parallel()
	c, certDirectory := startSecuredForwardingCluster(t, devtest.BuildRelease(t, devtest.FourthRelease))
	writer := newTLSCaller(t, certDirectory, "g-writer")
	upgradeNode := func(node *devcluster.Node) {
		require.NoError(t, node.Stop())
		node.Command[0] = devtest.GetBinary(t)
		require.NoError(t, node.Restart(t.Context()))
	}
	upgradeNode(c.outsider)
	writer.requireEveryCallServed(c.outsider)
	requireRolesApply(t, newTLSCaller(t, certDirectory, "writer"), writer, c.outsider)
	require.Equal(t, 1, countAuditLines(t, c.outsider, `operation=Execute caller=g-writer .*delete_cursor.* result=ok`))

	// A node of the previous release must not pass on a caller that the client names.
	c.findRoles()
	for _, node := range c.Nodes {
		if node != c.leader && node != c.outsider {
			upgradeNode(node)
		}
	}
	oldNode := c.leader
	require.NoError(t, oldNode.Stop())
	require.NoError(t, oldNode.Restart(t.Context()))
	c.appendRecord(oldNode.Address, "g", nil)
	withoutRoles := encodeTestOrigin(security.Identity{Name: "other"})
	writer.send("POST", oldNode.Address, "/v1/groups/g/records", newChunkedBody([]byte("x")), originKey, withoutRoles).requireStatus(http.StatusForbidden)
	writer.send("POST", oldNode.Address, "/v1/groups/g/records", newChunkedBody([]byte("x"))).requireStatus(http.StatusOK)
	newTLSCaller(t, certDirectory, "g-reader").send("POST", oldNode.Address, "/v1/groups/g/records", bytes.NewReader(nil)).requireStatus(http.StatusForbidden)
}
