// Package devcluster starts and controls a cluster of real `sidelog serve`
// processes on the loopback interface, or behind emulated links.
package devcluster

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/milvale/sidelog/internal/parallel"
)

const (
	// maxJoinAddresses bounds the join list, so that a node's command line and
	// its start-up traffic do not grow with the cluster.
	maxJoinAddresses = 5
	// startTimeout bounds each wait for nodes to become ready.
	startTimeout = 3 * time.Minute
)

// Config describes a local cluster.
type Config struct {
	// Binary is the sidelog executable. The default is os.Executable().
	Binary string
	// Directory holds the data directory node<i> and the log node<i>.log of
	// each node. Existing data is reused.
	Directory string
	// SideDirectory, if set, holds the side directory node<i> of each node.
	SideDirectory string
	NodeCount     int
	// BasePort makes node i listen on BasePort+i. With 0, free ports are chosen.
	BasePort int
	// KeepsPorts keeps the ports reserved until ReleasePorts, so that nodes can start again after Cluster.Stop or Kill.
	KeepsPorts bool
	// Network, if set, holds the nodes instead of the loopback interface. It excludes AddNode.
	Network *Network
	// FaultLayer runs every node on the fault layer, which Node.PowerLoss needs.
	FaultLayer bool
	// FaultSeed gives node i the fault seed FaultSeed+i. With 0, serve's default applies.
	FaultSeed uint64
	// ExtraArgs are appended to every `serve` command line.
	ExtraArgs []string
	// Env is added to the environment of every node.
	Env []string
	// TLS is used for this package's own requests, if ExtraArgs enable TLS.
	TLS *tls.Config
	// ConfigureNode, if set, is called once for each node before it first starts.
	ConfigureNode func(index int, listenAddress string) (NodeOptions, error)
	// OnExit, if set, is called whenever a node's process exits.
	OnExit func(node *Node, err error)
}

// NodeOptions holds the settings that differ between nodes.
type NodeOptions struct {
	// Advertise is the address that peers and routed clients use, such as a
	// proxy's. The default is the listen address.
	Advertise string
	// ExtraArgs follow Config.ExtraArgs, and so override them.
	ExtraArgs []string
}

// Cluster is a set of node processes. On Linux they are killed if the process
// that started them dies.
type Cluster struct {
	// Nodes must not be read concurrently with AddNode.
	Nodes []*Node

	config Config
	join   []string
}

// Start starts the nodes and initializes the cluster if it is new. It returns
// once every node is ready and registered. ctx bounds only the start.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	config, err := resolveConfig(config)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{config: config}
	if err := cluster.start(ctx); err != nil {
		cluster.Kill()
		return nil, err
	}
	return cluster, nil
}

func resolveConfig(config Config) (Config, error) {
	if config.NodeCount < 3 {
		return config, fmt.Errorf("node count is %d, expected at least 3", config.NodeCount)
	}
	if config.BasePort < 0 || config.BasePort+config.NodeCount-1 > maxPort {
		return config, fmt.Errorf("%d ports from base port %d do not fit in the range 1 to %d", config.NodeCount, config.BasePort, maxPort)
	}
	if config.Directory == "" {
		return config, errors.New("cluster directory is empty, expected a path")
	}
	var err error
	if config.Binary == "" {
		if config.Binary, err = os.Executable(); err != nil {
			return config, fmt.Errorf("find the sidelog executable: %w", err)
		}
	}
	if config.Directory, err = filepath.Abs(config.Directory); err != nil {
		return config, fmt.Errorf("resolve the cluster directory: %w", err)
	}
	if config.SideDirectory != "" {
		config.SideDirectory, err = filepath.Abs(config.SideDirectory)
	}
	return config, err
}

func (c *Cluster) start(ctx context.Context) error {
	for range c.config.NodeCount {
		node, err := c.newNode()
		if err != nil {
			return err
		}
		c.Nodes = append(c.Nodes, node)
		if len(c.join) < maxJoinAddresses {
			c.join = append(c.join, node.Advertise)
		}
	}
	if err := os.MkdirAll(c.config.Directory, 0o755); err != nil {
		return fmt.Errorf("create the cluster directory: %w", err)
	}
	for _, node := range c.Nodes {
		node.Command = c.buildCommand(node)
		if err := node.StartProcess(); err != nil {
			return err
		}
	}
	if err := initCluster(ctx, c.Nodes); err != nil {
		return err
	}
	return waitUntilRegistered(ctx, c.Nodes)
}

