package chaos

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/history"
)

// Report is the result of a run.
type Report struct {
	Seed            uint64  `json:"seed"`
	DurationSeconds float64 `json:"duration_s"`
	// Violations is empty if every check passed.
	Violations []string `json:"violations"`
	// Directory keeps the history, the node logs and the data of a failed run.
	Directory string `json:"directory,omitempty"`

	FaultCounts map[string]int `json:"fault_counts"`
	// DamageCounts counts the flipped bits and the unreadable blocks, by what they hit.
	DamageCounts map[string]int `json:"damage_counts"`
	// CrashCount counts the processes that were killed or lost power.
	CrashCount int `json:"crash_count"`
	// CrashImageCount counts the data directories that were checked before recovery.
	CrashImageCount int `json:"crash_image_count"`
	// CrashOrphanCount counts the unreferenced and staged files in those, which recovery had to remove.
	CrashOrphanCount uint64 `json:"crash_orphan_count"`
	VerifyCount      int    `json:"verify_count"`
	DriftBytes       uint64 `json:"drift_bytes"`

	OperationCount int `json:"operation_count"`
	// AppendCounts is keyed by outcome, and ErrorCounts by code.
	AppendCounts map[history.Outcome]int `json:"append_counts"`
	ErrorCounts  map[string]int          `json:"error_counts"`
	RecordCount  int                     `json:"record_count"`
	ImportCount  int                     `json:"import_count"`

	// WriteGaps holds, by fault, the time from a leader's failure to the next acknowledged append.
	WriteGaps map[string]*Durations `json:"write_gaps"`
	// Restart is the time from starting a process to its readiness.
	Restart             Durations `json:"restart"`
	MaxNodeReplicaCount uint64    `json:"max_node_replica_count"`
	// FileRemoval is the time from a truncation until no node has its side files.
	FileRemoval Durations `json:"file_removal"`
	// Rebuild is the time from restarting with a lost or damaged disk to a clean verification.
	Rebuild Durations `json:"rebuild"`

	Backups BackupCounts `json:"backups"`
	Keys    KeyCounts    `json:"keys"`
	// LinkCounts counts the files that LinkRecord created, by method.
	LinkCounts map[client.LinkMethod]int `json:"link_counts"`

	mutex sync.Mutex
}

// Durations summarizes repeated measurements.
type Durations struct {
	Count        int     `json:"count"`
	MedianMillis float64 `json:"median_ms"`
	MaxMillis    float64 `json:"max_ms"`

	sortedMillis []float64
}

func (d *Durations) addSample(sample time.Duration) {
	millis := float64(sample.Milliseconds())
	index, _ := slices.BinarySearch(d.sortedMillis, millis)
	d.sortedMillis = slices.Insert(d.sortedMillis, index, millis)
	d.Count = len(d.sortedMillis)
	d.MedianMillis, d.MaxMillis = d.sortedMillis[d.Count/2], d.sortedMillis[d.Count-1]
}

func (d *Durations) String() string {
	return fmt.Sprintf("median %.0f ms, max %.0f ms (%d samples)", d.MedianMillis, d.MaxMillis, d.Count)
}

func newReport(seed uint64) *Report {
	return &Report{
		Seed: seed, Violations: []string{}, FaultCounts: map[string]int{}, AppendCounts: map[history.Outcome]int{},
		ErrorCounts: map[string]int{}, DamageCounts: map[string]int{}, WriteGaps: map[string]*Durations{}, LinkCounts: map[client.LinkMethod]int{},
	}
}

// update serializes the changes that concurrent faults make.
func (r *Report) update(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change()
}

func (r *Report) addViolations(violations ...error) {
	r.update(func() {
		for _, violation := range violations {
			if violation != nil {
				r.Violations = append(r.Violations, violation.Error())
			}
		}
	})
}

func (r *Report) addWriteGap(faultName string, gap time.Duration) {
	r.update(func() {
		if r.WriteGaps[faultName] == nil {
			r.WriteGaps[faultName] = &Durations{}
		}
		r.WriteGaps[faultName].addSample(gap)
	})
}

func (r *Report) countHistory(group *history.Group) {
	r.OperationCount += len(group.Operations)
	r.RecordCount += len(group.Log)
	for _, operation := range group.Operations {
		if operation.Kind == history.KindAppend {
			r.AppendCounts[operation.Outcome]++
		}
		if operation.Outcome != history.OutcomeOK {
			r.ErrorCounts[operation.Code.Label()]++
		}
	}
	for _, record := range group.Log {
		if record.Sideloaded {
			r.ImportCount++
		}
	}
}

// FormatRows returns the report as the rows of a two-column table.
func (r *Report) FormatRows() [][]any {
	appends := r.AppendCounts
	rows := [][]any{
		{"seed", r.Seed},
		{"duration", fmt.Sprintf("%.0f s", r.DurationSeconds)},
		{"operations", r.OperationCount},
		{"appends", fmt.Sprintf("%d acknowledged, %d refused, %d unknown", appends[history.OutcomeOK], appends[history.OutcomeRefused], appends[history.OutcomeUnknown])},
		{"records", fmt.Sprintf("%d, of which %d sideloaded", r.RecordCount, r.ImportCount)},
		{"crashes", fmt.Sprintf("%d; %d images checked, with %d files for recovery to remove", r.CrashCount, r.CrashImageCount, r.CrashOrphanCount)},
		{"size drift", fmt.Sprintf("%d bytes in %d verifications", r.DriftBytes, r.VerifyCount)},
		{"restart", fmt.Sprintf("%v, up to %d replicas per node", &r.Restart, r.MaxNodeReplicaCount)},
		{"file removal", r.FileRemoval.String()},
		{"rebuild", r.Rebuild.String()},
		{"backups", r.Backups.String()},
		{"keys", r.Keys.String()},
	}
	for _, name := range slices.Sorted(maps.Keys(r.WriteGaps)) {
		rows = append(rows, []any{"write gap, " + name, r.WriteGaps[name].String()})
	}
	return append(rows, []any{"violations", len(r.Violations)})
}
