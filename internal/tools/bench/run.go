package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/localfile"
	"github.com/milvale/sidelog/internal/tools/bench/workload"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// Run runs one benchmark. Whatever happens, it stops the processes and deletes
// the data that it created. Wrong results are counted in the report; an error
// means that the run or its clean-up did not finish. The report is nil if the
// run did not.
func Run(ctx context.Context, config Config) (*Report, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	if os.Getenv("GOGC") == "" {
		// The generator's heap is small and turns over fast, and its collections would be measured as latency.
		defer debug.SetGCPercent(debug.SetGCPercent(400))
	}
	run := runLocal
	if len(config.Addresses) > 0 {
		run = func(ctx context.Context, config Config) (*Measurements, error) {
			return measureCluster(ctx, config, nil)
		}
	}
	measurements, err := run(ctx, config)
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("benchmark interrupted: %w", err)
	}
	if measurements == nil {
		return nil, err
	}
	return NewReport(*measurements), err
}

func runLocal(ctx context.Context, config Config) (measurements *Measurements, err error) {
	directory, err := localfile.CreateTemporaryDirectory(config.Directory, "sidelog-bench-")
	if err != nil {
		return nil, fmt.Errorf("create the data directory: %w", err)
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()

	// The probes measure the disk of the side files.
	sideDirectory := directory
	if config.SideDirectory != "" {
		if sideDirectory, err = localfile.CreateTemporaryDirectory(config.SideDirectory, "sidelog-bench-side-"); err != nil {
			return nil, fmt.Errorf("create the side directory: %w", err)
		}
		defer func() { err = errors.Join(err, os.RemoveAll(sideDirectory)) }()
	}

	var probes []DiskProbe
	runProbe := func(label string) error {
		if config.ImportsInFlight == 0 || config.ProbeDuration <= 0 || config.DiskBandwidthMiB > 0 {
			return nil
		}
		config.logProgress("measuring the disk under %s", sideDirectory)
		results, err := probeDisk(ctx, sideDirectory, label, config.ProbeDuration)
		probes = append(probes, results...)
		return err
	}
	if err := runProbe("before"); err != nil {
		return nil, err
	}
	if measurements, err = measureLocalCluster(ctx, config, directory, sideDirectory); err != nil {
		return nil, err
	}
	err = runProbe("after")
	measurements.DiskProbes = probes
	if err == nil && config.SustainedProbe {
		config.logProgress("overwriting %d MiB for %v", measurements.PeakImportBytes/workload.Mebibyte, config.Duration)
		measurements.SustainedDiskMiBPerSecond, err = probeSustained(ctx, sideDirectory, measurements.PeakImportBytes, config.Duration)
	}
	return measurements, err
}

func measureLocalCluster(ctx context.Context, config Config, directory, sideDirectory string) (*Measurements, error) {
	var network *devcluster.Network
	nodeIPs := []string{"127.0.0.1"}
	if config.HasEmulatedLinks() {
		var err error
		if network, err = devcluster.NewNetwork(config.NodeCount, config.Link, config.getClientLink()); err != nil {
			return nil, err
		}
		defer network.Close()
		config.LinkBandwidthMiB, config.ClientBandwidthMiB = config.Link.GetTCPBandwidthMiB(), config.getClientLink().GetTCPBandwidthMiB()
		for index := range config.NodeCount {
			nodeIPs = append(nodeIPs, devcluster.GetNetworkIP(index))
		}
	}
	if config.GenerateTLS {
		certDirectory := filepath.Join(directory, "certs")
		var err error
		if config.TLS, err = generateCertificates(certDirectory, nodeIPs); err != nil {
			return nil, fmt.Errorf("generate certificates: %w", err)
		}
		config.ServeArgs = append([]string{"--cert-dir", certDirectory}, config.ServeArgs...)
	}
	if config.Directory = directory; config.NodeConsumers == ConsumersLink {
		config.Directory = filepath.Join(directory, "export")
		config.ServeArgs = append([]string{"--export-dir", config.Directory}, config.ServeArgs...)
	}
	config.logProgress("starting %d nodes", config.NodeCount)
	cluster, err := devcluster.Start(ctx, devcluster.Config{
		Binary: config.Binary, Directory: directory, SideDirectory: sideDirectory, NodeCount: config.NodeCount, ExtraArgs: config.ServeArgs,
		FaultLayer: config.Fault.GetTraits().NeedsFaultLayer, FaultSeed: config.Seed, TLS: config.TLS, Network: network,
		ConfigureNode: func(index int, _ string) (options devcluster.NodeOptions, _ error) {
			if config.Fault.GetTraits().NeedsZones {
				options.ExtraArgs = []string{"--zone", devcluster.GetZone(index)}
			}
			return options, nil
		},
	})
	if err != nil {
		return nil, err
	}
	defer cluster.Kill()
	config.Addresses = cluster.Addresses()
	measurements, err := measureCluster(ctx, config, cluster)
	if err != nil {
		return nil, errors.Join(err, findCrashes(cluster))
	}
	checks := checkRecorder{checks: measurements.Checks}
	checks.recordError(nil, findCrashes(cluster))
	if config.Fault.Kind != "" {
		config.logProgress("stopping the nodes and running fsck")
		checks.recordError(nil, cluster.Stop())
		checks.recordError(nil, visitAll(ctx, cluster.Nodes, func(ctx context.Context, node *devcluster.Node) error {
			_, err := RunFsck(ctx, node.Command[0], node.Directory)
			if err == nil {
				checks.update(func(checks *Checks) { checks.FsckNodeCount++ })
			}
			return err
		}))
	}
	measurements.Checks = checks.checks
	return measurements, ctx.Err()
}

// findCrashes reports each node that is not running, with the end of its log.
func findCrashes(cluster *devcluster.Cluster) error {
	var crashes []error
	for _, node := range cluster.Nodes {
		if !node.IsRunning() {
			crashes = append(crashes, fmt.Errorf("node %s is not running; its log ends with:\n%s", node.Address, node.ReadLogTail()))
		}
	}
	return errors.Join(crashes...)
}

// measureCluster runs the load and the checks. cluster is nil for an existing cluster.
func measureCluster(ctx context.Context, config Config, cluster *devcluster.Cluster) (measurements *Measurements, err error) {
	c, err := client.New(client.Config{Addresses: config.Addresses, ClusterID: config.ClusterID, TLS: config.TLS})
	if err != nil {
		return nil, err
	}
	defer c.Close()
	statusContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	status, err := c.GetClusterStatus(statusContext)
	if err != nil {
		return nil, fmt.Errorf("get the cluster's status: %w", err)
	}
	d, nodes := newDriver(config, c), listCurrentNodes(status)
	d.budget, d.monitor = newDiskBudget(config, nodes, cluster != nil), newMonitor(c, config.GetWindow(), nodes, config.ClientCount)
	d.clusterVersion = status.ClusterVersion
	d.monitor.setDegradedNodes(config.DegradedAddresses)
	if cluster == nil {
		defer func() {
			config.logProgress("deleting groups %s*", d.namePrefix)
			err = errors.Join(err, d.deleteGroups(context.WithoutCancel(ctx)))
		}()
	}

	config.logProgress("creating %d groups", len(config.ListGroups()))
	createTime := time.Now()
	if err := d.createGroups(ctx); err != nil {
		return nil, err
	}
	measurements = &Measurements{Config: config, CreateSeconds: time.Since(createTime).Seconds()}
	if config.PreloadBytes > 0 {
		config.logProgress("preloading %d MiB", config.PreloadBytes/workload.Mebibyte)
		if err := d.preloadGroups(ctx); err != nil {
			return nil, err
		}
	}
	if config.NodeConsumers != "" {
		var directory string
		if directory, err = localfile.CreateTemporaryDirectory(config.Directory, "sidelog-consumers-"); err != nil {
			return nil, fmt.Errorf("create the node consumers' directory: %w", err)
		}
		defer func() {
			for _, consumer := range d.nodeConsumers {
				consumer.client.Close()
			}
			err = errors.Join(err, os.RemoveAll(directory))
		}()
		if err := d.startNodeConsumers(ctx, directory); err != nil {
			return nil, err
		}
	}
	if err := d.runLoad(ctx, cluster, measurements); err != nil {
		return nil, err
	}
	config.logProgress("reading back")
	d.checkCluster(ctx)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	d.checks.update(func(checks *Checks) { measurements.Checks = *checks })
	return measurements, nil
}

// runLoad returns once the load and everything that accompanies it have stopped.
func (d *driver) runLoad(ctx context.Context, cluster *devcluster.Cluster, measurements *Measurements) error {
	start := time.Now()
	if !d.config.StartAt.IsZero() {
		if start.After(d.config.StartAt) {
			return fmt.Errorf("set-up ended %v after the start time %s", start.Sub(d.config.StartAt), d.config.StartAt.Format(time.RFC3339))
		}
		start = start.Add(d.config.StartAt.Sub(start)) // Keeps the monotonic clock reading.
	}
	window := d.config.GetWindow()
	d.config.logProgress("running the load for %d s; the last %v are measured", window.To, d.config.Duration)
	generator := workload.NewGenerator(d.config.Config, start)

	loadContext, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	d.renewAppendContext(loadContext)
	d.repeat(loadContext, time.Second, d.renewAppendContext)
	d.startTails(loadContext)
	// Truncation stops with the window, which leaves files to verify. A request
	// is not canceled, since it could then take effect during the checks.
	windowContext, cancel := context.WithDeadline(loadContext, start.Add(time.Duration(window.To)*time.Second))
	defer cancel()
	d.repeat(windowContext, truncationInterval, func(context.Context) { d.truncateGroups(ctx) })
	d.repeat(loadContext, time.Second, d.monitor.refreshDeadNodes)
	d.reads.windowStart = start.Add(time.Duration(window.From) * time.Second)
	d.tasks.Go(func() {
		generator.RunArrivals(windowContext, d.config.LeaderReadRate, func(number int, due time.Time) {
			d.tasks.Go(func() { d.readFromLeader(ctx, d.getGroup(number), due) })
		})
	})

	var observers sync.WaitGroup
	var faultErr error
	observers.Go(func() { d.monitor.run(loadContext, start) })
	observers.Go(func() { measurements.ClientCPUCores = measureOwnCPU(loadContext, start, window) })
	if d.config.NodeConsumers != "" {
		observers.Go(func() {
			measurements.SmallOnlyIO = measureMachineIO(loadContext, start, d.config.GetSmallOnlySpan())
			measurements.WindowIO = measureMachineIO(loadContext, start, window)
		})
	}
	if d.config.Fault.Kind != "" {
		observers.Go(func() {
			if measurements.Fault, faultErr = d.runFault(ctx, cluster, generator, start); faultErr != nil {
				stopLoad()
			}
		})
	}
	measurements.Seconds = generator.Run(loadContext, d)
	observers.Wait()
	stopLoad()
	d.tasks.Wait()

	measurements.ClusterSeconds, measurements.Nodes = d.monitor.seconds, d.monitor.nodes
	measurements.Reads, measurements.PeakImportBytes = d.reads.reads, d.footprint.peakBytes
	if err := generator.GetFirstError(); err != nil {
		measurements.FirstRequestError = err.Error()
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return faultErr
}

// measureOwnCPU returns the mean number of cores that this process uses in the window.
func measureOwnCPU(ctx context.Context, start time.Time, window workload.Span) float64 {
	readSeconds := func(second int) float64 {
		workload.SleepUntil(ctx, start.Add(time.Duration(second)*time.Second))
		var usage unix.Rusage
		_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It cannot fail for RUSAGE_SELF.
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	}
	before := readSeconds(window.From)
	return (readSeconds(window.To) - before) / window.GetSeconds()
}
