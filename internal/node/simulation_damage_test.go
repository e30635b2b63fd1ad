package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/slow"
	"github.com/milvale/sidelog/internal/tools/diskdamage"
	"github.com/milvale/sidelog/internal/wakeup"
)

// TestRandomRecordDamage has all the checks of TestRandomFaults: damage to records costs no record, store or process (I13).
func TestRandomRecordDamage(t *testing.T) {
	slow.SkipIfShort(t)
	runSeeds(t, diskdamage.ScopeRecords, append(listDamageLabels(
		diskdamage.KindRecord, diskdamage.KindDroppedRecord, diskdamage.KindRewrittenRecord, diskdamage.KindEntryHeader,
		diskdamage.KindTransactionHeader, diskdamage.KindUnusedTail, diskdamage.KindSideFile), "replaced disk"))
}

// TestRandomEveryCopyDamage may stop groups, and requires that no answer is wrong and no store or process is lost (I13).
func TestRandomEveryCopyDamage(t *testing.T) {
	slow.SkipIfShort(t)
	runSeeds(t, diskdamage.ScopeEveryCopy, []string{"flip in record", "available group", "unavailable group", "download"})
}

// TestRandomFileDamage lets nodes fail and groups stop, and requires that no answer is wrong (I13).
func TestRandomFileDamage(t *testing.T) {
	slow.SkipIfShort(t)
	runSeeds(t, diskdamage.ScopeAllFiles, slices.Concat([]string{"failed start", "lost store", "available group", "download"}, listDamageLabels(
		diskdamage.KindManifest, diskdamage.KindTransactionHeader, diskdamage.KindTransactionBatch, diskdamage.KindTable, diskdamage.KindWAL,
		diskdamage.KindRecord, diskdamage.KindIdentity, diskdamage.KindOtherFile)))
}

func listDamageLabels(kinds ...diskdamage.Kind) (labels []string) {
	for _, kind := range kinds {
		labels = append(labels, diskdamage.Damage{Kind: kind}.GetLabel(), diskdamage.Damage{Kind: kind, IsUnreadable: true}.GetLabel())
	}
	return labels
}

func (s *simulation) mayLoseStores() bool { return s.damageScope == diskdamage.ScopeAllFiles }

func (s *simulation) scheduleDamage() {
	injector, maxInterval, maxCount := diskdamage.NewInjector(s.damageScope), 3*time.Second, 8
	if s.mayLoseStores() {
		// More would leave few seeds with a cluster that still answers.
		maxInterval, maxCount = drawElement(s.random, 4*time.Second, 10*time.Second), 2
	}
	s.startRebuilds()
	start := drawDuration(s.random, maxInterval)
	if h := drawElement(s.random, s.hosts...); s.random.IntN(3) == 0 {
		// Before any damage, the disk holds no last intact copy.
		start += drawDuration(s.random, faultPhaseDuration/2)
		s.scheduleStep(start, "replaced disk", h, h.replaceDisk)
	} else {
		injector.KeepsAllDisks = true
	}
	for ; start < faultPhaseDuration; start += drawDuration(s.random, maxInterval) {
		h := drawElement(s.random, s.hosts...)
		s.scheduleStep(drawDuration(s.random, faultPhaseDuration), "compaction", h, func() { h.startCompaction(injector) })
		targets := drawElement(s.random, s.hosts, []*simulatedHost{h})
		stopped, losesPower := drawElement(s.random, nil, nil, []*simulatedHost{h}, targets), s.random.IntN(2) == 0
		random, count := rand.New(rand.NewPCG(s.random.Uint64(), 0)), 1+s.random.IntN(maxCount)
		s.scheduleStep(start, "damage", h, func() {
			for _, host := range stopped {
				if losesPower && host.listener != nil {
					host.cutPower(host.process.Load())
				}
			}
			for _, host := range stopped {
				host.stopProcess()
			}
			s.injectDamage(injector, random, targets, count)
		})
	}
}

func (h *simulatedHost) getDisk() diskdamage.Disk {
	return diskdamage.Disk{
		Name: fmt.Sprint(h.StoreID()), FS: h.baseFS, Directory: h.options.Directory,
		IsRunning: h.listener != nil, CheckpointedSequence: h.checkpointedSequence.Load(),
	}
}

