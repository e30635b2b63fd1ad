package devtest

import (
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const slotPollInterval = 100 * time.Millisecond

// slotsByTestName holds the net.Listener of each test of this process that has a slot.
var slotsByTestName sync.Map

// RunInParallel replaces t.Parallel in the packages under test/. `go test` applies -parallel to each package by itself,
// so together they would start hundreds of nodes, which starve each other. With RunInParallel they share that limit.
func RunInParallel(t *testing.T) {
	t.Helper()
	// A parent only waits for its parallel subtests. If it kept its slot, they might get none.
	slotsByTestName.Range(func(name, slot any) bool {
		if strings.HasPrefix(t.Name(), name.(string)+"/") {
			_ = slot.(net.Listener).Close()
		}
		return true
	})
	t.Parallel()
	slot := acquireSlot(t)
	slotsByTestName.Store(t.Name(), slot)
	t.Cleanup(func() {
		slotsByTestName.Delete(t.Name())
		_ = slot.Close()
	})
}

// acquireSlot waits for one of -parallel slots. A slot is a name in Linux's abstract socket namespace, so a crash releases it
// and leaves no file. The name has the process ID of `go test`, the common parent of the packages' processes.
func acquireSlot(t *testing.T) net.Listener {
	slotCount := flag.Lookup("test.parallel").Value.(flag.Getter).Get().(int)
	for ; ; time.Sleep(slotPollInterval) {
		for index := range slotCount {
			slot, err := net.Listen("unix", fmt.Sprintf("@sidelog-test-%d-%d", os.Getppid(), index))
			if !errors.Is(err, syscall.EADDRINUSE) {
				require.NoError(t, err)
				return slot
			}
		}
	}
}
