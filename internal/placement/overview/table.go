package overview

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/milvale/sidelog/api"
)

// Table is one list of an overview as plain text, so that the CLI and the status page show the same figures.
type Table struct {
	ID, Title string
	// A first column named "Group" holds group names.
	Columns []string
	Rows    [][]string
}

func buildTable[T any](id, title string, list []T, buildRow func(T) []string, columns ...string) Table {
	table := Table{ID: id, Title: title, Columns: columns}
	for _, element := range list {
		table.Rows = append(table.Rows, buildRow(element))
	}
	return table
}

func omitEmpty(tables ...Table) (kept []Table) {
	for _, table := range tables {
		if len(table.Rows) > 0 {
			kept = append(kept, table)
		}
	}
	return kept
}

// ListProblemTables returns the nonempty tables that explain the findings.
func ListProblemTables(status *api.ClusterStatus) []Table {
	o := status.GetOverview()
	return omitEmpty(
		buildTable("unhealthy", "Unhealthy groups, the worst first", status.GetUnhealthyGroups(), func(group *api.GroupHealth) []string {
			return []string{group.Group, group.Label(), group.Reason}
		}, "Group", "Health", "Reason"),
		buildTable("damaged", "Damaged replicas", o.GetDamagedReplicas(), func(replica *api.ReplicaOverview) []string {
			return []string{replica.Group, replica.Address, replica.Problem}
		}, "Group", "Node", "Problem"),
		buildTable("catch-up", "Catch-up", o.GetCatchUps(), func(catchUp *api.CatchUp) []string {
			return []string{catchUp.Address, FormatCount(catchUp.GroupCount), FormatCount(catchUp.LagEntries), "~" + FormatBytes(catchUp.LagBytes), formatProgress(catchUp)}
		}, "Node", "Groups", "Entries behind", "Bytes behind", "Progress"),
		buildTable("lagging", "Replicas that are furthest behind", o.GetLaggingReplicas(), func(replica *api.ReplicaOverview) []string {
			return []string{replica.Group, replica.Address, replica.Role, FormatCount(replica.LagEntries), "~" + FormatBytes(replica.LagBytes)}
		}, "Group", "Node", "Role", "Entries behind", "Bytes behind"),
	)
}

// ListLoadTables returns the nonempty tables about jobs, consumers, groups and requests.
func ListLoadTables(o *api.Overview) []Table {
	var latencies []*api.Latency
	for _, latency := range o.GetTraffic().GetLatencies() {
		if latency.SampleCount > 0 {
			latencies = append(latencies, latency)
		}
	}
	jobs := BuildJobTable(o.GetJobs(), time.UnixMilli(o.GetTimeUnixMs()))
	jobs.Title += FormatOmittedNodes(o)
	return omitEmpty(
		jobs,
		buildCursorTable("Consumers that are furthest behind", o.GetConsumers().GetCursors()),
		buildLoadTable("hottest", "Hottest groups", o.GetHottestGroups()...),
		buildLoadTable("largest", "Largest groups", o.GetLargestGroups()...),
		buildTable("latency", "Successful requests of the last minute", latencies, func(latency *api.Latency) []string {
			return []string{latency.Operation, FormatCount(latency.SampleCount), formatLatency(latency.P50Seconds), formatLatency(latency.P99Seconds), formatLatency(latency.P999Seconds)}
		}, "Operation", "Samples", "p50", "p99", "p99.9"),
	)
}

// ListGroupTables returns the nonempty tables of one group.
func ListGroupTables(group *api.GroupOverview) []Table {
	load, cursors := buildLoadTable("load", "Log", group.Load), buildCursorTable("Cursors", group.Cursors)
	if group.OmitsCursors {
		cursors.Columns, cursors.Rows = []string{"Cursor"}, [][]string{{Unknown}}
		load.Rows[0][3], load.Rows[0][4] = Unknown, Unknown
	}
	if group.Load == nil {
		load.Rows = nil
	}
	return omitEmpty(
		buildTable("replicas", "Replicas", group.Replicas, func(replica *api.ReplicaOverview) []string {
			lag := "-"
			if replica.LagEntries > 0 {
				lag = fmt.Sprintf("%s entries, ~%s", FormatCount(replica.LagEntries), FormatBytes(replica.LagBytes))
			} else if replica.Problem != "" || group.Health == "unavailable" {
				lag = Unknown // Only a leader measures it, and only for a replica that it reaches.
			}
			return []string{replica.Address, replica.Role, cmp.Or(replica.Problem, "-"), lag}
		}, "Node", "Role", "Problem", "Behind"),
		load, cursors,
	)
}

