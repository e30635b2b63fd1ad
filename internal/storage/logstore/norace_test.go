//go:build !race

package logstore

const (
	defaultImageCount = 3
	defaultSeedCount  = 8
	isRaceBuild       = false
)
