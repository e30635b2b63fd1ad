package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/security"
)

type revokingNode struct {
	undiscardableNode
	list security.RevocationList
}

func (n *revokingNode) ListRevokedCertificates() security.RevocationList { return n.list }

func (n *revokingNode) AddRevokedCertificates(certificates []*api.RevokedCertificate) error {
	n.list = n.list.Merge(certificates)
	return nil
}

func TestRevocationListsOfEqualLengthConverge(t *testing.T) {
	l, n := newLeaderWithoutReports(t), &revokingNode{}
	r := &reporter{Service: &Service{node: n}}
	exchangeReport := func() (transferredCount int) {
		request, response := &metapb.ReportRequest{Status: &api.NodeStatus{StoreId: 2}, Sequence: r.sequence}, &metapb.ReportResponse{}
		r.addRevocations(request)
		l.recordSettings(request, response)
		l.exchangeRevocations(request, response)
		require.NoError(t, r.applyResponse(response, time.Now()))
		r.sequence++
		for _, mutation := range l.controller.Plan(time.Now()).Mutations {
			l.service.catalog.Apply(mutation)
		}
		return len(request.RevokedCertificates) + len(response.RevokedCertificates)
	}
	exchangeReport()

	// The node reads a revocation from a lost store, while the catalog gets another one.
	salvaged, committed := &api.RevokedCertificate{Serial: "1"}, &api.RevokedCertificate{Serial: "2"}
	n.list, l.service.catalog.RevokedCertificates = security.RevocationList{salvaged}, security.RevocationList{committed}
	exchangeReport()
	require.Zero(t, l.appliedSettings[2].revocationCount)
	require.True(t, n.list.Covers(committed.Serial, ""))
	require.True(t, l.service.catalog.RevokedCertificates.Covers(salvaged.Serial, ""))
	exchangeReport()
	require.Equal(t, 2, l.appliedSettings[2].revocationCount)
	require.Zero(t, exchangeReport())
}
