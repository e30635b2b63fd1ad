package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"

	"github.com/milvale/sidelog/internal/tools/bench/workload"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

const (
	// nodeArgument makes this program run one node of dragonboat or NATS.
	nodeArgument = "node"
	setUpTimeout = 5 * time.Minute
	logTailBytes = 2000
)

// nodeConfig is the first message to a node. A node and its parent exchange
// JSON values on the node's standard input and output. The node answers this
// one with true once it is ready.
type nodeConfig struct {
	System string
	Index  int
	// PeerAddresses and ClientAddresses have one element for each node.
	PeerAddresses, ClientAddresses []string
	Workload                       workload.Config
	ChunkBytes                     int
}

// channel is one end of the connection between a node and its parent.
type channel struct {
	*json.Encoder
	*json.Decoder
}

// runNode runs in the node's data directory until the parent kills it.
func runNode(ctx context.Context) error {
	parent := channel{json.NewEncoder(os.Stdout), json.NewDecoder(os.Stdin)}
	os.Stdout = os.Stderr // Libraries that log to it must not write into the channel.
	var config nodeConfig
	if err := parent.Decode(&config); err != nil {
		return fmt.Errorf("read the node's configuration: %w", err)
	}
	run := runDragonboatNode
	if config.System == "nats" {
		run = runNATSNode
	}
	if err := run(ctx, config, parent); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}

type nodeProcess struct {
	channel
	process *devcluster.Process
	logPath string
}

// peerCluster is the node processes of dragonboat or NATS.
type peerCluster struct {
	config nodeConfig
	nodes  []*nodeProcess
	ports  []*devcluster.PortReservation
}

// runPeerCluster calls measure with a ready cluster, and then kills it.
func runPeerCluster(ctx context.Context, config nodeConfig, directory string, measure func(*peerCluster) (result, error)) (result, error) {
	cluster := &peerCluster{config: config}
	defer cluster.close()
	if err := cluster.start(ctx, directory); err != nil {
		return result{}, err
	}
	r, err := measure(cluster)
	if err != nil {
		return r, err
	}
	for _, node := range cluster.nodes {
		if node.process.HasExited() {
			return r, node.describeFailure(node.process.Wait())
		}
		// Without /proc, the peak RSS stays 0.
		if process, err := procfs.NewProc(node.process.PID()); err == nil {
			status, _ := process.NewStatus()
			r.MaxRSSMiB = max(r.MaxRSSMiB, float64(status.VmHWM)/workload.Mebibyte)
		}
	}
	return r, nil
}

func (c *peerCluster) start(ctx context.Context, directory string) error {
	var addresses []string
	for range 2 * nodeCount {
		port, err := devcluster.ReservePort(0)
		if err != nil {
			return err
		}
		c.ports, addresses = append(c.ports, port), append(addresses, port.Address)
	}
	c.config.PeerAddresses, c.config.ClientAddresses = addresses[:nodeCount], addresses[nodeCount:]
	for c.config.Index = range nodeCount {
		node, err := startNode(filepath.Join(directory, fmt.Sprintf("node%d", c.config.Index)))
		if err != nil {
			return fmt.Errorf("start node %d: %w", c.config.Index, err)
		}
		c.nodes = append(c.nodes, node)
		if err := node.Encode(c.config); err != nil {
			return node.describeFailure(err)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, setUpTimeout)
	defer cancel()
	_, err := receiveFromAll[bool](ctx, c)
	return err
}

func startNode(directory string) (*nodeProcess, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	if err := os.Mkdir(directory, 0o755); err != nil {
		return nil, err
	}
	if err := os.WriteFile(filepath.Join(directory, dragonboatSettingsFile), []byte(dragonboatSettings), 0o644); err != nil {
		return nil, err
	}
	logFile, err := os.Create(directory + ".log")
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(executable, nodeArgument)
	// Both systems allocate for each message, and gain from fewer collections.
	command.Dir, command.Stderr, command.Env = directory, logFile, append([]string{"GOGC=400", "GOMEMLIMIT=12GiB"}, os.Environ()...)
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	process, err := devcluster.StartProcess(command)
	return &nodeProcess{channel{json.NewEncoder(input), json.NewDecoder(output)}, process, logFile.Name()}, err
}

// receiveFromAll reads one message from each node, in any order.
func receiveFromAll[T any](ctx context.Context, c *peerCluster) ([]T, error) {
	messages, outcomes := make([]T, len(c.nodes)), make(chan error, len(c.nodes))
	for index, node := range c.nodes {
		go func() { outcomes <- node.describeFailure(node.Decode(&messages[index])) }()
	}
	for range c.nodes {
		select {
		case err := <-outcomes:
			if err != nil {
				return nil, err
			}
		case <-ctx.Done():
			return nil, fmt.Errorf("wait for the nodes: %w", ctx.Err())
		}
	}
	return messages, nil
}

// describeFailure adds the end of the node's log to err, unless it is nil.
func (n *nodeProcess) describeFailure(err error) error {
	if err == nil {
		return nil
	}
	log, _ := os.ReadFile(n.logPath)
	return fmt.Errorf("node %s: %w; its log ends with:\n%s", filepath.Base(n.logPath), err, log[max(len(log)-logTailBytes, 0):])
}

func (c *peerCluster) close() {
	for _, node := range c.nodes {
		_ = node.process.Kill() // It fails only if the process has exited.
	}
	for _, port := range c.ports {
		port.Release()
	}
}
