package cli

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/milvale/sidelog/internal/tools/bench"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func newBenchCommand(options *globalOptions) *cobra.Command {
	config := bench.NewConfig()
	var flood string
	command := newCommand("bench", "Measure import goodput and small-write latency, and check every result")
	command.Long = benchHelp
	command.Example = "  sidelog bench --duration 60s\n" +
		"  sidelog bench --imports-in-flight 0 --small-in-flight 16384\n" +
		"  sidelog bench --duration 30s --fault power-loss --fault-at 10s --fault-duration 5s"
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		config.Progress = command.ErrOrStderr()
		if err := applyLoadDefaults(command.Flags(), flood, &config); err != nil {
			return err
		}
		if command.Flags().Changed("addr") {
			config.Addresses, config.ClusterID = options.addresses, options.clusterID
		}
		if config.TLS, err = options.loadTLS(); err != nil {
			return err
		}
		if config.HasEmulatedLinks() && !devcluster.IsIsolated() {
			return rerunIsolated(command, config)
		}
		report, err := bench.Run(command.Context(), config)
		if report == nil {
			return err
		}
		return errors.Join(options.printBenchReport(command, report), err)
	}
	options.addClientFlags(command)
	addWorkloadFlags(command.Flags(), &config)
	command.Flags().StringVar(&flood, "flood", "", "import inline data: records (200 in flight, 4 to 255 KiB) or batches (16 in flight, 4 MB)")
	addBenchClusterFlags(command.Flags(), &config)
	command.AddCommand(newBenchMergeCommand(options), newBenchLinkCommand(options))
	return command
}

// rerunIsolated runs this command line again in a network namespace of its own.
func rerunIsolated(command *cobra.Command, config bench.Config) error {
	executable, err := os.Executable()
	if err := errors.Join(err, config.Validate()); err != nil {
		return err
	}
	child := exec.Command(executable, os.Args[1:]...)
	child.Stdout, child.Stderr = command.OutOrStdout(), command.ErrOrStderr()
	if err := devcluster.RunIsolated(command.Context(), child); err != nil {
		return fmt.Errorf("run the benchmark in a network namespace: %w", err)
	}
	return nil
}

// floodDefaults holds the flag defaults that each value of --flood changes.
var floodDefaults = map[string]map[string]string{
	"":        nil,
	"records": {"import-min-size": "4KiB", "import-max-size": "255KiB", "batch-record-size": "255KiB"},
	"batches": {"import-min-size": "4000000", "import-max-size": "4000000", "batch-record-size": "4000", "imports-in-flight": "16"},
}

// mixedDefaults holds the flag defaults that --mixed changes.
var mixedDefaults = map[string]string{
	"import-min-size": "1MiB", "medium-rate": "200", "burst-rate": "60000", "leader-read-rate": "2000", "consumers": "1", "slow-consumers": "4",
}

func applyLoadDefaults(flags *pflag.FlagSet, flood string, config *bench.Config) error {
	defaults, ok := floodDefaults[flood]
	if !ok {
		return fmt.Errorf("--flood %q is neither records nor batches", flood)
	}
	err := applyDefaults(flags, defaults)
	if config.IsMixed {
		err = errors.Join(err, applyDefaults(flags, mixedDefaults))
	}
	return errors.Join(err, applyFaultDefaults(flags, config))
}

// applyFaultDefaults lets an ongoing fault start after a baseline and last until the window ends.
func applyFaultDefaults(flags *pflag.FlagSet, config *bench.Config) error {
	traits := config.Fault.GetTraits()
	if traits.NeedsZones && !flags.Changed("nodes") {
		if err := flags.Set("nodes", "9"); err != nil {
			return err
		}
	}
	if !traits.IsOngoing {
		return nil
	}
	defaults := map[string]string{"nodes": "6", "ramp": "10s", "duration": "30s"}
	if traits.NeedsLinks {
		defaults["link-rate"] = "2000"
	}
	if traits.NeedsFaultLayer && config.ImportsInFlight > 0 {
		defaults["import-rate"] = "100"
	}
	if config.Fault.Kind == bench.FaultLeaderKills {
		defaults["small-timeout"] = "1m" // The wait of a write that times out is unknown.
	}
	err := applyDefaults(flags, defaults)
	if !flags.Changed("fault-at") {
		config.Fault.At = min(10*time.Second, config.Duration/3).Round(time.Second)
	}
	if !flags.Changed("fault-duration") {
		config.Fault.Duration = config.Duration - config.Fault.At
	}
	return err
}

