// Package chaos runs real nodes under load, injects seeded faults, and checks
// the client history and the disks against the guarantees.
//
// The seed fixes the sequence of faults, their targets and their durations, and
// each client's choices. The operating system decides how they interleave.
package chaos

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/localfile"
	"github.com/milvale/sidelog/internal/parallel"
	"github.com/milvale/sidelog/internal/tools/devcluster"
	"github.com/milvale/sidelog/internal/tools/diskdamage"
	"github.com/milvale/sidelog/internal/tools/faultnet"
	"github.com/milvale/sidelog/internal/wakeup"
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

const (
	historyFileName     = "history.jsonl"
	eventsFileName      = "events.log"
	exportDirectoryName = "export"
)

type runner struct {
	config    Config
	directory string
	// exportDirectory is on the volume of the side files.
	exportDirectory string
	report          *Report
	events          *log.Logger
	workload        *workload
	backups         *backupClient
	keyedGroups     []*keyedGroup
	// finalGroups are those of runFinalFault.
	finalGroups    []*group
	recordInjector *diskdamage.Injector
	// network and members are unset for an existing cluster.
	network *faultnet.Network
	members []*member
}

// Run performs one run. Violations are in the report; an error means that the
// run could not start or was canceled. Only a run with violations leaves files.
func Run(ctx context.Context, config Config) (*Report, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	directory, err := localfile.CreateTemporaryDirectory(config.Directory, "sidelog-chaos-")
	if err != nil {
		return nil, fmt.Errorf("create the run's directory: %w", err)
	}
	r := &runner{config: config, directory: directory, report: newReport(config.Seed), recordInjector: diskdamage.NewInjector(diskdamage.ScopeRecords)}
	if err := errors.Join(r.runOnCluster(ctx), ctx.Err()); err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	if len(r.report.Violations) == 0 {
		return r.report, os.RemoveAll(directory)
	}
	r.report.Directory = directory
	return r.report, r.saveHistory()
}

func (r *runner) runOnCluster(ctx context.Context) error {
	eventsFile, err := os.Create(filepath.Join(r.directory, eventsFileName))
	if err != nil {
		return err
	}
	defer eventsFile.Close()
	r.events = log.New(io.MultiWriter(eventsFile, r.config.Progress), "", log.Ltime|log.Lmicroseconds)

	clientConfig := client.Config{Addresses: r.config.Addresses, ClusterID: r.config.ClusterID, TLS: r.config.TLS}
	if !r.config.isExternal() {
		r.network = faultnet.New()
		defer r.network.Close()
		sideDirectory := r.directory
		if r.config.SideDirectory != "" {
			if sideDirectory, err = localfile.CreateTemporaryDirectory(r.config.SideDirectory, "sidelog-chaos-side-"); err != nil {
				return fmt.Errorf("create the run's side directory: %w", err)
			}
			defer func() {
				if len(r.report.Violations) == 0 {
					_ = os.RemoveAll(sideDirectory) // The report does not depend on it.
				}
			}()
		}
		r.exportDirectory = filepath.Join(sideDirectory, exportDirectoryName)
		cluster, err := devcluster.Start(ctx, devcluster.Config{
			Binary: r.config.Binary, Directory: r.directory, SideDirectory: sideDirectory, NodeCount: r.config.NodeCount,
			FaultLayer: true, FaultSeed: r.config.Seed, ConfigureNode: r.configureNode,
			ExtraArgs: append([]string{"--export-dir", r.exportDirectory}, r.config.ServeArgs...),
		})
		if err != nil {
			return err
		}
		defer cluster.Kill()
		for _, node := range cluster.Nodes {
			r.members = append(r.members, &member{Node: node, report: r.report})
			r.events.Printf("node %d listens on %s and advertises %s", node.Index, node.Address, node.Advertise)
		}
		clientConfig = client.Config{Addresses: r.network.GetAddresses(), Dial: r.network.DialDirectly}
	}
	connection, err := client.New(clientConfig)
	if err != nil {
		return err
	}
	defer connection.Close()
	if r.workload, err = newWorkload(ctx, connection, r.config.GroupCount); err != nil {
		return fmt.Errorf("create the groups: %w", err)
	}
	if r.backups, err = newBackupClient(r.workload, r.report, filepath.Join(r.directory, "backup")); err != nil {
		return err
	}
	if r.keyedGroups, err = newKeyedGroups(ctx, connection, r.report); err != nil {
		return err
	}
	r.runAndCheck(ctx)
	return nil
}

