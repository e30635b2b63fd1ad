package bench

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/milvale/sidelog/api"
)

// diskBudget limits the bytes that this client's imports occupy on each host,
// from before their first byte until their truncation.
type diskBudget struct {
	hosts map[string]hostBudget
	// isLocal means that all nodes share one disk, whatever their addresses.
	isLocal bool
}

type hostBudget struct {
	limitBytes int64
	free       *semaphore.Weighted
}

// newDiskBudget gives this client an equal part of each host's budget. The
// default leaves half of the free space for the main store, and for files that
// are truncated but not unlinked yet.
func newDiskBudget(config Config, nodes []*api.NodeStatus, isLocal bool) diskBudget {
	budget := diskBudget{map[string]hostBudget{}, isLocal}
	for _, node := range nodes {
		limitBytes := config.DiskBudgetBytes
		if limitBytes == 0 {
			limitBytes = int64(node.DiskAvailableBytes / 2)
		}
		limitBytes = max(limitBytes/int64(config.ClientCount), 1)
		host := budget.getHost(node.Address)
		if known, ok := budget.hosts[host]; node.Live && (!ok || limitBytes < known.limitBytes) {
			budget.hosts[host] = hostBudget{limitBytes, semaphore.NewWeighted(limitBytes)}
		}
	}
	return budget
}

// footprint tracks the bytes that imports occupy on all replicas together.
type footprint struct {
	mutex                   sync.Mutex
	currentBytes, peakBytes int64
}

// addImport returns a function that sets how many bytes of one import each of its replicas stores.
func (f *footprint) addImport(replicaCount int) (setStoredBytes func(int64)) {
	var countedBytes int64
	return func(storedBytes int64) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.currentBytes += (storedBytes - countedBytes) * int64(replicaCount)
		f.peakBytes, countedBytes = max(f.peakBytes, f.currentBytes), storedBytes
	}
}

func (b diskBudget) getHost(address string) string {
	host, _, _ := net.SplitHostPort(address)
	if b.isLocal || host == "localhost" || net.ParseIP(host).IsLoopback() {
		return "localhost"
	}
	return host
}

// reserve waits until sizeBytes fit on every replica. An import that exceeds a
// host's whole budget waits until it is the only one there.
func (b diskBudget) reserve(ctx context.Context, replicas []string, sizeBytes int64) (release func(), err error) {
	needed := map[string]int64{}
	for _, address := range replicas {
		host := b.getHost(address)
		if budget, ok := b.hosts[host]; ok {
			needed[host] = min(needed[host]+sizeBytes, budget.limitBytes)
		}
	}
	var acquired []string
	release = func() {
		for _, host := range acquired {
			b.hosts[host].free.Release(needed[host])
		}
	}
	// All callers acquire in the same order, so they cannot deadlock.
	for _, host := range slices.Sorted(maps.Keys(needed)) {
		if err := b.hosts[host].free.Acquire(ctx, needed[host]); err != nil {
			release()
			return nil, err
		}
		acquired = append(acquired, host)
	}
	return release, nil
}
