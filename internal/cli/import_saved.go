package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/s3source"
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

const maxStatAttempts = 3

// objectCache is the client.ObjectStore of import-status. It spares each scan of --wait a request for every saved object.
type objectCache struct {
	store *s3source.Store
	// loadStore loads the S3 configuration at its first use in a scan, because most manifests need no access to their objects.
	loadStore func() error
	// infos maps a URL to its client.ObjectInfo.
	infos sync.Map
}

// startScan takes the versions that the listing of files has. refreshesAll drops all others.
func (c *objectCache) startScan(ctx context.Context, files []importFile, refreshesAll bool) {
	if refreshesAll {
		c.infos.Clear()
	}
	for _, file := range files {
		if file.listedETag != "" {
			c.infos.Store(file.path, client.ObjectInfo{SizeBytes: file.listedBytes, Version: file.listedETag})
		}
	}
	c.loadStore = sync.OnceValue(func() (err error) {
		if c.store == nil {
			c.store, err = s3source.New(ctx)
		}
		return err
	})
}

func (c *objectCache) Stat(ctx context.Context, url string) (info client.ObjectInfo, err error) {
	if cached, isCached := c.infos.Load(url); isCached {
		return cached.(client.ObjectInfo), nil
	}
	if err := c.loadStore(); err != nil {
		return info, err
	}
	// A store may close an idle connection, which must not make the object unknown.
	for range maxStatAttempts {
		if info, err = c.store.Stat(ctx, url); !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) && !errors.Is(err, syscall.ECONNRESET) {
			break
		}
	}
	if err == nil {
		c.infos.Store(url, info)
	}
	return info, err
}

func (c *objectCache) Open(ctx context.Context, url string) (io.ReadCloser, client.ObjectInfo, error) {
	if err := c.loadStore(); err != nil {
		return nil, client.ObjectInfo{}, err
	}
	return c.store.Open(ctx, url)
}
