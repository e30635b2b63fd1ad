package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/milvale/sidelog/internal/localfile"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

const clusterFileName = "cluster.json"

// clusterFile is the content of DIR/cluster.json.
type clusterFile struct {
	Nodes []clusterFileNode `json:"nodes"`
}

type clusterFileNode struct {
	Address   string   `json:"address"`
	Directory string   `json:"dir"`
	PID       int      `json:"pid"`
	Command   []string `json:"command"`
}

func newDevCommand(options *globalOptions) *cobra.Command {
	var (
		config       devcluster.Config
		maxDiskBytes int64
	)
	command := newCommand("dev [flags] [-- SERVE_FLAGS]", "Run a local cluster in the foreground")
	command.Args = cobra.ArbitraryArgs
	command.Long = "Run a local cluster of 'serve' processes in the foreground, reusing the data in --dir.\n" +
		"Once all nodes are ready, DIR/cluster.json lists each node's address, dir, pid and command.\n" +
		"A node that exits is not restarted; running its command restarts it."
	command.RunE = func(command *cobra.Command, args []string) error {
		if len(args) > 0 && command.ArgsLenAtDash() != 0 {
			return fmt.Errorf("unknown command %q for %q", args[0], command.CommandPath())
		}
		if maxDiskBytes > 0 {
			config.ExtraArgs = append(config.ExtraArgs, "--max-disk", strconv.FormatInt(maxDiskBytes, 10))
		}
		config.ExtraArgs = append(config.ExtraArgs, args...)
		if !command.Flags().Changed("nodes") {
			config.NodeCount = max(config.NodeCount, devcluster.CountNodeDirectories(config.Directory))
		}
		return runDev(command, options, config)
	}
	command.PersistentFlags().StringVar(&config.Directory, "dir", "sidelog-dev", "`directory` of the cluster's data and logs")
	flags := command.Flags()
	flags.StringVar(&config.SideDirectory, "side-dir", "", "`directory` of each node's side directory (see 'serve --side-dir')")
	flags.IntVar(&config.NodeCount, "nodes", 3, "number of nodes; without it, every node that --dir holds is started")
	flags.IntVar(&config.BasePort, "base-port", 7400, "node i listens on 127.0.0.1:`PORT`+i; 0 chooses free ports")
	addSizeFlag(flags, &maxDiskBytes, "max-disk", 0, "limit on each node's data")
	addMemoryFlag(flags, &config.ExtraArgs)
	flags.BoolVar(&config.FaultLayer, "fault-layer", false, "run the nodes on the fault layer, for 'dev power-cut'")
	flags.Uint64Var(&config.FaultSeed, "fault-seed", 0, "node i gets this fault seed plus i")
	command.AddCommand(newPowerCutCommand(options, &config.Directory))
	return command
}

func runDev(command *cobra.Command, options *globalOptions, config devcluster.Config) error {
	ctx := command.Context()
	// A closed output pipe must not end this process, and the nodes with it.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	if err := os.MkdirAll(config.Directory, 0o755); err != nil {
		return fmt.Errorf("create --dir: %w", err)
	}
	lock, err := localfile.LockDirectory(config.Directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	// Scripts wait for this file, so a former run's must not stay.
	path := filepath.Join(config.Directory, clusterFileName)
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	config.OnExit = func(node *devcluster.Node, _ error) {
		if ctx.Err() == nil {
			fmt.Fprintf(command.ErrOrStderr(), "node %d (%s) exited; its log is %s\n", node.Index, node.Address, escapeText(node.LogPath))
		}
	}
	cluster, err := devcluster.Start(ctx, config)
	if err != nil {
		return err
	}
	description, err := writeClusterFile(path, cluster)
	if err == nil {
		err = options.printResult(command, description, "%d nodes are ready (%s); use --addr %s",
			len(cluster.Nodes), path, strings.Join(cluster.Addresses()[:3], ","))
	}
	if err == nil {
		<-ctx.Done()
	}
	return errors.Join(err, cluster.Stop())
}

func writeClusterFile(path string, cluster *devcluster.Cluster) (clusterFile, error) {
	var description clusterFile
	for _, node := range cluster.Nodes {
		description.Nodes = append(description.Nodes, clusterFileNode{node.Address, node.Directory, node.PID(), node.Command})
	}
	return description, localfile.WriteAtomically(path, func(output io.Writer) error {
		encoder := json.NewEncoder(output)
		encoder.SetIndent("", "  ")
		return encoder.Encode(description)
	})
}

// findClusterNode returns the node of directory's cluster.json that has this index or address.
func findClusterNode(directory, indexOrAddress string) (clusterFileNode, error) {
	path := filepath.Join(directory, clusterFileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return clusterFileNode{}, fmt.Errorf("--dir is not the directory of a running 'sidelog dev': %w", err)
	}
	var description clusterFile
	if err := json.Unmarshal(content, &description); err != nil {
		return clusterFileNode{}, fmt.Errorf("parse %s: %w", path, err)
	}
	for index, node := range description.Nodes {
		if indexOrAddress == node.Address || indexOrAddress == strconv.Itoa(index) {
			return node, nil
		}
	}
	return clusterFileNode{}, fmt.Errorf("%s has no node %q, expected an address or an index below %d", path, indexOrAddress, len(description.Nodes))
}

func newPowerCutCommand(options *globalOptions, directory *string) *cobra.Command {
	command := newCommand("power-cut NODE", "Simulate a power loss on one node of 'dev --fault-layer'")
	command.Long = "Discard a seeded part of a node's unsynced writes and end its process.\n" +
		"NODE is an index from 0 or an address. Running the node's command from cluster.json restarts it."
	command.RunE = func(command *cobra.Command, args []string) error {
		node, err := findClusterNode(*directory, args[0])
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), defaultTimeout)
		defer cancel()
		if err := faultfs.NewControl(node.Address).PowerLoss(ctx); err != nil {
			return fmt.Errorf("cut the power of %s, which must be running with --fault-layer: %w", node.Address, err)
		}
		if err := pollUntil(ctx, func() (bool, error) { return probeListener(ctx, node.Address) != nil, ctx.Err() }); err != nil {
			return fmt.Errorf("wait for %s to exit: %w", node.Address, err)
		}
		return options.printResult(command, node, "%s lost power; restart it with: %s", node.Address, strings.Join(node.Command, " "))
	}
	return command
}
