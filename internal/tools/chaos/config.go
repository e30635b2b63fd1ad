// Package chaos runs real nodes under load, injects seeded faults, and checks
// the client history and the disks against the guarantees.
//
// The seed fixes the sequence of faults, their targets and their durations, and
// each client's choices. The operating system decides how they interleave.
package chaos

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

// Config describes one run.
type Config struct {
	Seed uint64
	// Duration is the minimum time under load.
	Duration time.Duration
	// CrashCount extends the run until that many processes were killed or lost power.
	CrashCount int
	// Faults restricts the run to these of ListFaults. Empty means all.
	Faults []string
	// GroupCount groups are created. With five nodes or more, every third has 5 replicas.
	GroupCount int
	NodeCount  int
	// Binary is the sidelog executable. The default is os.Executable().
	Binary string
	// ServeArgs are added to the command line of each local node.
	ServeArgs []string
	// Directory is the parent of the run's temporary directory.
	Directory string
	// SideDirectory, if set, is the parent of a second one for the nodes' side directories.
	SideDirectory string
	// Addresses selects an existing cluster, into which the run injects no faults.
	Addresses []string
	ClusterID uint64
	TLS       *tls.Config
	// Progress receives one line per fault.
	Progress io.Writer
}

// NewConfig returns the defaults.
func NewConfig() Config {
	return Config{Seed: 1, Duration: time.Minute, GroupCount: 8, NodeCount: 5, Progress: io.Discard}
}

func (c *Config) isExternal() bool { return len(c.Addresses) > 0 }

func (c *Config) validate() error {
	for _, name := range c.Faults {
		if !slices.Contains(ListFaults(), name) {
			return fmt.Errorf("unknown fault %q, expected some of %s", name, strings.Join(ListFaults(), ", "))
		}
	}
	switch {
	case c.GroupCount < 1 || c.NodeCount < 3:
		return fmt.Errorf("%d groups on %d nodes, expected at least 1 group and 3 nodes", c.GroupCount, c.NodeCount)
	case c.Duration < 0 || c.CrashCount < 0 || c.Duration == 0 && c.CrashCount == 0:
		return fmt.Errorf("duration is %v and crash count is %d, expected one to be positive and neither negative", c.Duration, c.CrashCount)
	case c.isExternal() && (c.CrashCount > 0 || len(c.Faults) > 0):
		return errors.New("faults and a crash count need a local cluster: no faults are injected into an existing one")
	case c.CrashCount > 0 && !slices.ContainsFunc(selectFaults(c.Faults), func(f fault) bool { return f.isCrash }):
		return fmt.Errorf("crash count is %d, but none of the faults %v crashes a node", c.CrashCount, c.Faults)
	}
	return nil
}
