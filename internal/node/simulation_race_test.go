//go:build race

package node

// defaultSeedCount is low because a seed takes about 40 s of CPU under the race detector.
const defaultSeedCount = 2

const isRaceBuild = true
