package disk

import "github.com/milvale/sidelog/internal/scheduler"

// OpenSideVolume returns the volume of a side directory, which shares the cap with v. On a separate device its queue
// belongs to a scheduler that sees no small write, so it has neither ticks nor a rate limit. Otherwise it is that of v.
func (v *Volume) OpenSideVolume(directory string, isSeparateDevice bool) *Volume {
	queue := v.queue
	if isSeparateDevice {
		queue = scheduler.New(0).NewDisk()
		v.config.Scheduler.AddResource(sideResourceName, func() scheduler.Stats {
			stats := queue.GetStats()
			stats.Name = sideResourceName
			return stats
		})
	}
	return startVolume(v.ctx, Config{FS: v.config.FS, Directory: directory, Logger: v.config.Logger}, v.space.quota, queue)
}

const sideResourceName = "side-disk"

// getMainStoreBytesLocked returns the bytes of the main store on this volume.
func (a *Account) getMainStoreBytesLocked() int64 {
	if a != a.accounts[0] {
		return 0
	}
	return a.mainStoreBytes
}

func (a *Account) getUsedBytesLocked() int64 {
	if a != a.accounts[len(a.accounts)-1] {
		return a.mainStoreBytes
	}
	return a.getMainStoreBytesLocked() + a.sideBytes
}

// CombineLevels returns a node's level. A full side volume refuses only payloads.
func CombineLevels(main, side SpaceLevel) SpaceLevel {
	return max(main, min(side, SpaceImportsRefused))
}

// GetNodeSpace returns the usage of all volumes as that of one disk, which is full as soon as either volume is.
// Its headroom is what fits at the present ratio of inline bytes to side bytes.
// It never exceeds that of the larger volume, because the two may share their free space.
func (v *Volume) GetNodeSpace() Space {
	// The ratio starts from priorBytes that are divided like the headroom.
	const priorBytes = 16 << 20
	v.space.mu.Lock()
	defer v.space.mu.Unlock()
	main, side := v.space.accounts[0], v.space.accounts[len(v.space.accounts)-1]
	quota, disk := side.getLimitsLocked()
	if _, mainDisk := main.getLimitsLocked(); main != side {
		mainHeadroom, sideHeadroom := float64(mainDisk.getImportHeadroomBytes()), float64(disk.getImportHeadroomBytes())
		if mainHeadroom > 0 && sideHeadroom > 0 {
			priorShare := priorBytes / (mainHeadroom + sideHeadroom)
			mainWeight, sideWeight := float64(main.mainStoreBytes)+mainHeadroom*priorShare, float64(side.sideBytes)+sideHeadroom*priorShare
			disk.availableBytes = 4*disk.unitBytes + int64(min(min(mainHeadroom/mainWeight, sideHeadroom/sideWeight)*(mainWeight+sideWeight), max(mainHeadroom, sideHeadroom)))
		} else if mainHeadroom < sideHeadroom {
			disk = mainDisk
		}
	}
	space := side.getSpaceLocked(quota, disk)
	space.Level, space.UsedBytes = CombineLevels(SpaceLevel(main.level.Load()), space.Level), side.sideBytes+side.mainStoreBytes
	space.HasRefusedPayload = side.getSpaceLocked(side.getLimitsLocked()).HasRefusedPayload
	return space
}
