package placement

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/control"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	metaTimeout = 5 * time.Second
	// A snapshot is due when replaying the log would cost about four times as
	// much as reading the snapshot. A record costs its length plus recordCost.
	recordCost           = 1 << 10
	minSnapshotCost      = 1 << 20
	snapshotCostPerGroup = 400
	// maxInlineSnapshotBytes lets all but the largest catalogs be compacted
	// while the disks refuse imports.
	maxInlineSnapshotBytes = api.MaxBatchBytes - 1<<20
)

// runMetaLog keeps the catalog up to date with the local meta replica, if there
// is one, and runs the controller while that replica leads. It is the only
// goroutine that changes the catalog.
func (s *Service) runMetaLog() {
	var logTime time.Time
	for {
		delay := control.RetryInterval
		meta, err := s.node.GetReplica(s.ctx, catalog.MetaGroupID)
		switch {
		case api.GetCode(err) == api.Code_CODE_REPLICA_NOT_FOUND:
			s.resetCatalog(0)
			delay, err = control.ReportInterval, nil
		case err != nil, meta.HaltCause != "":
		case meta.LeaderStoreId == s.node.StoreID():
			err = s.lead(s.ctx)
		case meta.NextOffset > s.nextOffset:
			err = s.readCatalog(s.ctx, api.Consistency_CONSISTENCY_FOLLOWER)
		case meta.LeaderStoreId == 0:
			delay /= 5
		}
		if api.GetCode(err) == api.Code_CODE_DAMAGED {
			s.transferMetaLeadership(meta.Group)
			delay = control.ReportInterval
		}
		if err != nil && s.ctx.Err() == nil && time.Since(logTime) >= control.ReportInterval {
			logTime = time.Now()
			s.logger.Info("meta group interrupted", "error", err)
		}
		if !wakeup.SleepUnlessNotified(s.ctx, wakeup.GetDelay(s.node.StoreID(), delay), s.wakeMetaLog) {
			return
		}
	}
}

// transferMetaLeadership lets another voter run the controller, because a catalog record is damaged here (I13).
func (s *Service) transferMetaLeadership(config *pb.Descriptor) {
	voters := catalog.ListVoters(config)
	// The order is random, because the record may be damaged on another voter too.
	for _, index := range rand.Perm(len(voters)) {
		// The transfer fails on a follower, and to a voter that is down or not caught up.
		if voters[index] != s.node.StoreID() && s.node.TransferLeader(s.ctx, catalog.MetaGroupID, voters[index]) == nil {
			return
		}
	}
}

func (s *Service) resetCatalog(nextOffset uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.nextOffset != nextOffset {
		s.catalog, s.nextOffset, s.replayCost = catalog.New(), nextOffset, 0
		s.changes = changeTable{forgottenVersion: nextOffset}
	}
}

// readCatalog applies the meta group's records up to its end.
func (s *Service) readCatalog(ctx context.Context, consistency api.Consistency) error {
	for {
		isAtEnd, err := s.readPage(ctx, consistency)
		if failure := api.AsError(err); failure.GetCode() == api.Code_CODE_TRUNCATED && failure.FirstOffset > s.nextOffset {
			// The log is only ever truncated up to a snapshot.
			s.resetCatalog(failure.FirstOffset)
		} else if err != nil {
			return fmt.Errorf("read the meta group at offset %d: %w", s.nextOffset, err)
		} else if isAtEnd {
			return nil
		}
	}
}

func (s *Service) readPage(ctx context.Context, consistency api.Consistency) (isAtEnd bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, metaTimeout)
	defer cancel()
	page, err := s.node.Read(ctx, &api.ReadRequest{GroupId: catalog.MetaGroupID, FromOffset: s.nextOffset, Consistency: consistency, MaxBytes: api.MaxBatchBytes})
	if err != nil {
		return false, err
	}
	for _, record := range page.Records {
		if record.Sideloaded {
			request := &api.ReadRecordRequest{GroupId: catalog.MetaGroupID, Offset: record.Offset, Consistency: consistency}
			err := s.node.ReadRecord(ctx, request, func(chunk *api.ReadRecordResponse) error {
				record.Data = append(record.Data, chunk.Data...)
				return nil
			})
			if err != nil {
				return false, err
			}
		}
	}
	// Decoding takes as long as applying, and a restart waits for both.
	type decodedRecord struct {
		mutation *metapb.Mutation
		err      error
	}
	decoded := make(chan decodedRecord, len(page.Records))
	go func() {
		for _, record := range page.Records {
			mutation := &metapb.Mutation{}
			decoded <- decodedRecord{mutation, cmp.Or(mutation.UnmarshalVT(record.Data), catalog.CheckMutation(mutation))}
		}
	}()
	for _, record := range page.Records {
		next := <-decoded
		if next.err != nil {
			err = fmt.Errorf("apply the catalog record at offset %d: %w", record.Offset, next.err)
			s.node.HaltReplica(catalog.MetaGroupID, err)
			return false, err
		}
		s.applyRecord(next.mutation, len(record.Data), record.SnapshotCoversBefore != nil)
	}
	return len(page.Records) == 0 || s.nextOffset >= page.NextOffset, nil
}