func buildLoadTable(id, title string, loads ...*api.GroupLoad) Table {
	return buildTable(id, title, loads, func(load *api.GroupLoad) []string {
		return []string{
			load.GetGroup(), FormatBytes(load.GetLogSizeBytes()), fmt.Sprintf("%d..%d", load.GetFirstOffset(), load.GetNextOffset()),
			FormatRate(load.GetRecordsPerSecond()), FormatByteRate(load.GetBytesPerSecond()),
		}
	}, "Group", "Log size", "Offsets", "Records/s", "Written")
}

func buildCursorTable(title string, cursors []*api.CursorLag) Table {
	return buildTable("cursors", title, cursors, func(cursor *api.CursorLag) []string {
		size, age := FormatBytes(cursor.LagBytes), formatMilliseconds(cursor.LagAgeMs)
		if cursor.Estimated {
			size, age = "~"+size, "~"+age
		}
		if age == "~0s" {
			age = Unknown
		}
		return []string{cursor.Group, cursor.Cursor, FormatCount(cursor.LagRecords), size, age, FormatCount(cursor.LostRecordCount)}
	}, "Group", "Cursor", "Records behind", "Bytes behind", "Time behind", "Dropped unread")
}

func formatProgress(catchUp *api.CatchUp) string {
	switch rate := catchUp.ProgressBytesPerSecond; {
	case rate >= 1:
		return fmt.Sprintf("%s, about %s left", FormatByteRate(rate), formatMilliseconds(uint64(min(1000*float64(catchUp.LagBytes)/rate, 1e12))))
	case rate <= -1:
		return "falling behind by " + FormatByteRate(-rate)
	default:
		return "none measured"
	}
}

// FormatFailures lists the counts by code.
func FormatFailures(failures []*api.FailureCount) string {
	var parts []string
	for _, failure := range failures {
		parts = append(parts, FormatCount(failure.Count)+" "+failure.Code)
	}
	return cmp.Or(strings.Join(parts, ", "), "none")
}

// FormatConsumers summarizes the lag of all cursors.
func FormatConsumers(o *api.Overview) string {
	switch consumers := o.Consumers; {
	case consumers.GetCursorCount() > 0:
		return fmt.Sprintf("%s, behind by at most %s, %s and %s%s", formatQuantity(consumers.CursorCount, "cursor"),
			formatQuantity(consumers.MaxLagRecords, "record"), FormatBytes(consumers.MaxLagBytes), formatMilliseconds(consumers.MaxLagAgeMs), FormatOmittedGroups(o))
	case o.OmitsGroups:
		return "none found" + FormatOmittedGroups(o)
	default:
		return "no cursors"
	}
}

// FormatOmittedGroups returns the suffix of a figure that the groups' replicas report.
func FormatOmittedGroups(o *api.Overview) string {
	if !o.GetOmitsGroups() {
		return ""
	}
	return "; unknown for unreachable groups"
}

// FormatOmittedNodes returns the suffix of a figure that each node reports about itself.
func FormatOmittedNodes(o *api.Overview) string {
	if o.GetOmittedNodeCount() == 0 {
		return ""
	}
	return "; unknown for " + formatQuantity(o.OmittedNodeCount, "unreachable node")
}

// FormatKeyBytes returns "-" if the node has not told the size of its keys.
func FormatKeyBytes(node *api.NodeStatus) string {
	if node.KeyBytes == nil {
		return "-"
	}
	return FormatBytes(*node.KeyBytes)
}

// CountUploads returns the uploads in flight on the live nodes.
func CountUploads(status *api.ClusterStatus) (count uint64) {
	for _, node := range status.Nodes {
		count += node.UploadsInFlight
	}
	return count
}

// FormatCount groups the digits of count.
func FormatCount(count uint64) string { return humanize.Comma(int64(count)) }

// FormatBytes uses binary units.
func FormatBytes(sizeBytes uint64) string { return humanize.IBytes(sizeBytes) }

// FormatByteRate uses binary units.
func FormatByteRate(bytesPerSecond float64) string { return FormatBytes(uint64(bytesPerSecond)) + "/s" }

// FormatRate keeps one decimal of a low rate.
func FormatRate(rate float64) string {
	if rate > 0 && rate < 10 {
		return fmt.Sprintf("%.1f", rate)
	}
	return FormatCount(uint64(math.Round(rate)))
}

// FormatTime uses UTC.
func FormatTime(unixMs int64) string { return time.UnixMilli(unixMs).UTC().Format(time.RFC3339) }

func formatQuantity(count uint64, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return FormatCount(count) + " " + noun
}

func formatMilliseconds(durationMs uint64) string {
	return (time.Duration(durationMs) * time.Millisecond).Round(time.Second).String()
}

func formatLatency(seconds float64) string {
	switch last := len(LatencyBuckets) - 1; {
	case seconds == LatencyBuckets[last]:
		return fmt.Sprintf("> %g s", LatencyBuckets[last-1])
	case seconds >= 1:
		return fmt.Sprintf("≤ %g s", seconds)
	default:
		return fmt.Sprintf("≤ %.3g ms", seconds*1000)
	}
}
