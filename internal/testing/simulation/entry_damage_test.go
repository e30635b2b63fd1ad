package simulation

import "github.com/milvale/sidelog/internal/storage/logstore"

// ReportDamagedEntry fails the run, because this simulation damages no entry.
func (n *node) ReportDamagedEntry(damage *logstore.DamagedEntryError) {
	n.c.checkNoError(damage, "read an entry")
}

// ReportHaltedEntry does nothing, because this simulation has no entry streams.
func (*node) ReportHaltedEntry(uint64, uint64) {}
