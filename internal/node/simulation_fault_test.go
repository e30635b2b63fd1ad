package node

import (
	"context"
	"time"

	"github.com/milvale/sidelog/internal/storage/faultfs"
)

// fault is injected on one host, and lasts until revert, which may be nil.
type fault struct {
	name           string
	inject, revert func()
}

// scheduleFaults draws a subset of the kinds of fault, so that some seeds repeat a few kinds often.
func (s *simulation) scheduleFaults() {
	kinds := []func(*simulatedHost) fault{
		s.drawPartition, s.drawReset, s.drawSlowNetwork, s.drawPowerLoss, s.drawClusterPowerLoss, s.drawRestart,
		s.drawLeaderTransfer, s.drawDiskError, s.drawDiskError, s.drawFullDisk, s.drawSideStall, s.drawWALStall,
	}
	s.random.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	kinds = kinds[:3+s.random.IntN(len(kinds)-2)]
	s.network.SetDelay(drawElement(s.random, 100*time.Microsecond, 2*time.Millisecond, 20*time.Millisecond))
	maxInterval := drawElement(s.random, time.Second, 3*time.Second)
	for start := drawDuration(s.random, maxInterval); start < faultPhaseDuration; start += drawDuration(s.random, maxInterval) {
		h := drawElement(s.random, s.hosts...)
		f, end := drawElement(s.random, kinds...)(h), start+drawDuration(s.random, drawElement(s.random, time.Second, 4*time.Second, 12*time.Second))
		s.scheduleStep(start, f.name, h, f.inject)
		if f.revert != nil {
			s.scheduleStep(end, "end of "+f.name, h, f.revert)
		}
	}
}

func (s *simulation) scheduleStep(elapsed time.Duration, name string, h *simulatedHost, action func()) {
	step := int(elapsed / controlInterval)
	s.schedule[step] = append(s.schedule[step], func() {
		s.logger.Info("fault", "name", name, "node", h.options.Address)
		action()
	})
}

func (s *simulation) endFaults() {
	s.logger.Info("end of faults")
	s.network.Heal()
	for _, h := range s.hosts {
		s.network.SetBandwidth(h.options.Address, 0)
		h.setFaults(faultfs.Faults{})
		h.process.Load().walStallEnd.Store(0)
		h.process.Load().operationsUntilPowerLoss.Store(0)
	}
	// The injected errors take effect, and the longest downtime passes.
	for range 5 * time.Second / controlInterval {
		time.Sleep(controlInterval)
		s.superviseHosts()
	}
}

func (s *simulation) drawPartition(h *simulatedHost) fault {
	address, peer := h.options.Address, drawElement(s.random, s.listOthers(h.testNode)...).options.Address
	return drawElement(s.random,
		fault{"isolation", func() { s.isolateNode(h.testNode) }, s.network.Heal},
		fault{"partition from " + peer, func() { s.network.Partition(address, peer) }, s.network.Heal},
		fault{"one-way partition to " + peer, func() { s.network.PartitionOneWay(address, peer) }, s.network.Heal},
	)
}

func (s *simulation) drawReset(h *simulatedHost) fault {
	return fault{name: "connection reset", inject: func() { s.network.ResetHost(h.options.Address) }}
}

func (s *simulation) drawSlowNetwork(h *simulatedHost) fault {
	bytesPerSecond := drawElement[int64](s.random, 1<<20, 8<<20)
	return fault{"slow uplink", func() { s.network.SetBandwidth(h.options.Address, bytesPerSecond) }, func() { s.network.SetBandwidth(h.options.Address, 0) }}
}

// drawPowerLoss cuts the power just before one of the host's next disk operations.
func (s *simulation) drawPowerLoss(h *simulatedHost) fault {
	operationCount := 1 + s.random.Int64N(40)
	return fault{name: "armed power loss", inject: func() { h.process.Load().operationsUntilPowerLoss.Store(operationCount) }}
}

func (s *simulation) drawClusterPowerLoss(*simulatedHost) fault {
	return fault{name: "power loss on all nodes", inject: func() {
		for _, h := range s.hosts {
			if h.listener != nil {
				h.cutPower(h.process.Load())
			}
		}
	}}
}

func (s *simulation) drawRestart(h *simulatedHost) fault {
	return fault{name: "restart", inject: h.stopProcess}
}

func (s *simulation) drawLeaderTransfer(h *simulatedHost) fault {
	g := drawElement(s.random, s.groups...)
	return fault{name: "leader transfer", inject: func() {
		ctx, cancel := context.WithTimeout(s.t.Context(), controlInterval)
		defer cancel()
		for _, source := range s.hosts {
			_ = source.TransferLeader(ctx, g.id, h.StoreID()) // Only the leader accepts.
		}
	}}
}

func (h *simulatedHost) makeDiskFault(name string, faults faultfs.Faults) fault {
	inject := func() {
		if h.listener != nil {
			h.setFaults(faults)
		}
	}
	return fault{name, inject, func() { h.setFaults(faultfs.Faults{}) }}
}

func (s *simulation) drawDiskError(h *simulatedHost) fault {
	operation, pathPattern := drawElement(s.random,
		faultfs.OperationCreate, faultfs.OperationWrite, faultfs.OperationSync, faultfs.OperationRename, faultfs.OperationRemove, faultfs.OperationRead), "side/*"
	switch s.random.IntN(6) {
	case 0:
		operation, pathPattern = faultfs.OperationSyncDirectory, drawElement(s.random, "side", "db")
	case 1:
		operation, pathPattern = drawElement(s.random, faultfs.OperationCreate, faultfs.OperationWrite, faultfs.OperationSync), "db/*"
	}
	rule := faultfs.Rule{
		Operations: []faultfs.Operation{operation}, PathPattern: pathPattern, SkipCount: s.random.IntN(3), Count: drawElement(s.random, 1, 3, 0),
		Error: drawElement(s.random, faultfs.EIO, faultfs.EIO, faultfs.ENOSPC),
	}
	return h.makeDiskFault(string(rule.Error)+" on "+string(operation)+" of "+pathPattern, faultfs.Faults{Rules: []faultfs.Rule{rule}})
}

func (s *simulation) drawFullDisk(h *simulatedHost) fault {
	return h.makeDiskFault("full disk", faultfs.Faults{FreeBytes: new(drawElement[int64](s.random, 0, 2<<20, 64<<20))})
}

func (s *simulation) drawSideStall(h *simulatedHost) fault {
	operation := drawElement(s.random, faultfs.OperationCreate, faultfs.OperationWrite, faultfs.OperationSync, faultfs.OperationRename, faultfs.OperationRemove, faultfs.OperationRead)
	rule := faultfs.Rule{Operations: []faultfs.Operation{operation}, PathPattern: "side/*", Stall: true}
	return h.makeDiskFault("stalled "+string(operation)+" of side files", faultfs.Faults{Rules: []faultfs.Rule{rule}})
}

func (s *simulation) drawWALStall(h *simulatedHost) fault {
	duration := drawDuration(s.random, 6*time.Second)
	return fault{name: "stalled WAL", inject: func() { h.process.Load().walStallEnd.Store(time.Now().Add(duration).UnixNano()) }}
}
