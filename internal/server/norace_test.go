//go:build !race

package server

const isRaceBuild = false
