package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
)

const (
	maxGroupScans = 256
	// scanStepTimeout bounds each request of a scan, so that one group cannot hold up the report.
	scanStepTimeout = 10 * time.Second
)

// listSavedFiles is import-status without a manifest: it sets groups to the job's records among the keys of each group.
func (c *importStatusCommand) listSavedFiles(ctx context.Context) error {
	routes, err := c.client.ListGroups(ctx, c.prefix)
	var scans errgroup.Group
	scans.SetLimit(maxGroupScans)
	for _, route := range routes {
		if !c.shard.ownsGroup(route.Group) {
			continue
		}
		g := &jobGroup{name: route.Group}
		c.groups = append(c.groups, g)
		scans.Go(func() error {
			scan := keyScan{jobID: c.jobID, records: map[uint64]*pb.KeyRecord{}, addedIDs: map[uint64]string{}}
			for isLast := false; !isLast && g.err == nil; c.watchdog.reportProgress() {
				isLast, g.err = scan.readPage(ctx, c.client, g.name)
			}
			if api.GetCode(g.err) == api.Code_CODE_GROUP_NOT_FOUND {
				g.err = nil // It was deleted after the listing.
			} else {
				scan.addFiles(g)
			}
			return nil
		})
	}
	return cmp.Or(err, scans.Wait())
}

// keyScan collects the records of one job in one group.
type keyScan struct {
	jobID        string
	group        *client.Group
	lastSequence uint64
	// records is indexed by offset, and addedIDs by the offset of a file's first version.
	records  map[uint64]*pb.KeyRecord
	addedIDs map[uint64]string
}

func (s *keyScan) readPage(ctx context.Context, logClient *client.Client, groupName string) (isLast bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, scanStepTimeout)
	defer cancel()
	if s.group == nil {
		if s.group, err = logClient.OpenGroup(ctx, groupName); err != nil {
			return false, err
		}
	}
	page, err := s.group.TryListKeys(ctx, s.lastSequence)
	for _, key := range page.GetKeys() {
		record := &pb.KeyRecord{}
		if err := record.UnmarshalVT(key.Record); err != nil {
			return false, fmt.Errorf("decode key %d of group %q: %w", key.Sequence, groupName, err)
		}
		switch offset := record.Result.GetOffset(); {
		case record.IsImportKey(s.jobID):
			s.records[offset] = record
		case replica.IsAddedID(s.jobID, record):
			s.addedIDs[record.ImportFile.GetOriginOffset(offset)] = string(record.ImportFile.Name)
			// A file that was saved before cluster version 2 has no other record of its job.
			s.records[offset] = cmp.Or(s.records[offset], record)
		}
		s.lastSequence = key.Sequence
	}
	return page.GetStatus() != nil, err
}

func (s *keyScan) addFiles(g *jobGroup) {
	for _, offset := range slices.Sorted(maps.Keys(s.records)) {
		record := s.records[offset]
		saved := record.ImportFile
		entry := importEntry{group: g.name, path: cmp.Or(string(saved.Source), string(saved.Name)), id: s.addedIDs[saved.GetOriginOffset(offset)]}
		if saved.NameIsId {
			entry.id = string(saved.Name)
		}
		g.results = append(g.results, fileResult{importFile{importEntry: entry}, client.ImportResult{
			AppendResult: client.AppendResult{Offset: offset, Duplicate: true},
			SizeBytes:    int64(saved.GetSizeBytes()), Digest: record.Digest, SavedTime: time.UnixMilli(record.TimeUnixMs),
		}})
	}
}
