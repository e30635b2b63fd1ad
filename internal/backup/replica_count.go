package backup

import (
	"cmp"
	"context"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

// roundReplicaCount allows for the extra voter of a group in the middle of a replica move.
func roundReplicaCount(voterCount int) int {
	if voterCount >= 5 {
		return 5
	}
	return 3
}

// getReplicaCount returns the catalog's count as of the opening of group. Only if
// no catalog has answered, or one of an earlier release, it counts the voters of status.
func getReplicaCount(group *client.Group, status *api.GroupStatus) int {
	return roundReplicaCount(cmp.Or(int(group.GetRoute().ReplicaCount), len(status.Replicas)))
}

// saveReplicaCount stores replicaCount as the length of status.Replicas, where the restore of every release reads it.
func saveReplicaCount(status *api.GroupStatus, replicaCount int) {
	replicas := make([]string, replicaCount)
	copy(replicas, status.Replicas)
	status.Replicas = replicas
}

func (r *groupRestorer) getSavedReplicaCount() int { return roundReplicaCount(len(r.saved.Replicas)) }

// restoreReplicaCount resizes a group that existed before the restore.
func (r *groupRestorer) restoreReplicaCount(ctx context.Context, status *api.GroupStatus) (err error) {
	if getReplicaCount(r.group, status) != r.getSavedReplicaCount() {
		_, err = r.group.SetReplicaCount(ctx, r.getSavedReplicaCount())
	}
	return err
}
