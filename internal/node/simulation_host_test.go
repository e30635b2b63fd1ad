package node

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// simulatedHost restarts its node after a failure. Clients use only process.
type simulatedHost struct {
	*testNode
	simulation *simulation
	process    atomic.Pointer[process]
	// random chooses crash images, downtimes and damaged bytes.
	random      *rand.Rand
	restartTime time.Time
	// takesDamage is set on at most one host, so every committed payload has an intact copy.
	takesDamage, hasDamage bool
	syncDelay              time.Duration
	checkpointedSequence   atomic.Uint64
}

// process is one run of a node. After a power loss it runs on until it is closed,
// but its files, messages and answers no longer count.
type process struct {
	*Node
	faults       *faultfs.FS
	imageSeed    uint64
	hasLostPower atomic.Bool
	crashImage   chan vfs.FS
	// operationsUntilPowerLoss is positive while a power loss is armed.
	operationsUntilPowerLoss atomic.Int64
	// walStallEnd is in Unix nanoseconds.
	walStallEnd atomic.Int64
}

// processConn discards what its process sends after a power loss.
type processConn struct {
	net.Conn
	process *process
}

func (c processConn) Write(data []byte) (int, error) {
	if c.process.hasLostPower.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (s *simulation) startHosts() {
	damagedIndex, maxDiskBytes := s.random.IntN(2*len(s.nodes)), drawElement[int64](s.random, 0, 0, 48<<20, 128<<20)
	if s.damageScope != 0 {
		maxDiskBytes = cmp.Or(maxDiskBytes, 256<<20) // It makes the segments short.
	}
	for index, n := range s.nodes {
		h := &simulatedHost{
			testNode: n, simulation: s, random: rand.New(rand.NewPCG(s.random.Uint64(), 0)),
			takesDamage: index == damagedIndex && s.damageScope == 0, syncDelay: drawElement(s.random, 0, time.Millisecond, 20*time.Millisecond),
		}
		n.options.Logger, n.options.MaxDiskBytes = s.logger.With("node", n.options.Address), maxDiskBytes
		n.faults = faultfs.New(n.baseFS, h.random.Uint64())
		h.startProcess()
		s.hosts = append(s.hosts, h)
	}
	s.joinNodes()
}

func (h *simulatedHost) startProcess() {
	p := &process{faults: h.faults, imageSeed: h.random.Uint64(), crashImage: make(chan vfs.FS, 1)}
	dial := h.cluster.network.NewDialer(h.options.Address)
	h.wrapConn = func(conn net.Conn) net.Conn { return processConn{conn, p} }
	h.options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return processConn{conn, p}, nil
	}
	previous := h.Node
	if err := h.tryOpen(); err != nil {
		require.True(h.cluster.t, h.simulation.mayLoseStores(), "I13: %s does not start: %v", h.options.Address, err)
		h.simulation.recordEvent("failed start", "node", h.options.Address, "error", err)
		// The next start has no bad blocks.
		h.faults, h.restartTime = faultfs.New(h.baseFS, h.random.Uint64()), time.Now().Add(2*time.Second)
		return
	}
	if previous != nil && previous.StoreID() != h.StoreID() {
		require.True(h.cluster.t, h.simulation.mayLoseStores(), "I13: %s replaced a store whose votes and log ends are intact", h.options.Address)
		h.simulation.recordEvent("lost store", "node", h.options.Address)
	}
	if previous == nil || previous.StoreID() != h.StoreID() {
		h.checkpointedSequence.Store(0)
	}
	p.Node = h.Node
	h.faults.SetObserver(func(event faultfs.Event) { h.observeOperation(p, event) })
	h.process.Store(p)
	h.simulation.announceStores()
}

// observeOperation runs before each change to the disk.
func (h *simulatedHost) observeOperation(p *process, event faultfs.Event) {
	if event.Operation == faultfs.OperationRename && strings.HasSuffix(event.NewPath, sidestore.StagedSuffix) {
		h.simulation.recordEvent("reused file", "node", p.config.Address, "path", event.Path)
	}
	isWAL, isSide := strings.HasSuffix(event.Path, ".log"), strings.Contains(event.Path, "/"+sidestore.DirectoryName)
	if isSync := event.Operation == faultfs.OperationSync || event.Operation == faultfs.OperationSyncDirectory; isSync && (isSide || isWAL && isCommitSync()) {
		time.Sleep(h.syncDelay)
		for isWAL && time.Now().UnixNano() < p.walStallEnd.Load() {
			time.Sleep(controlInterval)
		}
	}
	if p.operationsUntilPowerLoss.Add(-1) == 0 {
		h.cutPower(p)
	}
}

