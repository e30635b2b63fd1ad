package server

import (
	"bytes"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/security"
)

func TestClusterStatusNamesOnlyReadableGroups(t *testing.T) {
	status := &api.ClusterStatus{
		UnhealthyGroups: []*api.GroupHealth{{Group: "secret"}, {Group: "team.a"}},
		Verification:    &api.VerificationStatus{ErrorCount: 1, Errors: []string{`group "secret" is damaged`}},
	}
	redactClusterStatus(status, &security.Identity{Grants: []security.Grant{{Role: security.RoleRead, Prefix: "team."}}})
	require.NotContains(t, status.String(), "secret")
	require.Len(t, status.UnhealthyGroups, 1)
	require.EqualValues(t, 1, status.Verification.ErrorCount)
}

func TestVerificationPrefixIsHiddenFromOtherPrefixes(t *testing.T) {
	t.Parallel()
	directory := createCertificates(t).OutputDirectory
	c := startCluster(t, Config{CertDirectory: directory})
	address := c.addresses[0]
	c.createGroup(address, "secret")
	_, err := api.NewClusterClient(c.dial(address)).Verify(t.Context(), &api.VerifyRequest{Prefix: "secret"})
	require.NoError(t, err)
	for _, address := range c.addresses {
		for name, expected := range map[string]string{"admin": "secret", "reader": ""} {
			status, err := api.NewClusterClient(newTLSCaller(t, directory, name).dial(address)).GetClusterStatus(t.Context(), &api.GetClusterStatusRequest{})
			require.NoError(t, err)
			require.Equal(t, expected, status.Verification.LastPrefix)
		}
	}
}

func TestOverviewRespectsRoles(t *testing.T) {
	t.Parallel()
	directory := createCertificates(t).OutputDirectory
	c := startCluster(t, Config{CertDirectory: directory})
	for _, name := range []string{"secret", "team.a"} {
		leader, _ := c.createGroup(c.addresses[0], name)
		c.appendRecord(leader, name, []byte("x"))
	}
	c.send("POST", c.addresses[0], "/v1/groups/secret/records", strings.NewReader("x"), jobIDHeader, "secret-job").requireStatus(http.StatusOK)
	reader := newTLSCaller(t, directory, "reader")
	for _, address := range c.addresses {
		waitUntil(t, func(check *assert.CollectT) {
			require.Contains(check, string(c.send("GET", address, "/metrics", nil).body), "secret-job")
		})
		require.NotContains(t, string(reader.send("GET", address, "/metrics", nil).requireStatus(http.StatusOK).body), "secret")
		reader.send("GET", address, "/?group=team.cret", nil).requireStatus(http.StatusNotFound)
		cluster := api.NewClusterClient(reader.dial(address))
		status, err := cluster.GetOverview(t.Context(), &api.GetOverviewRequest{MaxAgeMs: 60_000})
		require.NoError(t, err)
		require.Contains(t, status.String(), "team.a")
		require.NotContains(t, status.String(), "secret")
		status, err = api.NewClusterClient(c.dial(address)).GetOverview(t.Context(), &api.GetOverviewRequest{MaxAgeMs: 60_000})
		require.NoError(t, err)
		require.Contains(t, status.String(), "secret", "the redaction must not change the cached overview")

		_, err = cluster.ListJobs(t.Context(), &api.ListJobsRequest{})
		requireCode(t, api.Code_CODE_PERMISSION_DENIED, err)
		_, err = cluster.GetGroupOverview(t.Context(), &api.GetGroupOverviewRequest{Group: "secret"})
		requireCode(t, api.Code_CODE_PERMISSION_DENIED, err)
		reader.send("GET", address, "/?group=secret", nil).requireRefusal(http.StatusForbidden, "permission_denied")
		require.NotContains(t, string(reader.send("GET", address, "/?group=team.a", nil).requireStatus(http.StatusOK).body), "secret")
	}
}

func TestRefusedWriteIsAFailureAndNoLatencySample(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{})
	leader, _ := c.createGroup(c.addresses[0], "g")
	for _, sizeBytes := range []int{1, api.SideloadThresholdBytes} {
		c.send("POST", leader, "/v1/groups/g/records?expected_offset=5", bytes.NewReader(generateBytes(1, sizeBytes))).requireStatus(http.StatusConflict)
	}
	stream, err := api.NewLogClient(c.dial(leader)).AppendStream(t.Context())
	require.NoError(t, err)
	request := newAppendRequest("g", 0)
	request.Options = &api.AppendOptions{ExpectedOffset: new(uint64(5))}
	require.NoError(t, stream.Send(&api.AppendRequests{Requests: []*api.AppendRequest{request}}))
	_, err = stream.Recv()
	require.NoError(t, err)
	exposition := string(c.send("GET", leader, "/metrics", nil).body)
	for _, sample := range []string{
		`failed_writes_total{code="offset_mismatch"} 3`, "imported_bytes_total 0",
		`request_duration_seconds_count{operation="append"} 0`, `request_duration_seconds_count{operation="upload"} 0`,
	} {
		require.Contains(t, exposition, "\nsidelog_"+sample+"\n")
	}
}
