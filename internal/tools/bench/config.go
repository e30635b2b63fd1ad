// Package bench measures a sidelog cluster under the load of package workload,
// with readers and truncation running, and checks every result.
package bench

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/tools/bench/workload"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// Config describes one run. The fields in its JSON form, except the client
// index, are equal for all clients of a run.
type Config struct {
	workload.Config
	// FiveReplicaShare is the fraction of groups with 5 replicas instead of 3.
	FiveReplicaShare float64 `json:"five_replica_share"`
	// TailGroupCount is the number of hottest groups that are tailed and checked.
	TailGroupCount int `json:"tail_groups"`
	// ReadBackShare is the fraction of imports that are read back during the run.
	ReadBackShare float64 `json:"read_back_share"`
	// ConsumerCount is the number of further readers that each download every import.
	ConsumerCount int `json:"consumers"`
	// SlowConsumerCount is the number of readers that each download one import at a time, slowly.
	SlowConsumerCount int `json:"slow_consumers"`
	// NodeConsumers, if set, is how a consumer for each node saves that node's imports: ConsumersLink or ConsumersDownload.
	// An import then counts as replicated once the consumers have it.
	NodeConsumers string `json:"node_consumers,omitempty"`
	// LeaderReadRate is the linearizable reads of a group's last record per second.
	LeaderReadRate float64 `json:"leader_read_rate"`
	// BatchRecordBytes, if positive, sends each import as one inline batch of records of this size.
	BatchRecordBytes int64 `json:"batch_record_bytes"`
	// Retention is the time between an import's replication and its truncation.
	Retention time.Duration `json:"retention_ns"`
	// PreloadBytes is the size of the mixed records that are stored before the load and never truncated.
	PreloadBytes int64 `json:"preload_bytes,omitempty"`
	// DiskBudgetBytes limits the imports stored on one host, whose nodes are
	// assumed to share a disk. 0 means half of that host's free space.
	DiskBudgetBytes int64 `json:"disk_budget_bytes"`
	// DiskBandwidthMiB, if positive, is the write bandwidth of all the cluster's
	// disks together. It replaces the probe, which needs a local cluster.
	DiskBandwidthMiB float64 `json:"disk_bandwidth_mib"`
	// LinkBandwidthMiB, if positive, is what plain TCP carries in each direction of
	// one node's link, and ClientBandwidthMiB that of all clients' links together.
	LinkBandwidthMiB   float64 `json:"link_bandwidth_mib"`
	ClientBandwidthMiB float64 `json:"client_bandwidth_mib"`
	// Link, if it has a rate, is emulated for each local node, and sets both bandwidths.
	Link devcluster.Link `json:"link"`
	// ClientLinkRateMbit, if positive, is the rate of this process's emulated link.
	ClientLinkRateMbit float64 `json:"-"`
	// BaselineIdleP99, if positive, is another release's idle p99. The latency bound uses the lower one.
	BaselineIdleP99 time.Duration `json:"baseline_idle_p99_ns"`
	// StartAt, if set, is when the load starts. Several clients need it.
	StartAt time.Time `json:"start_at,omitzero"`
	// GroupPrefix starts the name of each group. A random token follows it.
	GroupPrefix string `json:"-"`

	// Addresses selects an existing cluster. Without it, the fields below apply.
	Addresses []string    `json:"-"`
	ClusterID uint64      `json:"-"`
	TLS       *tls.Config `json:"-"`
	// DegradedAddresses lists nodes with a fault that the operator injects. Goodput does not wait for their replicas.
	DegradedAddresses []string `json:"-"`

	NodeCount int `json:"-"`
	// Binary is the sidelog executable. The default is the running one.
	Binary string `json:"-"`
	// Directory is the parent of the temporary directory, which holds the local nodes and the node consumers' files.
	Directory string `json:"-"`
	// GenerateTLS secures the nodes and the client with temporary certificates.
	GenerateTLS bool `json:"-"`
	// SideDirectory, if set, is the parent of a temporary directory for the local nodes' side directories.
	SideDirectory string `json:"side_directory,omitempty"`
	// ServeArgs are added to each node's command line.
	ServeArgs []string `json:"-"`
	// ProbeDuration is the time spent on each method of the disk probe. 0 disables it.
	ProbeDuration time.Duration `json:"-"`
	// SustainedProbe adds a probe with the duration and the disk footprint of the window.
	SustainedProbe bool        `json:"-"`
	Fault          FaultConfig `json:"-"`

	// Progress receives one line for each step.
	Progress io.Writer `json:"-"`
}

// FaultConfig schedules a fault on local nodes.
type FaultConfig struct {
	// Kind is one of ListFaults, or empty for no fault.
	Kind string
	// NodeIndexes defaults to the leader of the hottest group.
	NodeIndexes []int
	// At is measured from the start of the window.
	At       time.Duration
	Duration time.Duration
}

// NewConfig returns the main job on 3 local nodes.
func NewConfig() Config {
	return Config{
		Config: workload.NewConfig(), TailGroupCount: 32, ReadBackShare: 0.02, Retention: time.Second,
		GroupPrefix: "bench", NodeCount: 3, ProbeDuration: 500 * time.Millisecond, Link: devcluster.Link{BufferBytes: workload.Mebibyte},
		Fault: FaultConfig{At: 2 * time.Second, Duration: 3 * time.Second}, Progress: io.Discard,
	}
}

