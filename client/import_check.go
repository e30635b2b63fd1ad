package client

import (
	"context"
	"fmt"
	"io"
	"math"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/milvale/sidelog/api"
)

// callAddedMethod is callLog on the leader for a method that a binary of cluster
// version 1 lacks. Such a leader gives CODE_UPGRADE_REQUIRED.
func callAddedMethod[Request, Response any](ctx context.Context, router *leaderRouter, method unaryMethod[api.LogClient, Request, Response], request Request) (Response, error) {
	return callLog(ctx, router.group.client, router, controlConnection,
		func(stub api.LogClient, ctx context.Context, request Request, options ...grpc.CallOption) (Response, error) {
			response, err := method(stub, ctx, request, options...)
			if status.Code(err) == codes.Unimplemented {
				err = newLocalError(api.Code_CODE_UPGRADE_REQUIRED, err, "a replica of group %q has not been upgraded", router.group.name)
			}
			return response, err
		}, request)
}

// checkImport returns one check for each query.
func (g *Group) checkImport(ctx context.Context, router *leaderRouter, request *api.CheckImportRequest) (*api.CheckImportResponse, error) {
	response, err := callAddedMethod(ctx, router, api.LogClient.CheckImport, request)
	switch {
	case api.GetCode(err) == api.Code_CODE_UPGRADE_REQUIRED:
		return g.checkImportByKeys(ctx, request)
	case err == nil && len(response.Files) != len(request.Files):
		return nil, api.Refusedf(api.Code_CODE_INTERNAL, "group %q answered %d of %d import queries", g.name, len(response.Files), len(request.Files))
	}
	return response, err
}

// checkImportByKeys answers from the idempotency keys, which are all that a
// binary of cluster version 1 stores. It leaves MaxRecordBytes at 0.
func (g *Group) checkImportByKeys(ctx context.Context, request *api.CheckImportRequest) (*api.CheckImportResponse, error) {
	response := &api.CheckImportResponse{Files: make([]*api.ImportCheck, len(request.Files))}
	var lookups errgroup.Group
	lookups.Go(func() (err error) {
		response.Status, err = g.GetStatus(ctx, ReadOptions{})
		return err
	})
	for i, query := range request.Files {
		lookups.Go(func() (err error) {
			response.Files[i], err = g.lookupImportKeys(ctx, request.JobId, query)
			return err
		})
	}
	return response, lookups.Wait()
}

func (g *Group) lookupImportKeys(ctx context.Context, jobID string, query *api.ImportQuery) (*api.ImportCheck, error) {
	if len(query.Digest) == 0 {
		return &api.ImportCheck{State: api.ImportCheck_STATE_DIGEST_REQUIRED}, nil
	}
	file := query.File
	found, err := g.LookupKey(ctx, api.FormatImportKey(jobID, file.Name, query.Digest, file.Copy))
	if err != nil || found.Result != nil {
		return &api.ImportCheck{State: api.ImportCheck_STATE_SAVED, Result: found.GetResult()}, err
	}
	for _, alias := range file.Aliases {
		if found, err := g.LookupKey(ctx, api.FormatImportKey(jobID, alias, query.Digest, 0)); err != nil || found.Result != nil {
			reason := fmt.Sprintf("file %.140q %s", file.Name, api.DescribeAliasMatch(alias, found.GetResult().GetOffset()))
			return &api.ImportCheck{State: api.ImportCheck_STATE_AMBIGUOUS, Result: found.GetResult(), Reason: reason}, err
		}
	}
	return &api.ImportCheck{}, nil
}

// probeRecordLimit returns CODE_TOO_LARGE if the leader would refuse a record of
// sizeBytes, and otherwise nil. It announces an upload with an epoch that no
// group has: the size is checked before the epoch, and nothing is staged.
func (g *Group) probeRecordLimit(ctx context.Context, sizeBytes uint64) error {
	u := g.newUpload(appendSettings{epoch: math.MaxUint64})
	u.header.SizeBytes = &sizeBytes
	u.openSource = func() (io.Reader, error) { return nil, newSourceError(io.EOF) }
	if _, err := u.run(ctx); api.GetCode(err) == api.Code_CODE_TOO_LARGE {
		return err
	}
	return nil
}
