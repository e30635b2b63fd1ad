//go:build race

package logstore

// The counts are low because the race detector slows the copy of a crash image 20-fold.
const (
	defaultImageCount = 1
	defaultSeedCount  = 2
	isRaceBuild       = true
)
