package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/overview"
)

// fetchOverview polls until a meta leader answers, a meta majority is unreachable or ctx ends, and returns
// the last status.
func fetchOverview(ctx context.Context, s *session) (lastStatus *api.ClusterStatus, err error) {
	err = pollUntil(ctx, func() (bool, error) {
		status, err := s.client.GetOverview(ctx)
		if err != nil {
			return false, err
		}
		lastStatus = status
		return status.GetMetaLeader() != "" || status.GetMetaGroup().GetUnavailable(), nil
	})
	if ctx.Err() != nil && lastStatus != nil {
		return lastStatus, nil
	}
	return lastStatus, err
}

func buildVerdictRows(o *api.Overview) [][]any {
	rows := [][]any{{"verdict", fmt.Sprintf("%s at %s, collected by %s", strings.ToUpper(o.Verdict), overview.FormatTime(o.TimeUnixMs), o.Collector)}}
	for _, finding := range o.Findings {
		rows = append(rows, []any{finding.Severity, finding.Message})
		if len(finding.Groups) > 0 {
			rows = append(rows, []any{"", "Affected groups include: " + strings.Join(finding.Groups, ", ")})
		}
		rows = append(rows, []any{"", "Next: " + finding.NextStep})
	}
	return append(rows, []any{})
}

func buildTrafficRows(status *api.ClusterStatus) [][]any {
	traffic, omittedNodes := status.Overview.GetTraffic(), overview.FormatOmittedNodes(status.Overview)
	return [][]any{
		{"writes", fmt.Sprintf("%s records/s, %s", overview.FormatRate(traffic.GetRecordsPerSecond()), overview.FormatByteRate(traffic.GetBytesPerSecond())) +
			overview.FormatOmittedGroups(status.Overview)},
		{"imports", fmt.Sprintf("%s, %d in flight; %s in %d records since the nodes started", overview.FormatByteRate(traffic.GetImportBytesPerSecond()),
			overview.CountUploads(status), formatSize(traffic.GetImportedBytes()), traffic.GetImportedRecordCount()) + omittedNodes},
		{"failed writes", overview.FormatFailures(traffic.GetFailedWrites()) + " in the last minute" + omittedNodes},
		{"consumers", overview.FormatConsumers(status.Overview)},
	}
}

// buildTableRows puts an empty line and a title before each table.
func buildTableRows(tables []overview.Table) (rows [][]any) {
	for _, table := range tables {
		header := strings.Split(strings.ToUpper(strings.Join(table.Columns, "\t")), "\t")
		rows = append(rows, []any{}, []any{table.Title + ":"})
		for _, cells := range slices.Concat([][]string{header}, table.Rows) {
			row := make([]any, len(cells))
			for index, cell := range cells {
				row[index] = cell
			}
			rows = append(rows, row)
		}
	}
	return rows
}

func printGroupOverview(ctx context.Context, s *session, name string) error {
	if err := api.ValidateName("group", name); err != nil {
		return err
	}
	group, err := s.client.GetGroupOverview(ctx, name)
	if err != nil {
		return err
	}
	rows := [][]any{{"health", fmt.Sprintf("%s at %s", strings.ToUpper(group.Health), overview.FormatTime(group.TimeUnixMs))}}
	if group.Reason != "" {
		rows = append(rows, []any{"reason", group.Reason}, []any{"next", cmp.Or(group.NextStep, "-")})
	}
	return s.printTable(group, append(rows, buildTableRows(overview.ListGroupTables(group))...))
}

func newMetaOutageError(status *api.ClusterStatus) error {
	var down []string
	for _, node := range status.Nodes {
		if overview.IsDown(node) {
			down = append(down, node.Address)
		}
	}
	cause := fmt.Sprintf("node %s finds no meta leader", status.Overview.GetCollector())
	if len(down) > 0 {
		cause += ", and cannot reach " + strings.Join(down, ", ")
	}
	return fmt.Errorf("the meta group is unavailable: %s", cause)
}
