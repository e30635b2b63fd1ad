package client

import (
	"context"

	"github.com/milvale/sidelog/api"
)

// ListJobs returns the settings and the activity of the import jobs. It needs no quorum.
func (c *Client) ListJobs(ctx context.Context) (*api.Jobs, error) {
	return callCluster(ctx, c, c.newAnyNodeRouter(), api.ClusterClient.ListJobs, &api.ListJobsRequest{})
}

// ListJobSettings returns only the settings that differ from the defaults. It reflects every completed SetJob, so it needs a meta majority.
func (c *Client) ListJobSettings(ctx context.Context) ([]*api.Job, error) {
	response, err := callCluster(ctx, c, c.newAnyNodeRouter(), api.ClusterClient.ListJobs, &api.ListJobsRequest{SettingsOnly: true})
	return response.GetJobs(), err
}

// SetJob pauses, resumes or cancels a job, or changes its weight or rate. It returns once the leader of every group enforces
// that, and has answered the appends of a stopped job that it had accepted. CODE_CONFLICT means that this may not hold yet.
func (c *Client) SetJob(ctx context.Context, request *api.SetJobRequest) (*api.SetJobResponse, error) {
	if err := request.Validate(); err != nil {
		return nil, err
	}
	return changeCatalog(ctx, c, api.ClusterClient.SetJob, request)
}
