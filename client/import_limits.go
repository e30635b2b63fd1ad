package client

import (
	"cmp"
	"context"

	"github.com/milvale/sidelog/api"
)

// importIDVersion is the cluster version that knows IDs and corrections. An earlier release would ignore them.
const importIDVersion = 3

// addedIDVersion is the cluster version that stores the ID of a file that was saved without one.
const addedIDVersion = 4

// groupLimits is what a leader last said about the files that its group accepts.
type groupLimits struct {
	maxRecordBytes, maxLogBytes, logBytes, epoch, nextOffset uint64
	clusterVersion                                           uint32
	isSealed                                                 bool
	// isConsumed is set if a consumer or a policy can be expected to make room below maxLogBytes.
	isConsumed bool
}

func newGroupLimits(response *api.CheckImportResponse) groupLimits {
	status := response.Status
	retention := cmp.Or(status.GetRetention(), &api.Retention{})
	return groupLimits{
		maxRecordBytes: response.MaxRecordBytes, maxLogBytes: retention.MaxBytes, logBytes: status.GetLogSizeBytes(),
		epoch: status.GetEpoch(), nextOffset: status.GetNextOffset(), clusterVersion: response.ClusterVersion, isSealed: status.GetSealed(),
		isConsumed: retention.IsTruncating() || len(status.GetCursors()) > 0 || status.GetFirstOffset() > 0,
	}
}

// checkLimits fails the missing files that the leader would refuse.
func (g *groupPlan) checkLimits(ctx context.Context, files []*plannedFile) error {
	for _, file := range files {
		if (file.ID != "" || file.identity.IsCorrection()) && file.check != nil && g.limits.clusterVersion < importIDVersion {
			file.result = ImportResult{Err: api.Refusedf(api.Code_CODE_UPGRADE_REQUIRED, "an ID or a correction needs cluster version %d: upgrade every node", importIDVersion)}
		}
	}
	missing := selectFiles(files, (*plannedFile).isMissing)
	if len(missing) == 0 {
		return nil
	}
	refused := g.predictRefusals(missing)
	// A missing file may have been saved before cluster version 2, which only its digest
	// shows. The first one says whether reading the others could change the outcome.
	for _, suspects := range [][]*plannedFile{missing[:1], missing[1:]} {
		if len(refused) == 0 {
			break
		}
		if err := g.hashFiles(ctx, suspects); err != nil {
			return err
		}
		if err := g.query(ctx, suspects); err != nil {
			return err
		}
		for _, file := range selectFiles(suspects, (*plannedFile).isMissing) {
			g.setResult(file)
		}
		if refused = g.predictRefusals(missing); !missing[0].result.Duplicate {
			break
		}
	}
	for file, refusal := range refused {
		file.result.Err = refusal
	}
	return nil
}

func (g *groupPlan) predictRefusals(files []*plannedFile) map[*plannedFile]error {
	refusals, limits := make(map[*plannedFile]error), g.limits
	for _, file := range selectFiles(files, (*plannedFile).isMissing) {
		sizeBytes, settings := uint64(file.result.SizeBytes), file.buildSettings(nil)
		if limits.isConsumed || !g.checksConditions {
			limits.logBytes = 0
		}
		limits.logBytes += sizeBytes + uint64(len(settings.metadata))
		switch {
		case limits.maxRecordBytes > 0 && sizeBytes > limits.maxRecordBytes:
			refusals[file] = api.Refusedf(api.Code_CODE_TOO_LARGE, "the record has %d bytes, over the limit of %d", sizeBytes, limits.maxRecordBytes)
		case g.checksConditions && limits.isSealed:
			refusals[file] = api.Refusedf(api.Code_CODE_SEALED, "group %q is sealed at offset %d", g.name, limits.nextOffset)
		case g.checksConditions && limits.epoch != settings.epoch:
			refusals[file] = api.Refusedf(api.Code_CODE_FENCED, "group %q is at writer epoch %d, not %d", g.name, limits.epoch, settings.epoch)
		case limits.maxLogBytes > 0 && limits.logBytes > limits.maxLogBytes && settings.snapshotCoversBefore == nil:
			refusals[file] = api.Refusedf(api.Code_CODE_RETENTION_LIMIT, "group %q would hold %d bytes, over its retention limit of %d", g.name, limits.logBytes, limits.maxLogBytes)
		}
	}
	return refusals
}
