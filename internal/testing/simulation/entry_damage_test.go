package simulation

import "github.com/milvale/sidelog/internal/storage/logstore"

// ReportDamagedEntry fails the run, because this simulation damages no entry.
func (n *node) ReportDamagedEntry(damage *logstore.DamagedEntryError) {
	n.c.checkNoError(damage, "read an entry")
}
