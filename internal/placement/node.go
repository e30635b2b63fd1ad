package placement

import (
	"context"
	"io"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/job"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/overview"
	"github.com/milvale/sidelog/internal/recovery/logmerge"
	"github.com/milvale/sidelog/internal/security"
)

// checkFunc is the type of Node.CheckReplica.
type checkFunc = func(ctx context.Context, groupID, fromIndex, throughIndex uint64) (*pb.ReplicaCheck, error)

// Node is the part of *node.Node that placement uses.
type Node interface {
	overview.Source
	EstimateKeyBytes() (uint64, error)

	StoreID() uint64
	ClusterID() uint64
	SetClusterID(clusterID uint64) error
	GetClusterVersion() uint32
	RequireClusterVersion(version uint32, feature string) error
	RaiseClusterVersion(required, active uint32) error
	FormerStoreIDs() []uint64
	DiscardFormerStore(storeID uint64, keepGroupIDs []uint64) error
	SalvageFormerStores(ctx context.Context) ([]*pb.Descriptor, error)
	GetListedGeneration() uint64
	SetListedGeneration(generation uint64) error
	RecordUnusedGroupIDs(firstID, endID uint64)
	OmitLostStores(ctx context.Context, storeIDs []uint64) error
	ListAwaitedStores(ctx context.Context) ([]uint64, error)
	OmitWitnesses(storeIDs []uint64)
	DescribeWait() (awaitedIDs []uint64, cause string)
	SetMaintenance(isReserved bool)
	SetAddresses(addresses map[uint64]string) error
	ListAddresses() map[uint64]string
	IsPeerLive(storeID uint64) bool
	ConfirmDefaultRetention(retention *api.Retention, requestTime time.Time) error
	GetReportSignal() <-chan struct{}
	ListRevokedCertificates() security.RevocationList
	AddRevokedCertificates(certificates []*api.RevokedCertificate) error
	GetJobs() *job.Table
	SetJobSettings(settings *pb.JobSettings) error
	GetSavedJobVersion() uint64
	SetDraining(draining bool)
	GetStatus() *api.NodeStatus
	GetSpace() string
	FindRoute(name string) *api.Route

	CreateReplicas(ctx context.Context, descriptors []*pb.Descriptor) error
	Campaign(groupIDs []uint64)
	HaltReplica(groupID uint64, cause error)
	TransferLeader(ctx context.Context, groupID, storeID uint64) error
	ChangeMembership(ctx context.Context, groupID uint64, change *pb.MembershipChange) (*pb.Descriptor, error)
	MarkDeleted(ctx context.Context, groupID uint64, force bool, catalogVersion uint64) error
	SupersedeDeletions(ctx context.Context, groupID, catalogVersion uint64) error
	RemoveReplica(ctx context.Context, groupID, replicaID uint64) error
	RetireReplica(ctx context.Context, groupID uint64) error
	RevokeNames(ctx context.Context, groupIDs []uint64) error
	ListDeletedGroupIDs(ctx context.Context, isReplaced bool) ([]uint64, error)
	GetTombstone(ctx context.Context, groupID uint64) (uint64, error)
	FenceGroup(ctx context.Context, groupID, recoveryID uint64) (summary *pb.ReplicaSummary, wasFenced bool, err error)
	UnfenceGroup(ctx context.Context, groupID, recoveryID uint64) error
	CloneReplica(ctx context.Context, request *pb.CloneRequest, peers ...logmerge.Source) (*api.RecoverGroupResponse, error)
	ReadCopy(ctx context.Context, request *pb.SourceRequest) (*pb.SourceResponse, error)
	SetSuccessorFinder(find func(ctx context.Context, storeIDs []uint64) []logmerge.Source)
	VisitReplicas(ctx context.Context, firstID, lastID uint64, visit func(*pb.ReplicaSummary) (isKept bool)) error
	ListReplicaRange(ctx context.Context, firstID, lastID uint64) ([]*pb.ReplicaSummary, error)
	GetReplica(ctx context.Context, groupID uint64) (*pb.ReplicaSummary, error)
	CheckReplica(ctx context.Context, groupID, fromIndex, throughIndex uint64) (*pb.ReplicaCheck, error)
	ScanStore(ctx context.Context) (checkFunc, error)
	FindOrphans() ([]string, error)

	Append(request *api.AppendRequest, done func(*api.AppendResponse))
	AppendFrom(ctx context.Context, header *api.UploadHeader, source io.Reader) (*api.AppendResponse, error)
	Read(ctx context.Context, request *api.ReadRequest) (*api.ReadResponse, error)
	ReadRecord(ctx context.Context, request *api.ReadRecordRequest, emit func(*api.ReadRecordResponse) error) error
	Execute(ctx context.Context, request *api.CommandRequest) (*api.GroupStatus, error)
	GetGroup(ctx context.Context, request *api.GetGroupRequest) (*api.GroupStatus, error)
}