// isCommitSync reports whether the caller is the goroutine that syncs Pebble's
// commits. A WAL rotation must not be delayed: it holds a mutex, and virtual time
// stops while another goroutine waits for one.
func isCommitSync() bool {
	stack := make([]byte, 16<<10)
	return strings.Contains(string(stack[:runtime.Stack(stack, false)]), "flushLoop")
}

func (h *simulatedHost) cutPower(p *process) {
	if !p.hasLostPower.Swap(true) {
		h.simulation.recordEvent("power loss", "node", p.config.Address)
		image, err := p.faults.CrashImage(p.imageSeed)
		assert.NoError(h.cluster.t, err)
		p.crashImage <- image
	}
}

func (s *simulation) superviseHosts() {
	for _, h := range s.hosts {
		switch p := h.process.Load(); {
		case h.listener == nil && !time.Now().Before(h.restartTime):
			h.startProcess()
		case h.listener == nil:
		case p.hasLostPower.Load():
			h.stopProcess()
		case p.Err() != nil:
			s.recordEvent("failed store", "node", h.options.Address, "error", p.Err())
			if !s.mayLoseStores() {
				require.Regexp(s.t, "input/output error|no space left", p.Err().Error(), "only an injected error may stop a node")
				require.NotRegexp(s.t, `read /\S+: input/output error`, p.Err().Error(), "I13: an unreadable record may not stop a node")
			}
			h.stopProcess()
		}
	}
}

// stopProcess closes the node, and after a power loss replaces its disk with the crash image.
func (h *simulatedHost) stopProcess() {
	if h.listener == nil {
		return
	}
	p := h.process.Load()
	p.walStallEnd.Store(0)
	h.setFaults(faultfs.Faults{})
	require.NoError(h.cluster.t, h.listener.Close())
	if err := h.Close(); p.Err() == nil {
		require.NoError(h.cluster.t, err)
	}
	h.serving.Wait()
	h.faults.SetObserver(nil)
	require.Zero(h.cluster.t, h.cluster.network.CountConns(h.options.Address), "connections that %s left open", h.options.Address)
	h.listener, h.restartTime = nil, time.Now().Add(drawDuration(h.random, drawElement(h.random, 100*time.Millisecond, 4*time.Second)))
	if p.hasLostPower.Load() {
		h.baseFS = <-p.crashImage
		h.checkCrashImage()
		h.damageSideFile()
		h.faults = faultfs.New(h.baseFS, h.random.Uint64())
	}
}

// checkCrashImage checks I1, I2 and I3 before recovery can repair anything.
func (h *simulatedHost) checkCrashImage() {
	report, err := Fsck(h.baseFS, h.options.Directory)
	if !h.hasDamage || !h.simulation.mayLoseStores() {
		require.NoError(h.cluster.t, err, "fsck of the crash image of %s", h.options.Address)
	}
	if !h.hasDamage {
		require.Len(h.cluster.t, report.Errors, int(report.OrphanCount), "the crash image of %s may only have orphans", h.options.Address)
	}
}

// damageSideFile removes or alters one payload of a stopped node.
func (h *simulatedHost) damageSideFile() {
	names := h.listSideFiles()
	if !h.takesDamage || len(names) == 0 {
		return
	}
	name := sidestore.DirectoryName + "/" + drawElement(h.random, names...)
	h.simulation.recordEvent("damaged file", "node", h.options.Address, "file", name)
	h.hasDamage = true
	info, err := h.baseFS.Stat(h.options.Directory + "/" + name)
	require.NoError(h.cluster.t, err)
	if info.Size() < 8 || h.random.IntN(2) == 0 {
		require.NoError(h.cluster.t, h.baseFS.Remove(h.options.Directory+"/"+name))
	} else {
		h.writeFile(name, h.random.Int64N(info.Size()-7), make([]byte, 8))
	}
}
