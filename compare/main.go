// Command compare runs sidelog, dragonboat and NATS JetStream on one workload,
// prints a table, and writes the results as JSON and as an SVG chart.
//
// Each system runs as 3 processes on the loopback interface, and syncs every
// commit before it acknowledges it. README.md lists the settings.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/milvale/sidelog/internal/tools/bench/workload"
)

const nodeCount = 3

// options are the command-line flags.
type options struct {
	systems         []string
	base            workload.Config
	importRates     []float64
	pacedInFlight   int
	unpacedInFlight []int
	smallRates      []int
	smallInFlight   []int
	repeatCount     int
	chunkKiB        int
	dataDirectory   string
	outputDirectory string
}

// point is one workload that every system runs.
type point struct {
	name     string
	workload workload.Config
}

// result is the outcome of one system at one point.
type result struct {
	System   string          `json:"system"`
	Point    string          `json:"point"`
	Repeat   int             `json:"repeat"`
	Workload workload.Config `json:"workload"`
	workload.Summary
	ElectionCount int64   `json:"election_count"`
	MaxRSSMiB     float64 `json:"max_rss_mib"`
	// DiskMiBPerSecond is the disk's bandwidth, which sidelog's runs measure.
	DiskMiBPerSecond *float64 `json:"disk_mib_per_s,omitempty"`
	// Error is set if the run did not finish or failed a check.
	Error string `json:"error,omitempty"`
}

// runner measures one system, with its data in directory.
type runner func(ctx context.Context, config workload.Config, directory string) (result, error)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	if len(os.Args) == 2 && os.Args[1] == nodeArgument {
		err = runNode(ctx)
	} else {
		err = runComparison(ctx, parseOptions(os.Args[1:]))
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "compare:", err)
		os.Exit(1)
	}
}

func parseOptions(args []string) options {
	o := options{base: workload.NewConfig()}
	o.base.WarmUp = 2 * time.Second
	flags := pflag.NewFlagSet("compare", pflag.ExitOnError)
	flags.StringSliceVar(&o.systems, "systems", []string{"sidelog", "dragonboat", tanSystem, "nats"}, "systems to run")
	flags.IntVar(&o.base.GroupCount, "groups", 200, "number of groups")
	flags.DurationVar(&o.base.Duration, "duration", 20*time.Second, "measured window of each run")
	flags.DurationVar(&o.base.Ramp, "ramp", 4*time.Second, "imports before the window starts")
	flags.Float64Var(&o.base.SmallRate, "small-rate", o.base.SmallRate, "small writes per second beside the imports")
	flags.Float64SliceVar(&o.importRates, "import-rates", []float64{50, 100, 200, 400}, "paced points, in MiB/s; 0 for none")
	flags.IntVar(&o.pacedInFlight, "paced-in-flight", 16, "limit on concurrent imports at the paced points")
	flags.IntSliceVar(&o.unpacedInFlight, "unpaced-in-flight", []int{16, 200}, "unpaced points, in concurrent imports; 0 for none")
	flags.IntSliceVar(&o.smallRates, "small-only-rates", []int{20000, 150000}, "open-loop points without imports, in writes per second; 0 for none")
	flags.IntSliceVar(&o.smallInFlight, "small-only-in-flight", []int{16384}, "closed-loop points without imports, in outstanding writes; 0 for none")
	flags.IntVar(&o.repeatCount, "repeats", 1, "runs of each system at each point, alternating between the systems")
	flags.IntVar(&o.chunkKiB, "chunk-kib", 1024, "size of the pieces into which dragonboat and NATS split an import")
	flags.StringVar(&o.dataDirectory, "dir", "", "parent of the temporary data directories (default: the system's)")
	flags.StringVar(&o.outputDirectory, "output-dir", "results", "directory for compare.json and compare.svg")
	_ = flags.Parse(args) // It exits on an error.
	return o
}