// newNode reserves the port of the next node.
func (c *Cluster) newNode() (*Node, error) {
	index := len(c.Nodes)
	port := 0
	if c.config.BasePort != 0 {
		port = c.config.BasePort + index
	}
	reservation, err := ReservePort(port)
	if err != nil {
		return nil, err
	}
	address, nodeNamespace := reservation.Address, (*namespace)(nil)
	if network := c.config.Network; network != nil {
		address, nodeNamespace = net.JoinHostPort(GetNetworkIP(index), nodePort), network.hosts[index].namespace
	}
	var options NodeOptions
	if c.config.ConfigureNode != nil {
		if options, err = c.config.ConfigureNode(index, address); err != nil {
			reservation.Release()
			return nil, fmt.Errorf("configure node %d: %w", index, err)
		}
	}

	directory := getNodeDirectory(c.config.Directory, index)
	return &Node{
		SideDirectory: getNodeDirectory(cmp.Or(c.config.SideDirectory, c.config.Directory), index),
		Index:         index, Address: address, Advertise: cmp.Or(options.Advertise, address),
		Directory: directory, LogPath: directory + ".log",
		config: &c.config, extraArgs: options.ExtraArgs, reservation: reservation, namespace: nodeNamespace,
	}, nil
}

func getNodeDirectory(directory string, index int) string {
	return filepath.Join(directory, "node"+strconv.Itoa(index))
}

// CountNodeDirectories returns the number of nodes that an earlier cluster left in directory.
func CountNodeDirectories(directory string) int {
	for nodeCount := 0; ; nodeCount++ {
		if _, err := os.Stat(getNodeDirectory(directory, nodeCount)); err != nil {
			return nodeCount
		}
	}
}

func (c *Cluster) buildCommand(node *Node) []string {
	command := []string{c.config.Binary, "serve", "--dir", node.Directory, "--listen", node.Address, "--join", strings.Join(c.join, ",")}
	if node.SideDirectory != node.Directory {
		command = append(command, "--side-dir", node.SideDirectory)
	}
	if node.Advertise != node.Address {
		command = append(command, "--advertise", node.Advertise)
	}
	if c.config.Network != nil && c.config.TLS == nil {
		command = append(command, "--insecure") // Nothing outside the Network can reach the address.
	}
	if c.config.FaultLayer {
		command = append(command, "--fault-layer")
		if c.config.FaultSeed != 0 {
			command = append(command, "--fault-seed", strconv.FormatUint(c.config.FaultSeed+uint64(node.Index), 10))
		}
	}
	// With more nodes than cores, a scheduler per core in every process mostly
	// spins. A flag, unlike GOMAXPROCS, is part of the published command line.
	if coreCount := runtime.GOMAXPROCS(0); c.config.NodeCount > coreCount {
		command = append(command, "--max-procs", strconv.Itoa(max(2, 4*coreCount/c.config.NodeCount)))
	}
	return append(append(command, c.config.ExtraArgs...), node.extraArgs...)
}

// AddNode starts one more node, and returns once it is ready and registered.
func (c *Cluster) AddNode(ctx context.Context) (*Node, error) {
	node, err := c.StartNode()
	if err != nil {
		return nil, err
	}
	return node, waitUntilRegistered(ctx, []*Node{node})
}

// StartNode is AddNode without the wait, so it needs no meta leader.
func (c *Cluster) StartNode() (*Node, error) {
	node, err := c.newNode()
	if err != nil {
		return nil, err
	}
	node.Command = c.buildCommand(node)
	c.Nodes = append(c.Nodes, node)
	return node, node.StartProcess()
}

// Addresses returns the listen address of every node.
func (c *Cluster) Addresses() []string {
	addresses := make([]string, len(c.Nodes))
	for index, node := range c.Nodes {
		addresses[index] = node.Address
	}
	return addresses
}

// FindNode returns the node with that listen or advertise address, or nil.
func (c *Cluster) FindNode(address string) *Node {
	for _, node := range c.Nodes {
		if node.Address == address || node.Advertise == address {
			return node
		}
	}
	return nil
}

// Stop stops every node gracefully and releases the ports. It keeps the data.
func (c *Cluster) Stop() error { return c.endNodes((*Node).Stop) }

// Kill is Stop with SIGKILL.
func (c *Cluster) Kill() {
	_ = c.endNodes((*Node).Kill) // SIGKILL to a child process cannot be refused.
}

func (c *Cluster) endNodes(endNode func(*Node) error) error {
	errs := parallel.Map(c.Nodes, parallel.NoLimit, endNode)
	if !c.config.KeepsPorts {
		c.ReleasePorts()
	}
	return errors.Join(errs...)
}

// ReleasePorts lets other clusters choose the ports of the stopped nodes.
func (c *Cluster) ReleasePorts() {
	for _, node := range c.Nodes {
		node.reservation.Release()
	}
}
