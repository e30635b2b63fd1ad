package pacing

import (
	"os"
	"strconv"
	"time"
)

func getSetting(name string, fallback int64) int64 {
	if value, err := strconv.ParseInt(os.Getenv(name), 10, 64); err == nil {
		return value
	}
	return fallback
}

var (
	xInMin         = getSetting("LIN", 64) << 10
	linkCrossings  = time.Duration(getSetting("LFACTOR", 4))
	xJitter        = time.Duration(getSetting("LJIT", 100))
	minQueuedBytes = float64(getSetting("LFLOOR", 32) << 10)
	xPeak          = float64(getSetting("LPEAK", 0))
	xSegs          = float64(getSetting("LSEGS", 2))
)
