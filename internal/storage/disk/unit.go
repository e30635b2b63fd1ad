package disk

// ComputeUnitBytes returns the unit of the space thresholds of a disk. Imports stop below 4 free units.
func ComputeUnitBytes(totalBytes, mainStoreBytes int64) int64 {
	return newSpaceLimit(0, totalBytes, mainStoreBytes).unitBytes
}
