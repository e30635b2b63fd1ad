package bench

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/tools/bench/workload"
)

const (
	// One of preloadGroupDivisor groups is preloaded.
	preloadGroupDivisor = 10
	// firstPreloadID is above the IDs of the load's records.
	firstPreloadID = 1 << 60
)

// preloadMix lists the size ranges of a group's preloaded records, each with its percentage of the bytes.
var preloadMix = []struct{ minBytes, maxBytes, percent int64 }{
	{64, 1 << 10, 2}, {4 << 10, 128 << 10, 8}, {256 << 10, 2 << 20, 15}, {8 << 20, 64 << 20, 75},
}

// preloadGroups stores Config.PreloadBytes in the coldest groups, which are then never truncated.
func (d *driver) preloadGroups(ctx context.Context) error {
	groups := d.groups[len(d.groups)-max(1, len(d.groups)/preloadGroupDivisor):]
	groupBytes := d.config.PreloadBytes / int64(d.config.ClientCount*len(groups))
	return visitAllWithin(ctx, rebuildTimeout, groups, func(ctx context.Context, g *group) error {
		g.addHold()
		random, nextID := rand.New(rand.NewPCG(d.config.Seed, uint64(g.number))), uint64(firstPreloadID)
		for _, mix := range preloadMix {
			var records []workload.Record
			for remainingBytes := groupBytes * mix.percent / 100; remainingBytes > 0; nextID++ {
				sizeBytes := max(min(mix.minBytes+random.Int64N(mix.maxBytes-mix.minBytes), remainingBytes), preloadMix[0].minBytes)
				records = append(records, workload.Record{Seed: d.config.Seed, Group: g.number, ID: nextID, SizeBytes: sizeBytes})
				remainingBytes -= sizeBytes
			}
			if err := d.storeRecords(ctx, g, records); err != nil {
				return fmt.Errorf("preload group %s: %w", g.Name(), err)
			}
		}
		return nil
	})
}

// storeRecords imports the records of minImportBytes or more, and appends the others in batches of about that size.
func (d *driver) storeRecords(ctx context.Context, g *group, records []workload.Record) error {
	const minImportBytes = 256 << 10
	for len(records) > 0 {
		var err error
		count := 1
		if records[0].SizeBytes >= minImportBytes {
			_, err = d.importRecord(ctx, g, records[0], nil)
		} else {
			for sizeBytes := records[0].SizeBytes; count < min(len(records), api.MaxBatchRecords) && sizeBytes+records[count].SizeBytes < minImportBytes; count++ {
				sizeBytes += records[count].SizeBytes
			}
			_, err = d.appendBatch(ctx, g, records[:count])
		}
		if err != nil {
			return err
		}
		records = records[count:]
	}
	return nil
}
