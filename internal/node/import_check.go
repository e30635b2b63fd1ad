package node

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/importer"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
)

// CheckImport returns the saved records that concern the files of an import, or says what their appends would find.
func (n *Node) CheckImport(ctx context.Context, request *api.CheckImportRequest) (*api.CheckImportResponse, error) {
	check, err := makeImportCheck(request)
	if err != nil {
		return nil, err
	}
	target, err := n.resolveTarget(request)
	if err == nil && (request.ReturnsRecords || request.RenewsRecords || len(request.Lookups) > 0) {
		err = n.RequireClusterVersion(pb.ClusterVersion5, "an import of this release")
	}
	if err == nil {
		err = n.addImportIDs(ctx, target, request, check.Files)
	}
	if err != nil {
		return nil, err
	}
	response, view, err := n.checkImport(ctx, target, check)
	status, err := n.makeGroupStatus(view, err)
	if err != nil {
		return nil, err
	}
	if status.Restore != nil && !status.Restore.Finished {
		return nil, api.Refusedf(api.Code_CODE_CONFLICT, "group %q is being restored, so it may still lack the records of saved files; wait for `sidelog restore`, or rerun it if it was interrupted", status.Group)
	}
	response.MaxRecordBytes, response.Status, response.ClusterVersion = uint64(n.config.MaxRecordBytes), status, n.GetClusterVersion()
	return response, nil
}

func (a *appender) checkImport(ctx context.Context, target replica.Target, check *replica.ImportCheck) (*api.CheckImportResponse, *replica.View, error) {
	type answer struct {
		response *api.CheckImportResponse
		view     *replica.View
	}
	result, err := callWorker(ctx, a.workers.getWorker(target.GroupID), func(set *replica.Set, done func(answer, *api.Error)) {
		set.CheckImport(target, check, func(response *api.CheckImportResponse, view *replica.View, err *api.Error) {
			done(answer{response, view}, err)
		})
	})
	return result.response, result.view, err
}

func (n *Node) addImportIDs(ctx context.Context, target replica.Target, request *api.CheckImportRequest, files []importer.Request) error {
	var additions errgroup.Group
	for index, query := range request.Files {
		if query.AddIdAtOffset == nil {
			continue
		}
		offset := *query.AddIdAtOffset
		additions.Go(func() error {
			_, err := callWorker(ctx, n.workers.getWorker(target.GroupID), func(set *replica.Set, done func(struct{}, *api.Error)) {
				set.AddImportID(target, files[index], offset, func(err *api.Error) { done(struct{}{}, err) })
			})
			return err
		})
	}
	return additions.Wait()
}

func makeImportCheck(request *api.CheckImportRequest) (*replica.ImportCheck, error) {
	if len(request.Files) > api.MaxImportQueries || len(request.Lookups) > api.MaxImportLookups {
		return nil, api.Refusedf(api.Code_CODE_TOO_LARGE, "the request has %d files and %d lookups, over the limit of %d or %d",
			len(request.Files), len(request.Lookups), api.MaxImportQueries, api.MaxImportLookups)
	}
	request = request.CloneVT() // The read can outlive the caller's request.
	check := &replica.ImportCheck{JobID: request.JobId, Lookups: request.Lookups, ReturnsRecords: request.ReturnsRecords, RenewsRecords: request.RenewsRecords}
	for index, query := range request.Files {
		if query.GetFile() == nil || (len(query.Digest) != 0 && len(query.Digest) != api.DigestBytes) {
			return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "query %d needs a file, and a digest of 0 or %d bytes", index, api.DigestBytes)
		}
		if err := query.File.Validate(); err != nil {
			return nil, err
		}
		batch := &pb.Batch{RecordCount: 1, JobId: request.JobId, ImportFile: query.File, SnapshotCoversBefore: query.SnapshotCoversBefore}
		check.Files = append(check.Files, importer.Request{JobID: request.JobId, File: query.File, Digest: query.Digest, MetadataHash: hashMetadata(batch, query.Metadata)})
	}
	for index, lookup := range request.Lookups {
		valueBytes := len(lookup.GetName()) + len(lookup.GetSource()) + len(lookup.GetDigest())
		isSingle := valueBytes == max(len(lookup.GetName()), len(lookup.GetSource()), len(lookup.GetDigest()))
		if !isSingle || valueBytes > api.MaxImportNameBytes || len(lookup.GetDigest()) > 0 && valueBytes != api.DigestBytes {
			return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "lookup %d needs either a name or a source of at most %d bytes, or a digest of %d bytes",
				index, api.MaxImportNameBytes, api.DigestBytes)
		}
	}
	return check, api.ValidateJobID(request.JobId)
}

// mayHaveSavedFile reports whether some digest could make options.ImportFile a duplicate.
func (a *appender) mayHaveSavedFile(ctx context.Context, target replica.Target, options *api.AppendOptions) (bool, error) {
	options = options.CloneVT()
	response, view, err := a.checkImport(ctx, target, &replica.ImportCheck{JobID: options.JobId, Files: []importer.Request{{JobID: options.JobId, File: options.ImportFile}}})
	if err != nil {
		return false, err
	}
	if response.Files[0].State != api.ImportCheck_STATE_MISSING {
		return true, nil
	}
	// Only a digest finds a key record from before cluster version 2. Such records precede all others.
	hasVersion1Key := false
	if view.KeyCount > 0 {
		err = a.visitKeys(ctx, target.GroupID, 0, view.KeyCount, func(oldest *pb.KeyRecord) bool {
			hasVersion1Key = oldest.MetadataHash == 0
			return false
		})
	}
	return err == nil && hasVersion1Key, err
}