func (r *runner) logEvent(format string, args ...any) {
	r.events.Printf("%7.3fs %s", time.Since(r.workload.startTime).Seconds(), fmt.Sprintf(format, args...))
}

func (r *runner) runAndCheck(ctx context.Context) {
	r.report.addViolations(r.runLoad(ctx))
	if len(r.report.Violations) == 0 {
		r.report.addViolations(r.checkFinalState(ctx))
	}
	for _, g := range slices.Concat(r.workload.groups, r.finalGroups) {
		r.report.countHistory(&g.history)
	}
	for _, m := range r.members {
		r.report.addViolations(m.CheckLog())
		m.dumpGoroutines()
	}
	if r.config.isExternal() && len(r.report.Violations) == 0 {
		r.report.addViolations(r.backups.deleteRestores(ctx), r.deleteKeyedGroups(ctx))
		r.report.addViolations(r.workload.visitGroups(ctx, func(ctx context.Context, g *group) error { return g.Delete(ctx, true) }))
	}
}

func (r *runner) runLoad(ctx context.Context) error {
	if err := r.checkStoreIDs(ctx); err != nil {
		return err
	}
	r.logEvent("load started on %d groups", len(r.workload.groups))
	startTime := time.Now()
	defer func() { r.report.DurationSeconds = time.Since(startTime).Seconds() }()
	defer r.workload.startClients(ctx, r.config.Seed)()
	var clients sync.WaitGroup
	defer clients.Wait()
	clientContext, stopClients := context.WithCancel(ctx)
	defer stopClients()
	clients.Go(func() { r.backups.run(clientContext, r.config.Seed) })
	for index, g := range r.keyedGroups {
		clients.Go(func() { g.runClient(clientContext, rand.New(rand.NewPCG(r.config.Seed, uint64(0x6b00+index)))) })
	}
	if r.config.isExternal() || len(selectFaults(r.config.Faults)) == 0 {
		wakeup.Sleep(ctx, r.config.Duration)
		return nil
	}
	return r.runSchedule(ctx)
}

func (r *runner) checkFinalState(ctx context.Context) error {
	r.logEvent("checking the history")
	// External faults may have damaged a disk, and its repair may still be running.
	verifyError := r.waitUntilVerified(ctx, r.config.isExternal())
	if err := r.workload.readFinalState(ctx); err != nil {
		return errors.Join(verifyError, err)
	}
	if verifyError == nil {
		r.report.addViolations(r.backups.checkRestores(ctx), r.checkKeyedGroups(ctx))
		verifyError = r.waitUntilVerified(ctx, r.config.isExternal())
	}
	if verifyError == nil {
		verifyError = r.stopAndCheckDisks()
	}
	if verifyError == nil && !r.config.isExternal() && (len(r.config.Faults) == 0 || slices.Contains(r.config.Faults, finalFaultName)) {
		verifyError = r.runFinalFault(ctx)
	}
	for _, g := range r.workload.groups {
		r.report.addViolations(g.history.Check()...)
	}
	return verifyError
}

// stopAndCheckDisks checks that after a graceful stop the files equal the references.
func (r *runner) stopAndCheckDisks() error {
	return errors.Join(parallel.Map(r.members, parallel.NoLimit, func(m *member) error {
		return runSteps(m.CheckRunning, m.Stop, func() error {
			_, err := m.checkDirectory(false)
			return err
		})
	})...)
}

// saveHistory writes one line per group.
func (r *runner) saveHistory() error {
	file, err := os.Create(filepath.Join(r.directory, historyFileName))
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	for _, g := range slices.Concat(r.workload.groups, r.finalGroups) {
		err = errors.Join(err, json.NewEncoder(writer).Encode(&g.history))
	}
	return errors.Join(err, writer.Flush(), file.Close())
}
