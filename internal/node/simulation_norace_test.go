//go:build !race

package node

const defaultSeedCount = 24

const isRaceBuild = false