func applyDefaults(flags *pflag.FlagSet, defaults map[string]string) (err error) {
	for name, value := range defaults {
		if !flags.Changed(name) {
			err = errors.Join(err, flags.Set(name, value))
		}
	}
	return err
}

func addWorkloadFlags(flags *pflag.FlagSet, c *bench.Config) {
	flags.Uint64Var(&c.Seed, "seed", c.Seed, "seed of the data and the traffic")
	flags.IntVar(&c.GroupCount, "groups", c.GroupCount, "number of groups")
	flags.Func("small-distribution", "`name` of the small writes' distribution over the groups: zipf (exponent 1.1, the default) or uniform", func(name string) error {
		if c.IsUniform = name == "uniform"; !c.IsUniform && name != "zipf" {
			return errors.New("expected zipf or uniform")
		}
		return nil
	})
	flags.Float64Var(&c.FiveReplicaShare, "five-replica-share", 0, "fraction of groups with 5 replicas")
	flags.DurationVar(&c.Duration, "duration", c.Duration, "length of the measured window")
	flags.DurationVar(&c.Idle, "idle", 3*time.Second, "first phase with 3,000 small writes per second, whose p99 sets the latency bound")
	flags.DurationVar(&c.BaselineIdleP99, "baseline-idle-p99", 0, "idle p99 of another release on the same machines; the bound uses the lower one")
	flags.DurationVar(&c.WarmUp, "warm-up", c.WarmUp, "small writes before anything is measured")
	flags.DurationVar(&c.SmallOnly, "small-only", c.SmallOnly, "measured phase of small writes before the imports start")
	flags.DurationVar(&c.Ramp, "ramp", c.Ramp, "imports before the window starts")

	flags.Float64Var(&c.SmallRate, "small-rate", c.SmallRate, "small writes per second, open loop")
	addSizeFlag(flags, &c.SmallBytes, "small-size", c.SmallBytes, "size of a small write, or its median")
	addSizeFlag(flags, &c.MeanSmallBytes, "small-size-mean", 0, "draw the sizes from a log-normal distribution with this mean")
	flags.IntVar(&c.SmallInFlight, "small-in-flight", 0, "keep this many small writes outstanding instead (closed loop)")
	flags.DurationVar(&c.SmallTimeout, "small-timeout", c.SmallTimeout, "latency above which a small write counts as failed")
	flags.Float64Var(&c.BurstRate, "burst-rate", 0, "small writes per second during bursts")
	flags.DurationVar(&c.BurstPeriod, "burst-period", c.BurstPeriod, "time from one burst to the next")
	flags.DurationVar(&c.BurstDuration, "burst-duration", c.BurstDuration, "length of a burst")

	flags.IntVar(&c.ImportsInFlight, "imports-in-flight", c.ImportsInFlight, "limit on concurrent imports; 0 for no imports")
	flags.Var((*rateValue)(&c.ImportRateMiB), "import-rate", "pace imports to this many MiB/s, or to a size such as 1GiB per second; 0 for unpaced")
	addSizeFlag(flags, &c.MinImportBytes, "import-min-size", c.MinImportBytes, "smallest import")
	addSizeFlag(flags, &c.MaxImportBytes, "import-max-size", c.MaxImportBytes, "largest import")
	addSizeFlag(flags, &c.BatchRecordBytes, "batch-record-size", 0, "send each import as one batch of records of this size")
	flags.Float64Var(&c.HotImportShare, "hot-import-share", c.HotImportShare, "fraction of imports sent to the 10 hottest groups")

	flags.BoolVar(&c.IsMixed, "mixed", false, "send records of 64 B to 64 MiB to the same hot groups, with bursts, leader reads and consumers")
	flags.Float64Var(&c.MediumRate, "medium-rate", 0, "records of 4 KiB to 1 MiB per second, open loop")

	flags.IntVar(&c.TailGroupCount, "tail-groups", c.TailGroupCount, "number of hottest groups to tail and check")
	flags.Float64Var(&c.ReadBackShare, "read-back-share", c.ReadBackShare, "fraction of imports to read back under load")
	flags.IntVar(&c.ConsumerCount, "consumers", 0, "number of readers that each download every import")
	flags.IntVar(&c.SlowConsumerCount, "slow-consumers", 0, "number of readers per client that each download one import at a time at 8 MiB/s")
	flags.StringVar(&c.NodeConsumers, "node-consumers", "", "`method` by which a consumer for each node saves its imports as files: link or download")
	flags.Float64Var(&c.LeaderReadRate, "leader-read-rate", 0, "linearizable reads of a group's last record per second")
	flags.DurationVar(&c.Retention, "retention", c.Retention, "time for which a replicated import is kept")
}

