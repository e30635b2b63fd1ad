// Package memory divides a node's one memory budget into shares, and keeps the
// process within it (I8).
//
// Each kind of buffer has its own share, so clients cannot take the memory of
// replication, truncation or recovery, and a holder of one share never waits for
// more of the same. What no share takes is left to the replicas' state, the
// runtime and the garbage that awaits collection.
package memory

import (
	"cmp"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"
)

const (
	// MinBudgetBytes gives each share room for the largest item that it must hold.
	MinBudgetBytes = 512 << 20
	// defaultBudgetBytes is the largest default, before the subscriptions and replicas are added.
	defaultBudgetBytes = 2 << 30
	// subscriptionBytes is what the default adds, if the machine has room, so that a node
	// reaches its default limit on subscriptions. Four fifths of it go to the share Clients.
	subscriptionBytes = 80 << 20
	// replicaBytes is what a replica adds to the default, the collector's headroom included.
	replicaBytes = 17 << 10
	// shareDenominator is the unit of shareNumerators.
	shareDenominator = 64
)

// Share names a part of the budget.
type Share int

const (
	// Clients holds the clients' connections, calls, requests and responses. It grows with the budget.
	Clients Share = iota
	// Routes holds the cached routes. It grows with the budget too, and is a sixth of a unit.
	Routes

	// The remaining shares are queues inside the node. They stop growing at
	// defaultBudgetBytes, because a longer queue only adds latency.

	// Appends holds the appends that are accepted and not yet answered.
	Appends
	// Uploads holds the payload chunks that come from clients.
	Uploads
	// PeerSends holds the frames that are queued for peers.
	PeerSends
	// PeerReceives holds the frames from peers until a worker has taken them.
	PeerReceives
	// PeerPayloads holds the payload chunks that peers send or fetch.
	PeerPayloads
	// Backlog holds the entries that await the main store's sync.
	Backlog
	// CatchUp holds the entries that are read for lagging followers.
	CatchUp
	// MainStore holds the main store's memtables, caches and indexes.
	MainStore
	// Producers holds the groups' producer tables.
	Producers
	shareCount
)

var shareNumerators = [shareCount]int64{
	Clients: 23, Appends: 2, Uploads: 7,
	PeerSends: 3, PeerReceives: 2, PeerPayloads: 3, Backlog: 2, CatchUp: 2, MainStore: 6, Producers: 1,
}

// Budget is the resident memory that a node may use. The zero value is a budget of 2 GiB.
type Budget struct {
	// baseBytes is what the shares divide.
	baseBytes int64
	// maxBytes, if it exceeds baseBytes, is how far the subscriptions and replicas may raise the limit.
	maxBytes int64
	// isFull is set by TuneCollector, and shared by all copies of the Budget.
	isFull *atomic.Bool
}

// NewBudget returns a budget of totalBytes. For 0 it returns the default: half of
// the machine's or cgroup's memory, but at most 2 GiB plus what subscriptions and replicas need.
func NewBudget(totalBytes int64) (Budget, error) {
	switch {
	case totalBytes == 0:
		return newDefaultBudget(getMachineBytes()), nil
	case totalBytes < MinBudgetBytes:
		return Budget{}, fmt.Errorf("--memory is %s, expected at least %s",
			humanize.IBytes(uint64(max(totalBytes, 0))), humanize.IBytes(MinBudgetBytes))
	default:
		return Budget{baseBytes: totalBytes, isFull: new(atomic.Bool)}, nil
	}
}

func newDefaultBudget(machineBytes int64) Budget {
	maxBytes := max(machineBytes/2, MinBudgetBytes)
	return Budget{baseBytes: min(maxBytes, defaultBudgetBytes), maxBytes: maxBytes, isFull: new(atomic.Bool)}
}

// getMachineBytes returns the smaller of the machine's memory and the cgroup's limit.
func getMachineBytes() int64 {
	machineBytes := uint64(math.MaxInt64)
	for _, getLimit := range []memlimit.Provider{memlimit.FromSystem, memlimit.FromCgroup} {
		if limitBytes, err := getLimit(); err == nil && limitBytes > 0 {
			machineBytes = min(machineBytes, limitBytes)
		}
	}
	return int64(machineBytes)
}

// IsFull reports whether the live memory exceeds three quarters of the budget. State that stays in memory must then not grow.
func (b Budget) IsFull() bool { return b.isFull != nil && b.isFull.Load() }

// GetLimitBytes returns the resident memory that a node with replicaCount replicas may use.
func (b Budget) GetLimitBytes(replicaCount int) int64 {
	baseBytes := cmp.Or(b.baseBytes, defaultBudgetBytes)
	return max(baseBytes, min(baseBytes+subscriptionBytes+int64(replicaCount)*replicaBytes, b.maxBytes))
}

// GetShareBytes returns the size of share, which never changes while the node runs.
func (b Budget) GetShareBytes(share Share) int64 {
	baseBytes, addedBytes := cmp.Or(b.baseBytes, defaultBudgetBytes), int64(0)
	switch share {
	case Routes:
		return baseBytes / shareDenominator / 6
	case Clients:
		addedBytes = (b.GetLimitBytes(0) - baseBytes) / 5 * 4
	}
	if share >= Appends {
		baseBytes = min(baseBytes, defaultBudgetBytes)
	}
	return baseBytes/shareDenominator*shareNumerators[share] + addedBytes
}

const (
	minDescriptorCount = 256
	// maxDescriptorCount stands for an unlimited count.
	maxDescriptorCount = 1 << 20
)

// DescriptorBudget divides the process's limit on file descriptors (I8). What it
// does not name is left to side files and to the connections that the node dials.
type DescriptorBudget struct {
	// ClientCount and PeerCount limit the accepted connections that are admitted, and PendingCount all others.
	ClientCount, PeerCount, PendingCount int
	// UploadCount limits the uploads, which each have a file and connections to followers.
	UploadCount int
	// DownloadCount limits the side files that are open for clients' reads.
	DownloadCount int
	// MainStoreCount limits the files that the main store keeps open.
	MainStoreCount int
}

// GetDescriptorBudget divides RLIMIT_NOFILE, which the Go runtime has raised to its hard limit.
// With an error it returns the budget of the smallest supported limit.
func GetDescriptorBudget() (DescriptorBudget, error) {
	var limit unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	if err == nil && limit.Cur < minDescriptorCount {
		err = fmt.Errorf("the limit on open files (ulimit -n) is %d, expected at least %d", limit.Cur, minDescriptorCount)
	}
	count := int(min(max(limit.Cur, minDescriptorCount), maxDescriptorCount))
	return DescriptorBudget{
		ClientCount: count / 4, PeerCount: count / 6, PendingCount: count / 8, UploadCount: count / 32, MainStoreCount: count / 8,
		DownloadCount: count / 16,
	}, err
}
