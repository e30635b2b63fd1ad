package bench

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"

	"github.com/milvale/sidelog/internal/tools/bench/workload"
)

// ReadMeasurements reads a file that holds the output of `sidelog bench --json`.
func ReadMeasurements(path string) (Measurements, error) {
	m := Measurements{Config: Config{Config: workload.Config{SmallBytes: workload.SmallRecordBytes}}} // Older reports lack the size.
	data, err := os.ReadFile(path)
	if err != nil {
		return m, err
	}
	if err = json.Unmarshal(data, &m); err == nil {
		err = m.Config.Config.Validate()
	}
	if expected := m.Config.GetWindow().To; err == nil && (len(m.Seconds) != expected || len(m.ClusterSeconds) != expected) {
		err = fmt.Errorf("it has %d client seconds and %d cluster seconds, expected %d", len(m.Seconds), len(m.ClusterSeconds), expected)
	}
	if err != nil {
		return m, fmt.Errorf("%s is not a benchmark report: %w", path, err)
	}
	return m, nil
}

// Merge combines the measurements of all clients of one run, as if one client
// had sent the whole load. Histograms are added, not their percentiles. Every
// client observes the same nodes, so node figures come from client 0.
func Merge(parts []Measurements) (*Report, error) {
	if len(parts) == 0 {
		return nil, errors.New("no reports to merge")
	}
	parts = slices.SortedFunc(slices.Values(parts), func(a, b Measurements) int { return a.Config.ClientIndex - b.Config.ClientIndex })
	first := parts[0]
	if len(parts) != first.Config.ClientCount {
		return nil, fmt.Errorf("got %d reports of a run with client count %d", len(parts), first.Config.ClientCount)
	}
	merged := Measurements{Config: first.Config, Fault: first.Fault, DiskProbes: first.DiskProbes, Nodes: first.Nodes, ClusterSeconds: first.ClusterSeconds}
	merged.Config.ClientCount = 1
	for index, part := range parts {
		if part.Config.ClientIndex != index {
			return nil, fmt.Errorf("expected one report of client %d, found one of client %d", index, part.Config.ClientIndex)
		}
		if !isSameRun(first.Config, part.Config) {
			return nil, fmt.Errorf("client %d ran with other flags or another start time than client 0", index)
		}
		merged.Seconds.Add(part.Seconds)
		merged.Reads.add(part.Reads)
		merged.PeakImportBytes += part.PeakImportBytes
		merged.Checks.add(part.Checks)
		merged.CreateSeconds = max(merged.CreateSeconds, part.CreateSeconds)
		merged.ClientCPUCores += part.ClientCPUCores
		merged.FirstRequestError = cmp.Or(merged.FirstRequestError, part.FirstRequestError)
	}
	return NewReport(merged), nil
}

func isSameRun(a, b Config) bool {
	if !a.StartAt.Equal(b.StartAt) {
		return false
	}
	b.ClientIndex, b.StartAt = a.ClientIndex, a.StartAt
	return reflect.DeepEqual(a, b)
}
