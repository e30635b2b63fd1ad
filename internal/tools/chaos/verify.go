package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/storage/sidestore"
	"github.com/milvale/sidelog/internal/tools/history"
)

// waitUntilVerified waits until every group has all its replicas and a
// verification is clean. It fails at once on an inconsistency, except that it
// lets the cluster repair what injected damage explains.
func (r *runner) waitUntilVerified(ctx context.Context, hasDamage bool) error {
	ctx, cancel := context.WithTimeout(ctx, livenessTimeout)
	defer cancel()
	var violation, lastError error
	err := retryUntilSuccess(ctx, func() error {
		if violation = r.checkAllRunning(); violation != nil {
			return nil
		}
		response, err := r.verify(ctx)
		if violation = checkVerification(response, hasDamage); violation != nil {
			r.report.DriftBytes += response.DriftBytes
			return nil
		}
		if ctx.Err() == nil {
			lastError = err
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("no clean verification within %v: %w", livenessTimeout, errors.Join(lastError, err))
	}
	return violation
}

func (r *runner) verify(ctx context.Context) (*api.VerifyResponse, error) {
	if err := r.checkMembership(ctx); err != nil {
		return nil, err
	}
	response, err := r.workload.client.Verify(ctx, "")
	if err != nil {
		return nil, err
	}
	r.report.VerifyCount++
	if response.ErrorCount > 0 {
		return response, fmt.Errorf("verify reports %q", response.Errors)
	}
	// Verification reads everything, which can expose a damaged main store.
	return response, r.checkMembership(ctx)
}

func checkVerification(response *api.VerifyResponse, hasDamage bool) error {
	mismatchCount := response.GetOrphanCount() + response.GetDanglingCount() + response.GetDamagedCount() + response.GetDriftBytes()
	if response.GetDivergentGroupCount() > 0 || mismatchCount > 0 && !hasDamage {
		return fmt.Errorf("verify found an inconsistency: %v", response)
	}
	return nil
}

// checkMembership fails while a store is down or is being replaced.
func (r *runner) checkMembership(ctx context.Context) error {
	status, err := r.workload.client.GetClusterStatus(ctx)
	if err != nil {
		return err
	}
	for _, store := range status.Nodes {
		if store.State == api.NodeState_NODE_STATE_DECOMMISSIONED {
			continue
		}
		own, err := r.workload.client.GetNodeStatus(ctx, store.Address)
		if err != nil {
			return err
		}
		if !store.Live || store.State == api.NodeState_NODE_STATE_LOST || own.StoreId != store.StoreId {
			return fmt.Errorf("store %016x on %s is down or lost, and has %d replicas", store.StoreId, store.Address, store.ReplicaCount)
		}
		r.report.MaxNodeReplicaCount = max(r.report.MaxNodeReplicaCount, own.ReplicaCount)
	}
	if status.UnderReplicatedGroupCount > 0 {
		return fmt.Errorf("%d groups are under-replicated", status.UnderReplicatedGroupCount)
	}
	return nil
}

func (r *runner) checkAllRunning() (err error) {
	for _, m := range r.members {
		err = errors.Join(err, m.CheckRunning())
	}
	return err
}

// checkStoreIDs fails if a node discarded an intact store: after a power loss on all nodes, that would lose data.
func (r *runner) checkStoreIDs(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, livenessTimeout)
	defer cancel()
	for _, m := range r.members {
		status, err := r.workload.client.GetNodeStatus(ctx, m.Advertise)
		if err != nil {
			return errors.Join(fmt.Errorf("get the status of node %d: %w", m.Index, err), m.CheckRunning())
		}
		if m.storeID != 0 && m.storeID != status.StoreId && !m.isDamaged {
			return fmt.Errorf("node %d replaced its undamaged store %016x with store %016x", m.Index, m.storeID, status.StoreId)
		}
		m.storeID = status.StoreId
	}
	return nil
}

// measureFileRemoval imports a record, truncates it, and waits until no node has a side file up to its index.
func (r *runner) measureFileRemoval(ctx context.Context, random *rand.Rand, g *group) error {
	ctx, cancel := context.WithTimeout(ctx, livenessTimeout)
	defer cancel()
	w := r.workload
	var index uint64
	var truncateTime time.Time
	err := retryUntilSuccess(ctx, func() error {
		result, err := w.appendBatch(ctx, g, w.newImport(random))
		if err != nil {
			return err
		}
		g.consumerMutex.Lock()
		defer g.consumerMutex.Unlock()
		if _, err := w.consume(ctx, g); err != nil {
			return err
		}
		index, truncateTime = result.Index, time.Now()
		return w.truncate(ctx, g, result.Offset+1)
	})
	if err == nil {
		err = retryUntilSuccess(ctx, func() error { return r.checkFilesRemoved(g.ID(), index) })
	}
	if err != nil {
		return fmt.Errorf("import, truncate and remove a record of group %s within %v: %w", g.Name(), livenessTimeout, err)
	}
	r.report.update(func() { r.report.FileRemoval.addSample(time.Since(truncateTime)) })
	return nil
}

func (r *runner) checkFilesRemoved(groupID, throughIndex uint64) error {
	for _, m := range r.members {
		entries, err := os.ReadDir(filepath.Join(m.SideDirectory, sidestore.DirectoryName))
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if name, isPayload := sidestore.ParseFileName(entry.Name()); isPayload && name.GroupID == groupID && name.Index <= throughIndex {
				return fmt.Errorf("node %d still has %s", m.Index, name)
			}
		}
	}
	return nil
}