// applyRecord applies the record at nextOffset.
func (s *Service) applyRecord(mutation *metapb.Mutation, sizeBytes int, isSnapshot bool) {
	var snapshot *catalog.Catalog
	if isSnapshot { // It is too large to apply under the lock.
		snapshot = catalog.New()
		snapshot.Apply(mutation)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.replayCost += recordCost + sizeBytes
	var names []string
	if isSnapshot {
		s.catalog, s.replayCost = snapshot, 0
		s.changes.recordSnapshot(s.nextOffset + 1)
	} else {
		s.changes.recordMutation(s.catalog, mutation, s.nextOffset+1)
		names = s.catalog.ListAffectedNames(mutation)
		s.catalog.Apply(mutation)
	}
	s.nextOffset++
	if s.publisher != nil {
		s.publisher.publishRoutes(names, len(mutation.Stores) > 0)
	}
	s.changes.recordVersionTime()
}

// commitMutation appends a mutation and applies it. The expected offset makes
// it fail if the catalog that it was derived from is out of date.
func (s *Service) commitMutation(ctx context.Context, mutation *metapb.Mutation, isSnapshot bool) error {
	mutation, err := catalog.PrepareMutation(mutation)
	if err != nil {
		return fmt.Errorf("check a catalog mutation: %w", err)
	}
	data, err := mutation.MarshalVT()
	if err != nil {
		return fmt.Errorf("encode a catalog mutation: %w", err)
	}
	offset := s.nextOffset
	options := &api.AppendOptions{ExpectedOffset: &offset}
	if isSnapshot {
		options.SnapshotCoversBefore = &offset
	}
	ctx, cancel := context.WithTimeout(ctx, metaTimeout)
	defer cancel()
	if len(data) > maxInlineSnapshotBytes {
		header := &api.UploadHeader{GroupId: catalog.MetaGroupID, Options: options, SizeBytes: new(uint64(len(data)))}
		_, err = s.node.AppendFrom(ctx, header, bytes.NewReader(data))
	} else {
		err = s.appendInline(ctx, data, options)
	}
	if err != nil {
		return fmt.Errorf("append %d bytes to the meta group at offset %d: %w", len(data), offset, err)
	}
	s.applyRecord(mutation, len(data), isSnapshot)
	return nil
}

func (s *Service) appendInline(ctx context.Context, data []byte, options *api.AppendOptions) error {
	failures := make(chan *api.Error, 1)
	request := &api.AppendRequest{GroupId: catalog.MetaGroupID, Records: []*api.NewRecord{{Data: data}}, Options: options}
	s.node.Append(request, func(response *api.AppendResponse) { failures <- response.Error })
	select {
	case failure := <-failures:
		if failure != nil {
			return failure
		}
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// compactLog appends the whole catalog as a snapshot and truncates everything
// before it, once the log has grown enough.
func (s *Service) compactLog(ctx context.Context) error {
	if s.replayCost < minSnapshotCost+snapshotCostPerGroup*len(s.catalog.Groups) {
		return nil
	}
	s.replayCost = 0 // also postpones the next attempt after a failure
	snapshotOffset := s.nextOffset
	err := s.commitMutation(ctx, s.catalog.BuildSnapshot(), true)
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, metaTimeout)
		defer cancel()
		truncate := &api.CommandRequest_Truncate{Truncate: &api.Truncate{BeforeOffset: snapshotOffset}}
		_, err = s.node.Execute(ctx, &api.CommandRequest{GroupId: catalog.MetaGroupID, Command: truncate})
	}
	if failure, ok := errors.AsType[*api.Error](err); ok && failure.Outcome == api.Outcome_OUTCOME_REFUSED {
		s.logger.Warn("cannot compact the meta group's log", "error", err)
		return nil
	}
	return err
}
