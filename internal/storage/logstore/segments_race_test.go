package logstore

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/slow"
)

// runUntilCanceled repeats step on its own goroutine.
func runUntilCanceled(ctx context.Context, tasks *errgroup.Group, step func() error) {
	tasks.Go(func() (err error) {
		for err == nil && ctx.Err() == nil {
			err = step()
		}
		return err
	})
}

// generateInlineCommand is generateCommand without side files, whose check would race with their removal.
func generateInlineCommand(random *rand.Rand, n *testNode) string {
	for {
		line := generateCommand(random, n)
		if name, _, _ := strings.Cut(line, " "); name != "pin" && name != "checkpoint" && name != "compact" {
			fields := strings.Fields(line)
			for i, field := range fields {
				if field[0] == '@' {
					fields[i] = "1500"
				}
			}
			return strings.Join(fields, " ")
		}
	}
}

// Checkpoints, rewrites, reuse of segments and recounts run at any moment of a history that
// starts in format 1. Each recount must see one commit whole, and each crash an acknowledged state.
func TestMaintenanceAndRecountsRaceWithCommits(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(*modelSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			n := newTestNode(t, vfs.NewMem(), seed)
			n.maxMainBytes = smallSegmentsDiskBytes
			n.open()
			defer n.close()
			random := rand.New(rand.NewPCG(seed, 1))
			for range 60 {
				n.runCommand(generateInlineCommand(random, n))
			}
			n.runScript("commit\nformat1")
			recorder := newCrashRecorder(n)
			var operationCount atomic.Int64
			n.fs.SetObserver(func(event faultfs.Event) {
				if operationCount.Add(1)%400 == 0 && operationCount.Load() <= 4000 {
					recorder.recordImages("before "+event.String(), 1)
				}
			})
			ctx, cancel := context.WithCancel(t.Context())
			var tasks errgroup.Group
			defer tasks.Wait() //nolint:errcheck // It is checked below.
			defer cancel()
			runUntilCanceled(ctx, &tasks, func() error { return n.store.WriteCheckpoint(t.Context()) })
			runUntilCanceled(ctx, &tasks, func() error { return n.store.CompactSegments(t.Context()) })
			for groupID := uint64(2); groupID <= 4; groupID++ {
				runUntilCanceled(ctx, &tasks, func() error {
					check, err := n.store.Recount(groupID, 0, 0, nil)
					if err == nil && len(check.GetErrors()) > 0 {
						err = fmt.Errorf("recount during commits: %v", check.Errors)
					}
					return err
				})
			}
			for range 250 {
				if n.runCommand(generateInlineCommand(random, n)); random.IntN(2) == 0 {
					n.runCommand("commit")
				}
			}
			n.runCommand("commit")
			n.requireConsistent()
			cancel()
			require.NoError(t, tasks.Wait())
			n.fs.SetObserver(nil)
			recorder.checkImages()
			n.runScript("kill\nopen")
			n.requireConsistent()
		})
	}
}
