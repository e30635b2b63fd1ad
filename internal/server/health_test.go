package server

import (
	"testing"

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