// startCompaction writes a checkpoint, rewritten segments and tables, which a seed's few records would not cause.
func (h *simulatedHost) startCompaction(injector *diskdamage.Injector) {
	if h.listener == nil {
		return
	}
	synctest.Wait()
	sequence, err := injector.FindLastSequence(h.getDisk())
	require.NoError(h.cluster.t, err)
	p := h.process.Load()
	p.background.Go(func() {
		// The commit of the last transaction may not have finished.
		if p.store.CompactSegments(p.ctx) == nil && !p.hasLostPower.Load() && sequence > 0 {
			h.checkpointedSequence.Store(sequence - 1)
			_ = p.store.Compact(p.ctx) // An injected fault may fail it.
		}
	})
}

func (s *simulation) injectDamage(injector *diskdamage.Injector, random *rand.Rand, targets []*simulatedHost, count int) {
	// A host that has lost power does not have its crash image until it is stopped.
	hasLostPower := func(h *simulatedHost) bool { return h.listener != nil && h.process.Load().hasLostPower.Load() }
	for synctest.Wait(); slices.ContainsFunc(s.hosts, hasLostPower); synctest.Wait() {
		s.superviseHosts()
	}
	disks := make([]diskdamage.Disk, len(s.hosts))
	for index, h := range s.hosts {
		if disks[index] = h.getDisk(); slices.Contains(targets, h) {
			disks[index].DamageCount = count
		}
	}
	damages, err := injector.Inject(random, disks)
	require.NoError(s.t, err)
	for index, h := range s.hosts {
		require.NoError(s.t, h.faults.AddBadBlocks(diskdamage.ListBadBlocks(damages[index])))
		for _, damage := range damages[index] {
			h.hasDamage = true
			s.recordEvent(damage.GetLabel(), "node", h.options.Address, "damage", damage.String())
		}
	}
}

// waitForRepair does what verify does, until no replica reports damage.
func (s *simulation) waitForRepair() {
	for _, g := range s.groups {
		waitUntil(s.t, fmt.Sprintf("I13: group %d is rebuilt", g.id), func() bool { return g.advanceRebuild(s.t.Context()) })
		for _, h := range s.hosts {
			waitUntil(s.t, fmt.Sprintf("I13: %s has repaired group %d", h.options.Address, g.id), func() bool {
				check, err := h.CheckReplica(s.t.Context(), g.id, 0, 0)
				require.NoError(s.t, h.Err(), "I13: damage to records stopped %s", h.options.Address)
				if err != nil || len(check.Errors) > 0 {
					s.logger.Info("failed check", "node", h.options.Address, "group", g.id, "error", err, "findings", check.GetErrors())
					time.Sleep(5 * time.Second)
				}
				return err == nil && len(check.Errors) == 0
			})
		}
	}
}

// checkRemainingAnswers replaces checkFinalState for a cluster that may have lost any part of its data.
func (s *simulation) checkRemainingAnswers() {
	var checks sync.WaitGroup
	isAvailable := make([]bool, len(s.groups))
	ctx, cancel := context.WithTimeout(s.t.Context(), 20*time.Second)
	defer cancel()
	for index, g := range s.groups {
		checks.Go(func() {
			for !isAvailable[index] && wakeup.Sleep(ctx, time.Second) {
				isAvailable[index] = g.settleLog(ctx) == nil
			}
		})
		for _, h := range s.hosts {
			checks.Go(func() { _, _ = h.process.Load().CheckReplica(ctx, g.id, 0, 0) }) // It exposes damage that nothing has read.
		}
	}
	for wakeup.Sleep(ctx, pollInterval) {
		s.superviseHosts()
	}
	checks.Wait()
	for index, g := range s.groups {
		// The positions are dense enough to reach each of a seed's records.
		const positionCount = 64
		for _, h := range s.hosts {
			for position := range positionCount {
				checks.Go(func() { g.downloadRecord(s.t.Context(), h.process.Load(), float64(position)/positionCount) })
			}
		}
		if checks.Wait(); isAvailable[index] {
			s.recordEvent("available group", "group", g.id)
			g.checkAnswers()
		} else {
			s.recordEvent("unavailable group", "group", g.id)
			g.checkAnswersAgree()
		}
	}
}

// checkAnswersAgree requires that one log explains all reads and acknowledgements.
func (g *simulatedGroup) checkAnswersAgree() {
	for _, attempt := range g.attempts {
		if attempt.response == nil {
			continue
		}
		offset := attempt.response.Offset
		if g.log[offset] == nil {
			g.log[offset] = g.attempts[attempt.metadata]
		}
	}
	g.checkAttempts(false)
}
