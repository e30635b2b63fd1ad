package client

import (
	"errors"
	"time"

	"github.com/milvale/sidelog/api"
)

const (
	// minFileBytesPerSecond is the share of the link below which an upload risks the keepalive's timeout and the node's idle timeout.
	minFileBytesPerSecond = 64 << 10
	// congestionDivisor is large because each round of failures takes as long as those timeouts.
	congestionDivisor = 4
	// congestedStallTime replaces importStallTime while the window is reduced, because a slow link takes long to drain a file's buffers.
	congestedStallTime = 15 * time.Second
)

// congestionWindow withholds slots from an import whose files share a link so slow that they time out, and lose the bytes sent.
type congestionWindow struct {
	// unitCount is between fileUnits, which one large file takes, and maxUnits.
	unitCount, fileUnits, maxUnits int
	savedBytes                     int64
	// slowUnitCount counts the units of the files that were saved slowly since unitCount last changed.
	slowUnitCount int
	reductionTime time.Time
	// savedUploadStartTime is the latest startTime of a saved file that was too large to be inline.
	savedUploadStartTime time.Time
}

// fileTransfer is one turn of a file.
type fileTransfer struct {
	startTime time.Time
	sizeBytes int64
	unitCount int
	// startSavedBytes is the window's savedBytes at startTime.
	startSavedBytes int64
}

func (w *congestionWindow) getWithheldUnits() int { return w.maxUnits - w.unitCount }

func (w *congestionWindow) getStallTime() time.Duration {
	if w.getWithheldUnits() > 0 {
		return congestedStallTime
	}
	return importStallTime
}

func (w *congestionWindow) startTransfer(sizeBytes int64, unitCount int) fileTransfer {
	return fileTransfer{startTime: time.Now(), sizeBytes: sizeBytes, unitCount: unitCount, startSavedBytes: w.savedBytes}
}

func (w *congestionWindow) finishTransfer(transfer fileTransfer, err error) {
	if err == nil {
		w.recordSuccess(transfer)
	} else if isOutage(err) && !errors.Is(err, ErrStoreUnavailable) {
		w.recordFailure(transfer)
	}
}

// recordSuccess doubles the window in each round of files that could afford half their rate. A round of slower ones adds one unit.
func (w *congestionWindow) recordSuccess(transfer fileTransfer) {
	w.savedBytes += transfer.sizeBytes
	if transfer.sizeBytes >= api.SideloadThresholdBytes && transfer.startTime.After(w.savedUploadStartTime) {
		w.savedUploadStartTime = transfer.startTime
	}
	if duration := time.Since(transfer.startTime); duration < importStallTime || float64(transfer.sizeBytes) >= 2*minFileBytesPerSecond*duration.Seconds() {
		w.unitCount += transfer.unitCount
	} else if w.slowUnitCount += transfer.unitCount; w.slowUnitCount >= w.unitCount {
		w.unitCount, w.slowUnitCount = w.unitCount+1, 0
	}
	w.unitCount = min(w.unitCount, w.maxUnits)
}

// recordFailure ignores a quick failure, a file of an earlier window, and a failure during which other files have shown that the link is fast.
func (w *congestionWindow) recordFailure(transfer fileTransfer) {
	// The timeouts apply to each message, so an upload that started well after transfer and was saved shows that the link meets them.
	if w.savedUploadStartTime.Sub(transfer.startTime) >= importStallTime {
		return
	}
	duration := time.Since(transfer.startTime)
	requiredBytes := float64(w.unitCount/w.fileUnits) * minFileBytesPerSecond * duration.Seconds()
	if duration < importStallTime || transfer.startTime.Before(w.reductionTime) || float64(w.savedBytes-transfer.startSavedBytes) >= requiredBytes {
		return
	}
	w.unitCount, w.slowUnitCount, w.reductionTime = max(w.unitCount/congestionDivisor, w.fileUnits), 0, time.Now()
}
