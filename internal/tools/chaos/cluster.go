package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/internal/node"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// member is one local node. At any time, at most one fault acts on it.
type member struct {
	*devcluster.Node
	report *Report
	// storeID is the store that the node must keep unless its disk is damaged (I7).
	storeID uint64
	// isDamaged is set from the injection of disk damage until the cluster has repaired it.
	isDamaged bool
}

func (m *member) kill() error {
	if err := m.CheckRunning(); err != nil {
		return err
	}
	m.report.update(func() { m.report.CrashCount++ })
	return m.Kill()
}

func (m *member) cutPower(ctx context.Context) error {
	if err := m.PowerLoss(ctx); err != nil {
		return err
	}
	m.report.update(func() { m.report.CrashCount++ })
	return nil
}

// restart checks the crash image, starts the node and waits for its recovery.
func (m *member) restart(ctx context.Context) error {
	return runSteps(m.checkCrashImage, func() error { return m.start(ctx) })
}

func (m *member) start(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, livenessTimeout)
	defer cancel()
	startTime := time.Now()
	if err := m.Restart(ctx); err != nil {
		return err
	}
	m.report.update(func() { m.report.Restart.addSample(time.Since(startTime)) })
	return nil
}

// checkCrashImage checks I1 to I3 before recovery can hide a violation.
func (m *member) checkCrashImage() error {
	if m.isDamaged {
		return nil
	}
	result, err := m.checkDirectory(true)
	if err != nil {
		return fmt.Errorf("crash image: %w", err)
	}
	m.report.update(func() {
		m.report.CrashImageCount++
		m.report.CrashOrphanCount += result.OrphanCount + result.StagedCount + result.RetainedCount
	})
	return nil
}

// checkDirectory runs fsck on a stopped node.
func (m *member) checkDirectory(allowOrphans bool) (*node.FsckReport, error) {
	result, err := node.Fsck(vfs.Default, m.Directory)
	if err != nil {
		return nil, fmt.Errorf("fsck of node %d: %w", m.Index, err)
	}
	m.report.update(func() { m.report.DriftBytes += result.DriftBytes })
	hasOnlyOrphans := uint64(len(result.Errors)) <= result.OrphanCount && result.DanglingCount+result.DamagedCount+result.DriftBytes == 0
	if !hasOnlyOrphans || result.OrphanCount+result.RetainedCount > 0 && !allowOrphans {
		return nil, fmt.Errorf("fsck of node %d: %+v", m.Index, *result)
	}
	return result, nil
}

// waitUntilLostStoreRemoved checks that the node deletes the files of a lost
// store, which it keeps until it hears that every group has replaced that store.
func (m *member) waitUntilLostStoreRemoved(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, livenessTimeout)
	defer cancel()
	return retryUntilSuccess(ctx, func() error {
		identity, err := os.ReadFile(filepath.Join(m.Directory, "store.json"))
		entries, listError := os.ReadDir(m.Directory)
		hasLostMainStore := slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return strings.HasPrefix(entry.Name(), "lost-") })
		if hasLostMainStore || bytes.Contains(identity, []byte("former_store_ids")) {
			return fmt.Errorf("node %d still keeps the files of a lost store %v after the rebuild", m.Index, livenessTimeout)
		}
		return errors.Join(err, listError)
	})
}

// dumpGoroutines ends the node with its stacks in its log.
func (m *member) dumpGoroutines() {
	if m.IsRunning() && m.Resume() == nil && syscall.Kill(m.PID(), syscall.SIGQUIT) == nil {
		_ = m.WaitForExit(context.Background(), time.Second)
	}
}
