package pacing

import (
	"os"
	"strconv"
)

func getSetting(name string, fallback int64) int64 {
	if value, err := strconv.ParseInt(os.Getenv(name), 10, 64); err == nil {
		return value
	}
	return fallback
}

var (
	xOutMin = getSetting("LOUT", 32) << 10
	xInMin  = getSetting("LIN", 64) << 10
	xCap    = getSetting("LCAP", 50)
	xFactor = getSetting("LFACTOR", 2)
	xSegs   = getSetting("LSEGS", 2)
)
