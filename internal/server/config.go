package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

// Defaults for the zero values of Config.
const (
	DefaultListen           = "127.0.0.1:7400"
	DefaultMaxConnections   = 16384
	DefaultMaxUploads       = 512
	DefaultMaxSubscriptions = 262144
)

// Config configures Run. Only Directory is required.
type Config struct {
	// Directory holds the node's data.
	Directory string
	// Listen is the TCP address to bind. Port 0 selects a free port.
	Listen string
	// Advertise is the address that peers and clients dial. It defaults to the bound address.
	Advertise string
	// Zone and Host are optional; see placement.Config.
	Zone, Host string
	// Join lists addresses of nodes in the cluster.
	Join []string
	// SideDirectory, StampDirectory and TrustsDisk are optional; see node.Config.
	SideDirectory, StampDirectory string
	TrustsDisk                    bool
	// ExportDirectory, if set, is the directory below which LinkRecord creates links.
	ExportDirectory string
	// MaxDiskBytes caps the data of both directories together. 0 means the file system's capacity.
	MaxDiskBytes   int64
	MaxRecordBytes int64
	// MemoryBytes is the memory budget (I8). 0 selects the default of memory.NewBudget.
	MemoryBytes int64
	// DeadAfter is how long a node is unreachable before its replicas are replaced.
	DeadAfter time.Duration
	// LatencyTarget is optional; see node.Config.
	LatencyTarget time.Duration

	// MaxConnections limits client connections.
	MaxConnections int
	// MaxUploads limits large records in transit from clients.
	MaxUploads int
	// MaxSubscriptions limits followed groups, summed over all Subscribe streams.
	MaxSubscriptions int

	// CertDirectory holds ca.crt, node.crt and node.key, and turns on TLS and authorization.
	CertDirectory string
	// Insecure allows a non-loopback Listen address without CertDirectory.
	Insecure bool
	// FaultLayer runs the store on internal/storage/faultfs and serves its controls. For tests only.
	FaultLayer bool
	FaultSeed  uint64
	// FaultMountID is node.Config.MountID. For tests only.
	FaultMountID string
	// FaultBadBlocks are unreadable from the start.
	FaultBadBlocks []faultfs.BadBlock
	Logger         *slog.Logger
	// lookupHost replaces net.DefaultResolver for connections to other nodes.
	lookupHost func(ctx context.Context, host string) ([]string, error)
	// sharesProcess leaves the garbage collector alone, because its settings apply to all nodes of the process.
	sharesProcess bool
}

func (c *Config) applyDefaults() {
	c.Listen = cmp.Or(c.Listen, DefaultListen)
	c.MaxRecordBytes = cmp.Or(c.MaxRecordBytes, api.DefaultMaxRecordBytes)
	c.MaxConnections = cmp.Or(c.MaxConnections, DefaultMaxConnections)
	c.MaxUploads = cmp.Or(c.MaxUploads, DefaultMaxUploads)
	c.MaxSubscriptions = cmp.Or(c.MaxSubscriptions, DefaultMaxSubscriptions)
	c.Logger = cmp.Or(c.Logger, slog.Default())
}

// maxDomainNameBytes keeps the zone within the peer handshake's limit.
const maxDomainNameBytes = 1024

func (c *Config) validate() error {
	switch {
	case c.Directory == "":
		return errors.New("the data directory (--dir) is required")
	case c.Insecure && c.CertDirectory != "":
		return errors.New("--insecure and --cert-dir exclude each other")
	case max(len(c.Zone), len(c.Host)) > maxDomainNameBytes:
		return fmt.Errorf("--zone has %d bytes and --host %d, expected at most %d each", len(c.Zone), len(c.Host), maxDomainNameBytes)
	case c.MaxDiskBytes != 0 && c.MaxDiskBytes < 1<<20:
		return fmt.Errorf("--max-disk is %d bytes, expected at least 1MiB; is its unit missing?", c.MaxDiskBytes)
	case c.LatencyTarget != 0 && (c.LatencyTarget < time.Millisecond || c.LatencyTarget > time.Second):
		return fmt.Errorf("--latency-target is %v, expected 1ms to 1s", c.LatencyTarget)
	case min(c.MaxConnections, c.MaxUploads, c.MaxSubscriptions) < 0:
		return fmt.Errorf("invalid limits: %d connections, %d uploads and %d subscriptions must not be negative",
			c.MaxConnections, c.MaxUploads, c.MaxSubscriptions)
	}
	for _, address := range c.Join {
		if err := validateDialAddress("--join", address); err != nil {
			return err
		}
	}
	if c.Advertise != "" {
		return validateDialAddress("--advertise", c.Advertise)
	}
	return nil
}

func validateDialAddress(flag, address string) error {
	host, port, err := net.SplitHostPort(address)
	if err == nil {
		if number, err := net.LookupPort("tcp", port); err == nil && number != 0 && host != "" && !net.ParseIP(host).IsUnspecified() {
			return nil
		}
	}
	return fmt.Errorf("invalid %s address %q: expected a HOST:PORT that other nodes can dial", flag, address)
}

// bindListener binds Listen and fills in Advertise.
func (c *Config) bindListener() (*net.TCPListener, error) {
	address, err := net.ResolveTCPAddr("tcp", c.Listen)
	if err != nil {
		return nil, fmt.Errorf("invalid --listen address %q: %w", c.Listen, err)
	}
	if !address.IP.IsLoopback() && c.CertDirectory == "" && !c.Insecure {
		return nil, fmt.Errorf("--listen address %s is not loopback and TLS is off: pass --cert-dir (see `sidelog cert`), "+
			"or --insecure to give full access to everyone who can reach it", c.Listen)
	}
	if c.Advertise == "" && (address.IP == nil || address.IP.IsUnspecified()) {
		return nil, fmt.Errorf("--listen address %s names no host that other nodes can dial: pass --advertise HOST:PORT", c.Listen)
	}
	listener, err := net.ListenTCP("tcp", address)
	if err != nil {
		return nil, err
	}
	if c.Advertise == "" {
		_, port, _ := net.SplitHostPort(listener.Addr().String())
		c.Advertise = net.JoinHostPort(getHost(c.Listen), port)
	}
	return listener, nil
}

// getHost returns address without its port, if it has one.
func getHost(address string) string {
	if host, _, err := net.SplitHostPort(address); err == nil {
		return host
	}
	return address
}
