package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os"
	"runtime"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/server"
)

func newServeCommand() *cobra.Command {
	var (
		config              server.Config
		logFormat, logLevel string
		maxProcs            int
	)
	command := newCommand("serve --dir DIR --listen ADDR --join ADDRS", "Run one node")
	command.Long = "Run one node. A new cluster also needs one 'sidelog init'.\n" +
		"SIGINT or SIGTERM hands the node's leaderships over and then stops it."
	command.RunE = func(command *cobra.Command, _ []string) error {
		var err error
		if config.Logger, err = newLogger(command.ErrOrStderr(), logFormat, logLevel); err != nil {
			return err
		}
		// GOMAXPROCS(0) changes nothing, so a smaller machine keeps following its cgroup's limit.
		runtime.GOMAXPROCS(chooseMaxProcs(maxProcs, os.Getenv("GOMAXPROCS"), runtime.GOMAXPROCS(0)))
		return server.Run(command.Context(), config)
	}
	flags := command.Flags()
	flags.StringVar(&config.Directory, "dir", "", "data `directory` (required)")
	flags.StringVar(&config.SideDirectory, "side-dir", "", "`directory` for the side files, so that the log has its device to itself; the start moves them there, and they stay until this names another directory or --dir")
	flags.StringVar(&config.StampDirectory, "stamp-dir", "", "`directory` on another disk, which is never restored with the data, for one empty file that shows after a reboot that the data was not rolled back; each commit syncs it")
	flags.StringVar(&config.ExportDirectory, "export-dir", "", "`directory` on the volume of the side files, below which programs on this machine can have side files linked")
	flags.BoolVar(&config.TrustsDisk, "trust-disk", false, "vote after a reboot without waiting for the other voters; only for a disk that is never restored from an image or snapshot, which could then lose acknowledged records")
	flags.StringVar(&config.Listen, "listen", defaultAddress, "`HOST:PORT` for clients and peers")
	flags.StringVar(&config.Advertise, "advertise", "", "`HOST:PORT` by which others reach this node (default: --listen)")
	flags.StringSliceVar(&config.Join, "join", nil, "`addresses` of a few nodes of the cluster, separated by commas")
	flags.StringVar(&config.Zone, "zone", "", "failure domain; a group's replicas are spread over zones")
	flags.StringVar(&config.Host, "host", "", "failure domain below the zone: the `name` of the machine, if it runs several nodes (default: the host part of --advertise)")
	addSizeFlag(flags, &config.MaxDiskBytes, "max-disk", 0, "limit on the data in --dir and --side-dir together (default: the file system's free space)")
	addSizeFlag(flags, &config.MaxRecordBytes, "max-record", api.DefaultMaxRecordBytes, "limit on one record")
	addSizeFlag(flags, &config.MemoryBytes, "memory", 0, "limit on resident memory (default: half of the machine's or cgroup's, at most 2.1GiB plus 17KiB per replica)")
	flags.IntVar(&config.MaxConnections, "max-connections", 0, "limit on client connections (0: the built-in limit)")
	flags.IntVar(&config.MaxUploads, "max-uploads", 0, "limit on concurrent uploads (0: the built-in limit)")
	flags.IntVar(&config.MaxSubscriptions, "max-subscriptions", 0, "limit on subscriptions (0: the built-in limit)")
	flags.DurationVar(&config.DeadAfter, "dead-after", placement.DefaultDeadAfter, "replace the replicas of a node that is unreachable for this long")
	flags.DurationVar(&config.LatencyTarget, "latency-target", scheduler.DefaultLatencyTarget, "p99 of small writes that bulk traffic yields to; a higher one gives imports more bandwidth")
	flags.StringVar(&config.CertDirectory, "cert-dir", "", "`directory` of the certificates from 'sidelog cert'; enables TLS and authentication")
	flags.BoolVar(&config.Insecure, "insecure", false, "allow an address other than loopback without TLS")
	flags.BoolVar(&config.FaultLayer, "fault-layer", false, "for tests only: let any client inject disk faults and power loss")
	flags.Uint64Var(&config.FaultSeed, "fault-seed", 0, "seed of the fault layer")
	flags.StringVar(&config.FaultMountID, "fault-mount-id", "", "for tests only: `ID` of the data volume's mount; another one simulates a reboot")
	flags.Func("fault-bad-blocks", "`JSON` list of the path and offset of each block that the fault layer cannot read",
		func(value string) error { return json.Unmarshal([]byte(value), &config.FaultBadBlocks) })
	flags.StringVar(&logFormat, "log-format", "text", "text or json")
	flags.StringVar(&logLevel, "log-level", "info", "debug, info, warn or error")
	flags.IntVar(&maxProcs, "max-procs", 0, "limit on the cores used at once, like GOMAXPROCS (default: all, at most 12)")
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	return command
}

// addMemoryFlag defines --memory for a command that starts nodes, and passes it on in serveArgs.
func addMemoryFlag(flags *pflag.FlagSet, serveArgs *[]string) {
	flags.Func("memory", "limit on the `size` of each local node's resident memory", func(text string) error {
		*serveArgs = append(*serveArgs, "--memory", text)
		return new(sizeValue).Set(text)
	})
}

func newLogger(output io.Writer, format, levelName string) (*slog.Logger, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(levelName)); err != nil {
		return nil, fmt.Errorf("--log-level is %q, expected debug, info, warn or error", levelName)
	}
	options := &slog.HandlerOptions{Level: level}
	switch format {
	case "text":
		return slog.New(slog.NewTextHandler(output, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(output, options)), nil
	default:
		return nil, fmt.Errorf("--log-format is %q, expected text or json", format)
	}
}

// defaultMaxProcs covers the 8 Raft workers, the committer and the connections. The collector marks on a quarter of
// GOMAXPROCS and on all idle threads, which delays small writes when other processes use the cores (journal/design/small-write-hand-offs.md).
const defaultMaxProcs = 12

// chooseMaxProcs returns the node's GOMAXPROCS, or 0 to keep runtimeValue.
func chooseMaxProcs(flagValue int, environmentValue string, runtimeValue int) int {
	if flagValue <= 0 && environmentValue == "" && runtimeValue > defaultMaxProcs {
		return defaultMaxProcs
	}
	return max(flagValue, 0)
}