func (o options) listPoints() ([]point, error) {
	var points []point
	var problems []error
	add := func(value float64, format string, change func(*workload.Config)) {
		if value != 0 {
			config := o.base
			change(&config)
			points, problems = append(points, point{fmt.Sprintf(format, value), config}), append(problems, config.Validate())
		}
	}
	for _, rate := range o.importRates {
		add(rate, "import %g MiB/s", func(c *workload.Config) { c.ImportRateMiB, c.ImportsInFlight = rate, o.pacedInFlight })
	}
	for _, count := range o.unpacedInFlight {
		add(float64(count), "%g imports in flight", func(c *workload.Config) { c.ImportsInFlight = count })
	}
	for _, rate := range o.smallRates {
		add(float64(rate), "%.0f writes/s", func(c *workload.Config) { c.ImportsInFlight, c.SmallRate = 0, float64(rate) })
	}
	for _, count := range o.smallInFlight {
		add(float64(count), "%.0f writes in flight", func(c *workload.Config) { c.ImportsInFlight, c.SmallInFlight = 0, count })
	}
	if o.chunkKiB <= 0 || o.base.GroupCount < nodeCount {
		problems = append(problems, fmt.Errorf("expected a positive chunk size and at least %d groups, got %d KiB and %d", nodeCount, o.chunkKiB, o.base.GroupCount))
	}
	return points, errors.Join(problems...)
}

func (o options) newRunner(ctx context.Context, system, directory string) (runner, error) {
	switch system {
	case "sidelog":
		return newSidelogRunner(ctx, directory)
	case "dragonboat", tanSystem:
		return newDragonboatRunner(system, o.chunkKiB<<10), nil
	case "nats":
		return newNATSRunner(o.chunkKiB << 10), nil
	}
	return nil, fmt.Errorf("unknown system %q, expected sidelog, dragonboat, dragonboat-tan or nats", system)
}

func runComparison(ctx context.Context, o options) (err error) {
	points, err := o.listPoints()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(o.outputDirectory, 0o755); err != nil {
		return err
	}
	directory, err := os.MkdirTemp(o.dataDirectory, "sidelog-compare-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	runners := map[string]runner{}
	for _, system := range o.systems {
		if runners[system], err = o.newRunner(ctx, system, directory); err != nil {
			return err
		}
	}

	var results []result
	defer func() { err = errors.Join(err, printTable(os.Stdout, results), findFailures(results)) }()
	for repeat := range o.repeatCount {
		for _, point := range points {
			for _, system := range o.systems {
				fmt.Fprintf(os.Stderr, "%s: %s\n", system, point.name)
				config := point.workload
				if system == tanSystem {
					config.GroupCount = min(config.GroupCount, maxTanGroupCount)
				}
				r, err := runPoint(ctx, runners[system], config, directory)
				if ctx.Err() != nil {
					return ctx.Err()
				}
				if err != nil {
					r.Error = err.Error()
				}
				r.System, r.Point, r.Repeat, r.Workload = system, point.name, repeat, config
				results = append(results, r)
				// Writing after each run keeps the results of an interrupted comparison.
				if err := writeResults(o.outputDirectory, results); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func runPoint(ctx context.Context, run runner, config workload.Config, parent string) (result, error) {
	directory, err := os.MkdirTemp(parent, "run-")
	if err != nil {
		return result{}, err
	}
	r, err := run(ctx, config, directory)
	return r, errors.Join(err, os.RemoveAll(directory))
}

func findFailures(results []result) error {
	var failures []error
	for _, r := range results {
		if r.Error != "" {
			failures = append(failures, fmt.Errorf("%s at %s: %s", r.System, r.Point, r.Error))
		}
	}
	return errors.Join(failures...)
}

func writeResults(directory string, results []result) error {
	encoded, err := json.MarshalIndent(results, "", "  ")
	if err != nil {
		return err
	}
	return errors.Join(
		os.WriteFile(filepath.Join(directory, "compare.json"), append(encoded, '\n'), 0o644),
		os.WriteFile(filepath.Join(directory, "compare.svg"), drawChart(results), 0o644),
	)
}