// readFinalState completes the history. The seal keeps an append with an
// unknown outcome from entering a log after it was copied.
func (w *workload) readFinalState(ctx context.Context) error {
	return w.visitGroups(ctx, func(ctx context.Context, g *group) error {
		if _, err := g.Seal(ctx, 0); err != nil {
			return fmt.Errorf("seal: %w", err)
		}
		if err := w.copyLog(ctx, g); err != nil {
			return fmt.Errorf("read the log from offset %d: %w", len(g.history.Log), err)
		}
		// A replica may lag, or move while it is read.
		return retryUntilSuccess(ctx, func() error { return w.readReplicas(ctx, g) })
	})
}

func (w *workload) readReplicas(ctx context.Context, g *group) error {
	ctx, cancel := context.WithTimeout(ctx, livenessTimeout/4)
	defer cancel()
	status, err := w.getStatus(ctx, g)
	if err != nil {
		return err
	}
	g.history.FirstOffset, g.history.Replicas = status.FirstOffset, nil
	for _, address := range status.Replicas {
		replica, err := w.readReplica(ctx, g, address)
		if err != nil {
			return fmt.Errorf("read the replica on %s: %w", address, err)
		}
		g.history.Replicas = append(g.history.Replicas, *replica)
	}
	return nil
}

// readReplica reads every retained byte of one replica.
func (w *workload) readReplica(ctx context.Context, g *group, address string) (*history.Replica, error) {
	options := client.ReadOptions{Follower: true, Address: address}
	status, err := g.GetStatus(ctx, options)
	if err != nil {
		return nil, err
	}
	if !status.Sealed {
		return nil, fmt.Errorf("it has not applied the seal, and its next offset is %d", status.NextOffset)
	}
	replica := &history.Replica{Address: address, FirstOffset: status.FirstOffset, Size: history.NewSize(status)}
	for offset := status.FirstOffset; offset < status.NextOffset; {
		records, err := w.readPageWithPayloads(ctx, g, offset, options)
		if err != nil {
			return nil, err
		}
		replica.Records, offset = append(replica.Records, records...), offset+uint64(len(records))
	}
	return replica, nil
}

// readPageWithPayloads also returns the records that precede an error.
func (w *workload) readPageWithPayloads(ctx context.Context, g *group, offset uint64, options client.ReadOptions) (records []history.Record, err error) {
	page, err := w.readPage(ctx, g, offset, options)
	for index, record := range page.Records {
		if record.Sideloaded {
			if record, err = w.readPayload(ctx, g, offset+uint64(index), options); err != nil {
				break
			}
		}
		records = append(records, record)
	}
	return records, err
}