func addBenchClusterFlags(flags *pflag.FlagSet, c *bench.Config) {
	flags.IntVar(&c.NodeCount, "nodes", c.NodeCount, "number of local nodes")
	flags.StringVar(&c.Binary, "server-binary", "", "sidelog executable of the local nodes (default: this one)")
	flags.StringVar(&c.Directory, "dir", "", "parent of the temporary directory of local nodes and node consumers (default: the system's)")
	flags.StringVar(&c.SideDirectory, "side-dir", "", "parent of a second temporary directory, for the local nodes' side files")
	flags.BoolVar(&c.GenerateTLS, "tls", false, "secure the local nodes and the client with temporary certificates")
	flags.Func("serve-arg", "extra `argument` of each local node; repeatable", func(argument string) error {
		c.ServeArgs = append(c.ServeArgs, argument)
		return nil
	})
	cobra.CheckErr(flags.SetAnnotation("serve-arg", repeatable, []string{"true"}))
	addMemoryFlag(flags, &c.ServeArgs)
	addSizeFlag(flags, &c.PreloadBytes, "preload", 0, "mixed records to store before the load in the coldest tenth of the groups, which are never truncated")
	addSizeFlag(flags, &c.DiskBudgetBytes, "disk-budget", 0, "limit on stored imports per host (default: half of its free space)")
	flags.DurationVar(&c.ProbeDuration, "disk-probe", c.ProbeDuration, "time to measure the local disk with each of 5 methods; 0 to skip")
	flags.BoolVar(&c.SustainedProbe, "sustained-probe", false, "also overwrite as many bytes as the imports occupied, for as long as the window")
	flags.Float64Var(&c.DiskBandwidthMiB, "disk-bandwidth", 0, "MiB/s of all the cluster's disks together, instead of measuring it")

	flags.Float64Var(&c.Link.RateMbit, "link-rate", 0, "put each local node in a network namespace with a link of this many Mbit/s each way")
	flags.Float64Var(&c.ClientLinkRateMbit, "client-link-rate", 0, "Mbit/s of the client's link (default: a third of all nodes' links)")
	addSizeFlag(flags, &c.Link.BufferBytes, "link-buffer", c.Link.BufferBytes, "the switch's queue for each link")
	flags.DurationVar(&c.Link.Delay, "link-delay", 0, "delay of each link and direction; a round trip takes 4 times as long")
	flags.Float64Var(&c.LinkBandwidthMiB, "link-bandwidth", 0, "MiB/s of plain TCP on one node of an existing cluster; see 'bench link'")
	flags.Float64Var(&c.ClientBandwidthMiB, "client-bandwidth", 0, "MiB/s of plain TCP on all client machines together (default: unlimited)")

	flags.StringVar(&c.Fault.Kind, "fault", "", "inject a fault under load: "+strings.Join(bench.ListFaults(), ", "))
	flags.IntSliceVar(&c.Fault.NodeIndexes, "fault-nodes", nil, "indexes of the faulty nodes (default: the hottest group's leader)")
	flags.DurationVar(&c.Fault.At, "fault-at", c.Fault.At, "time of the fault in the window")
	flags.DurationVar(&c.Fault.Duration, "fault-duration", c.Fault.Duration, "length of the fault; a degraded node stays so until the window ends by default")
	flags.StringSliceVar(&c.DegradedAddresses, "degraded-nodes", nil, "addresses of nodes that you degrade yourself; goodput does not wait for them")

	flags.StringVar(&c.GroupPrefix, "group-prefix", c.GroupPrefix, "start of the names of the temporary groups")
	flags.IntVar(&c.ClientCount, "client-count", c.ClientCount, "number of bench processes that share the load")
	flags.IntVar(&c.ClientIndex, "client-index", 0, "index of this process, from 0")
	addStartTimeFlag(flags, &c.StartAt)
}

