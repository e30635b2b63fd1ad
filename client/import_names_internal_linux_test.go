package client

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/milvale/sidelog/api"
)

// getThreadCPUTime excludes the time in which the thread waits for a core.
func getThreadCPUTime(t *testing.T) time.Duration {
	var value unix.Timespec
	require.NoError(t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &value))
	return time.Duration(value.Nano())
}

// A linear check takes milliseconds. A quadratic one takes over 10^9 steps.
func TestRerunCheckOfSharedNameIsLinear(t *testing.T) {
	const fileCount = 40_000
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for _, otherOffsets := range [][]OffsetRange{nil, {{First: fileCount, Last: fileCount}}} {
		files, savedAs := make([]*plannedFile, fileCount), &api.ImportFile{NameIsId: true}
		for index := range files {
			check := &api.ImportCheck{State: api.ImportCheck_STATE_SAVED, SavedAs: savedAs, Result: &api.AppendResponse{Offset: uint64(index)}}
			files[index] = &plannedFile{ImportFile: ImportFile{OtherOffsets: otherOffsets}, check: check}
		}
		start := getThreadCPUTime(t)
		require.True(t, isRerun(files, (*plannedFile).isSaved))
		require.Less(t, getThreadCPUTime(t)-start, 2*time.Second)
	}
}