// Validate reports every parameter that is out of range.
func (c Config) Validate() error {
	problems := []error{c.Config.Validate(), api.ValidateName("group prefix", c.GroupPrefix)}
	require := func(valid bool, format string, args ...any) {
		if !valid {
			problems = append(problems, fmt.Errorf(format, args...))
		}
	}
	isLocal := len(c.Addresses) == 0
	require(c.FiveReplicaShare >= 0 && c.FiveReplicaShare <= 1, "five-replica share %g is not in [0, 1]", c.FiveReplicaShare)
	require(c.ReadBackShare >= 0 && c.ReadBackShare <= 1, "read-back share %g is not in [0, 1]", c.ReadBackShare)
	require(min(c.ConsumerCount, c.SlowConsumerCount) >= 0, "consumer count %d or slow consumer count %d is negative", c.ConsumerCount, c.SlowConsumerCount)
	if c.NodeConsumers != "" {
		require(c.NodeConsumers == ConsumersLink || c.NodeConsumers == ConsumersDownload, "node consumers %q is neither link nor download", c.NodeConsumers)
		require(c.BatchRecordBytes == 0 && c.ClientCount <= 1 && !c.HasEmulatedLinks() && c.SmallOnly > 0,
			"node consumers need imports of whole files, one client, no link rate and a small-only phase")
	}
	require(c.LeaderReadRate >= 0 && c.LeaderReadRate <= 1e6, "leader read rate %g is not in [0, 1e6]", c.LeaderReadRate)
	require(c.BatchRecordBytes == 0 || c.BatchRecordBytes >= api.MaxBatchBytes/api.MaxBatchRecords && c.MaxImportBytes <= api.MaxBatchBytes,
		"batches need a record size of at least %d bytes and a maximum import size of at most %d, not %d and %d",
		api.MaxBatchBytes/api.MaxBatchRecords, api.MaxBatchBytes, c.BatchRecordBytes, c.MaxImportBytes)
	require(c.ClientCount <= 1 || !isLocal && !c.StartAt.IsZero(), "client count %d needs the address of a cluster and a start time", c.ClientCount)
	require(!c.GenerateTLS || isLocal && c.TLS == nil, "temporary certificates need a local cluster and no certificate directory")
	require(!c.GenerateTLS || !c.Fault.GetTraits().NeedsFaultLayer, "fault %s does not work with TLS", c.Fault.Kind)
	require(!isLocal || c.NodeCount >= 3, "node count %d is below 3", c.NodeCount)
	require(!isLocal || c.NodeCount >= 5 || c.FiveReplicaShare == 0, "five-replica share %g needs 5 nodes, not %d", c.FiveReplicaShare, c.NodeCount)
	for _, rate := range []float64{c.Link.RateMbit, c.ClientLinkRateMbit, c.LinkBandwidthMiB, c.ClientBandwidthMiB} {
		require(rate == 0 || rate >= 1 && rate <= 1e6, "link rate or bandwidth %g is not in [1, 1e6]", rate)
	}
	if c.HasEmulatedLinks() {
		require(isLocal && c.NodeCount <= devcluster.MaxNetworkNodeCount, "a link rate needs a local cluster of at most %d nodes", devcluster.MaxNetworkNodeCount)
		require(c.Link.BufferBytes >= 128<<10 && c.Link.BufferBytes <= 1<<30, "link buffer of %d bytes is not in [128 KiB, 1 GiB]", c.Link.BufferBytes)
		require(c.Link.Delay >= 0, "link delay %v is negative", c.Link.Delay)
	} else {
		require(c.Link.Delay == 0 && c.ClientLinkRateMbit == 0, "a link delay or a client link rate needs a link rate")
	}
	if fault := c.Fault; fault.Kind != "" {
		traits, end := fault.GetTraits(), fault.At+fault.Duration
		require(traits.inject != nil, "fault %q is not one of %q", fault.Kind, ListFaults())
		require(!traits.NeedsLinks || c.HasEmulatedLinks(), "fault %q needs a link rate", fault.Kind)
		require(!traits.ChoosesNodes || len(fault.NodeIndexes) <= 1, "fault %q takes at most 1 node, not %d", fault.Kind, len(fault.NodeIndexes))
		require(isLocal, "fault %q needs a local cluster", fault.Kind)
		require(fault.At >= 0 && fault.Duration >= 0 && (end < c.Duration || end == c.Duration && traits.IsOngoing),
			"a fault at %v that lasts %v does not end within the duration %v", fault.At, fault.Duration, c.Duration)
		for _, index := range fault.NodeIndexes {
			require(index >= 0 && index < c.NodeCount, "fault node %d is not in [0, node count %d)", index, c.NodeCount)
		}
	}
	return errors.Join(problems...)
}

// isSelected spreads a share evenly over the indexes 0, 1, 2 and so on.
func isSelected(index int, share float64) bool {
	return int(float64(index+1)*share) > int(float64(index)*share)
}

func (c Config) logProgress(format string, args ...any) {
	fmt.Fprintf(c.Progress, format+"\n", args...)
}
