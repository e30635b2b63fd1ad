package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

// query sends CheckImport requests concurrently, and updates limits. An empty request proves that the group has a leader and a majority.
func (g *groupPlan) query(ctx context.Context, requests ...*api.CheckImportRequest) ([]*api.CheckImportResponse, error) {
	if err := cmp.Or(g.resolveGroup(ctx), g.queryRefusal); err != nil {
		return nil, err
	}
	responses, errs := make([]*api.CheckImportResponse, len(requests)), make([]error, len(requests))
	err := g.callWithQueryTimeout(ctx, func(ctx context.Context) error {
		ctx, cancel := g.group.watchLeader(ctx)
		defer cancel()
		var calls sync.WaitGroup
		for index := 1; index < len(requests); index++ {
			calls.Go(func() {
				responses[index], errs[index] = g.callCheckImport(ctx, g.group.newFailFastRouter(), requests[index])
			})
		}
		responses[0], errs[0] = g.callCheckImport(ctx, g.router, requests[0])
		calls.Wait()
		return cmp.Or(errs...)
	})
	if err == nil {
		g.limits = newGroupLimits(responses[0])
	}
	return responses, err
}

// callWithQueryTimeout bounds the time for which an unavailable group occupies one of the maxGroupChecks.
func (g *groupPlan) callWithQueryTimeout(ctx context.Context, call func(context.Context) error) error {
	deadline := time.Now().Add(importStallTime * time.Duration(1+g.queryTimeoutCount))
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	err := call(ctx)
	if err != nil && time.Until(deadline) < pollInterval {
		g.queryTimeoutCount++
	}
	return err
}

// callCheckImport sets the group and the job of request. It fails with CODE_UNAVAILABLE below cluster version 5,
// where a leader that ignores AppendOptions.checked_offset could be elected between the check and the commit.
func (g *groupPlan) callCheckImport(ctx context.Context, router *leaderRouter, request *api.CheckImportRequest) (*api.CheckImportResponse, error) {
	request.Group, request.GroupId, request.JobId, request.ReturnsRecords = g.name, g.group.id, g.options.JobID, true
	response, err := callLog(ctx, g.client, router, controlConnection, api.LogClient.CheckImport, request)
	switch {
	case api.GetCode(err) == api.Code_CODE_UPGRADE_REQUIRED, err == nil && response.ClusterVersion < pb.ClusterVersion5:
		return nil, api.Refusedf(api.Code_CODE_UNAVAILABLE, "an import by this release needs cluster version %d: upgrade every node, or use the earlier release's importer until then", pb.ClusterVersion5)
	case err == nil && len(response.Files) != len(request.Files):
		return nil, api.Refusedf(api.Code_CODE_INTERNAL, "group %q answered %d of %d import queries", g.name, len(response.Files), len(request.Files))
	}
	return response, err
}

func (f *plannedFile) buildQuery() *api.ImportQuery {
	settings := f.buildSettings()
	return &api.ImportQuery{File: f.identity, Digest: f.result.Digest, Metadata: settings.metadata, SnapshotCoversBefore: settings.snapshotCoversBefore}
}

// queryRecords sends query during the file's turn, and returns the matching records at offset.
func (f *plannedFile) queryRecords(ctx context.Context, router *leaderRouter, query *api.ImportQuery, offset uint64) ([]*api.ImportRecord, error) {
	response, err := f.plan.callCheckImport(ctx, router, &api.CheckImportRequest{Files: []*api.ImportQuery{query}})
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(response.Files[0].Matches, func(record *api.ImportRecord) bool { return record.Result.GetOffset() != offset }), nil
}
