package placement

import (
	"log/slog"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// undiscardableNode cannot remove the files of its former store.
type undiscardableNode struct {
	Node
	addresses     map[uint64]string
	activeVersion uint32
}

func (*undiscardableNode) DiscardFormerStore(uint64, []uint64) error               { return syscall.EIO }
func (*undiscardableNode) AddRevokedCertificates([]*api.RevokedCertificate) error  { return nil }
func (*undiscardableNode) ConfirmDefaultRetention(*api.Retention, time.Time) error { return nil }

func (*undiscardableNode) SetMaintenance(bool) {}

func (n *undiscardableNode) SetAddresses(addresses map[uint64]string) error {
	n.addresses = addresses
	return nil
}

func (n *undiscardableNode) RaiseClusterVersion(_, active uint32) error {
	n.activeVersion = active
	return nil
}

func TestFailedDiscardBlocksNeitherAddressesNorTheUpgrade(t *testing.T) {
	n := &undiscardableNode{}
	r := &reporter{Service: &Service{node: n, logger: slog.New(slog.DiscardHandler)}}
	err := r.applyResponse(&metapb.ReportResponse{
		Discards: []*metapb.Discard{{StoreId: 2}}, Addresses: map[uint64]string{3: "peer"}, ClusterVersion: pb.MaxClusterVersion,
	}, time.Now())
	require.Equal(t, map[uint64]string{3: "peer"}, n.addresses)
	require.EqualValues(t, pb.MaxClusterVersion, n.activeVersion)
	require.NoError(t, err)
}
