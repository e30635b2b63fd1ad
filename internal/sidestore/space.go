package sidestore

import "github.com/milvale/sidelog/internal/storage/disk"

// SpaceLevel is the result of GetSpaceLevel.
type SpaceLevel = disk.SpaceLevel

// The levels are described in package disk.
const (
	SpaceOK             = disk.SpaceOK
	SpaceImportsRefused = disk.SpaceImportsRefused
	SpaceWritesRefused  = disk.SpaceWritesRefused
	SpaceExhausted      = disk.SpaceExhausted
)

// ErrNoSpace means that a reservation was refused or the file system is full.
var ErrNoSpace = disk.ErrNoSpace
