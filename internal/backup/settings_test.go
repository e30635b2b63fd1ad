package backup

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func (f fixture) setJob(request *api.SetJobRequest) {
	_, err := f.client.SetJob(f.Context(), request)
	require.NoError(f, err)
}

// describeJobs returns the settings by job ID.
func (f fixture) describeJobs() map[string]string {
	jobs, err := f.client.ListJobSettings(f.Context())
	require.NoError(f, err)
	descriptions := map[string]string{}
	for _, setting := range jobs {
		descriptions[setting.JobId] = fmt.Sprint(setting.State.Label(), " ", setting.Weight, " ", setting.MaxBytesPerSecond)
	}
	return descriptions
}

func TestRestoreBringsBackJobSettingsAndPlacement(t *testing.T) {
	t.Parallel()
	source := newFixture(t, startClient(t, client.Config{}))
	target := fixture{t, source.Directory, startClient(t, client.Config{})}
	groups, err := source.client.CreateGroupsWith(t.Context(), []string{"g"}, client.CreateOptions{Placement: api.Placement_PLACEMENT_MANUAL.Enum()})
	require.NoError(t, err)
	for _, sizeBytes := range []int{10, payloadBytes} {
		_, err = groups[0].Append(t.Context(), make([]byte, sizeBytes), client.WithJobID("cancelled"))
		require.NoError(t, err)
	}
	source.setJob(&api.SetJobRequest{JobId: "cancelled", State: api.JobState_JOB_STATE_CANCELLED.Enum()})
	source.setJob(&api.SetJobRequest{JobId: "paused", State: api.JobState_JOB_STATE_PAUSED.Enum(), Weight: new(uint32(7))})
	source.setJob(&api.SetJobRequest{JobId: "limited", MaxBytesPerSecond: new(uint64(1000))})
	source.setJob(&api.SetJobRequest{JobId: "both", Weight: new(uint32(2))})
	target.setJob(&api.SetJobRequest{JobId: "both", Weight: new(uint32(3))})
	source.saveGroups()

	require.Empty(t, target.restoreGroups(RestoreOptions{}).Warnings)
	require.Equal(t, map[string]string{"cancelled": "cancelled 1 0", "paused": "paused 7 0", "limited": "running 1 1000", "both": "running 3 0"}, target.describeJobs())
	restored := target.openGroup("g")
	target.requireSameRecords(source.readRecords(groups[0]), restored)
	require.Equal(t, api.Placement_PLACEMENT_MANUAL, target.getStatus(restored).Placement)
	_, err = restored.Append(t.Context(), []byte("late"), client.WithJobID("cancelled"))
	require.Equal(t, api.Code_CODE_JOB_CANCELLED, api.GetCode(err))

	// Neither a rerun nor a restore into the saved cluster undoes a later change.
	for _, f := range []fixture{target, source} {
		f.setJob(&api.SetJobRequest{JobId: "limited", MaxBytesPerSecond: new(uint64(0))})
		f.restoreGroups(RestoreOptions{})
		require.NotContains(t, f.describeJobs(), "limited")
	}
}

func TestBackupThatMayNotListJobsKeepsTheirSettingsAndSavesTheOthers(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startClient(t, client.Config{}))
	addresses := f.createGroup("g").GetRoute().Replicas
	f.setJob(&api.SetJobRequest{JobId: "paused", State: api.JobState_JOB_STATE_PAUSED.Enum()})
	f.saveGroups()
	refuseJobs := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if method == api.Cluster_ListJobs_FullMethodName {
			return api.Refusedf(api.Code_CODE_PERMISSION_DENIED, "the caller has only a prefix")
		}
		return invoke(ctx, method, request, response, connection, options...)
	}
	f.client = startClient(t, client.Config{Addresses: addresses, DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(refuseJobs)}})
	require.Empty(t, f.saveGroups().Warnings)
	generation, err := f.readGeneration(2)
	require.NoError(t, err)
	require.EqualValues(t, 2, generation.Settings.Generation)
	require.Len(t, generation.Settings.Jobs, 1)
}

func TestJobSettingsAreNotReadFromANodeThatMissedACancellation(t *testing.T) {
	t.Parallel()
	cluster := devtest.StartCluster(t, devcluster.Config{})
	lagging, others := cluster.Nodes[0], cluster.Nodes[1:]
	f := newFixture(t, startClient(t, client.Config{Addresses: cluster.Addresses()}))
	f.setJob(&api.SetJobRequest{JobId: "night", Weight: new(uint32(2))})
	devtest.KillNodes(t, lagging)
	f.setJob(&api.SetJobRequest{JobId: "night", State: api.JobState_JOB_STATE_CANCELLED.Enum()})
	devtest.KillNodes(t, others...)
	devtest.StartNodes(t, lagging)

	f.client = startClient(t, client.Config{Addresses: []string{lagging.Address}})
	jobs, err := callWithTimeout(t.Context(), maxSettingsTimeout/2, f.client.ListJobSettings)
	require.Error(t, err, "outdated settings: %v", jobs)
	devtest.StartNodes(t, others...)
	require.Equal(t, map[string]string{"night": "cancelled 2 0"}, f.describeJobs())
}