func addStartTimeFlag(flags *pflag.FlagSet, startAt *time.Time) {
	flags.Func("start-at", "`time` at which all machines start the load, in RFC 3339 or Unix seconds", func(text string) (err error) {
		if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
			*startAt = time.Unix(seconds, 0)
			return nil
		}
		*startAt, err = time.Parse(time.RFC3339, text)
		return err
	})
}

func newBenchLinkCommand(options *globalOptions) *cobra.Command {
	var probe bench.LinkProbe
	command := newCommand("link OWN_IP:PORT PEER_IP:PORT...", "Measure what plain TCP carries between machines, for --link-bandwidth")
	command.Long = "Run it on each machine at the same time. It sends test bytes to the peers and counts\n" +
		"those that they send; it closes connections from any other IP. The peers may include\n" +
		"the own address, so that all machines can use one list."
	command.Example = "  sidelog bench link 10.0.0.1:7500 10.0.0.{1..30}:7500 --start-at \"$UNIX_SECONDS\""
	command.RunE = func(command *cobra.Command, args []string) (err error) {
		addresses := make([]netip.AddrPort, len(args))
		for index, text := range args {
			if addresses[index], err = netip.ParseAddrPort(text); err != nil {
				return fmt.Errorf("address %q is not IP:PORT: %w", text, err)
			}
		}
		probe.Own, probe.Peers = addresses[0], addresses[1:]
		result, err := probe.Run(command.Context())
		if err != nil {
			return err
		}
		return options.printResult(command, result, "sent %.0f MiB/s, received %.0f MiB/s", result.SentMiBPerSecond, result.ReceivedMiBPerSecond)
	}
	command.Flags().DurationVar(&probe.Duration, "duration", 10*time.Second, "length of the measurement, after a tenth as much warm-up")
	addStartTimeFlag(command.Flags(), &probe.StartAt)
	return command
}

func newBenchMergeCommand(options *globalOptions) *cobra.Command {
	command := newCommand("merge FILE...", "Combine the --json reports of all clients of one run")
	command.RunE = func(command *cobra.Command, paths []string) error {
		parts := make([]bench.Measurements, len(paths))
		for index, path := range paths {
			var err error
			if parts[index], err = bench.ReadMeasurements(path); err != nil {
				return err
			}
		}
		report, err := bench.Merge(parts)
		if err != nil {
			return err
		}
		return options.printBenchReport(command, report)
	}
	return command
}

// printBenchReport returns an error if the run found any.
func (o *globalOptions) printBenchReport(command *cobra.Command, report *bench.Report) error {
	err := o.printRows(command, report, report.FormatRows())
	if report.VerifyErrorCount > 0 {
		return fmt.Errorf("%d checks failed:\n%s", report.VerifyErrorCount, strings.Join(report.Checks.Errors, "\n"))
	}
	return err
}
