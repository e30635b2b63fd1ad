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
type diskBudget map[string]hostBudget

type hostBudget struct {
	limitBytes int64
	free       *semaphore.Weighted
}

// newDiskBudget gives this client an equal part of each host's budget. The
// default leaves half of the free space for the main store, and for files that
// are truncated but not unlinked yet.
func newDiskBudget(config Config, nodes []*api.NodeStatus) diskBudget {
	budget := diskBudget{}
	for _, node := range nodes {
		limitBytes := config.DiskBudgetBytes
		if limitBytes == 0 {
			limitBytes = int64(node.DiskAvailableBytes / 2)
		}
		limitBytes = max(limitBytes/int64(config.ClientCount), 1)
		host := getHost(node.Address)
		if known, ok := budget[host]; node.Live && (!ok || limitBytes < known.limitBytes) {
			budget[host] = hostBudget{limitBytes, semaphore.NewWeighted(limitBytes)}
		}
	}
	return budget
}

// footprint tracks the bytes that imports occupy on all replicas together.
type footprint struct {
	mutex                   sync.Mutex
	currentBytes, peakBytes int64
}

// add counts sizeBytes until the returned function is called, which also calls release.
func (f *footprint) add(sizeBytes int64, release func()) func() {
	f.change(sizeBytes)
	return func() {
		f.change(-sizeBytes)
		release()
	}
}

func (f *footprint) change(deltaBytes int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.currentBytes += deltaBytes
	f.peakBytes = max(f.peakBytes, f.currentBytes)
}

func getHost(address string) string {
	host, _, _ := net.SplitHostPort(address)
	if host == "localhost" || net.ParseIP(host).IsLoopback() {
		return "localhost"
	}
	return host
}

// reserve waits until sizeBytes fit on every replica. An import that exceeds a
// host's whole budget waits until it is the only one there.
func (b diskBudget) reserve(ctx context.Context, replicas []string, sizeBytes int64) (release func(), err error) {
	needed := map[string]int64{}
	for _, address := range replicas {
		host := getHost(address)
		if budget, ok := b[host]; ok {
			needed[host] = min(needed[host]+sizeBytes, budget.limitBytes)
		}
	}
	var acquired []string
	release = func() {
		for _, host := range acquired {
			b[host].free.Release(needed[host])
		}
	}
	// All callers acquire in the same order, so they cannot deadlock.
	for _, host := range slices.Sorted(maps.Keys(needed)) {
		if err := b[host].free.Acquire(ctx, needed[host]); err != nil {
			release()
			return nil, err
		}
		acquired = append(acquired, host)
	}
	return release, nil
}
