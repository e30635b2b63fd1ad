package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/overview"
)

func newInitCommand(options *globalOptions) *cobra.Command {
	command := newCommand("init", "Create the cluster, once")
	command.Long = "Create the cluster from the first --addr node and its --join nodes. Repeating it changes nothing."
	command.RunE = options.withClient(func(ctx context.Context, s *session, _ []string) error {
		response, err := s.client.Init(ctx)
		if err != nil {
			return err
		}
		if !response.GetCreated() {
			return s.print(response, "cluster %s already exists", api.FormatID(response.GetClusterId()))
		}
		return s.print(response, "created cluster %s", api.FormatID(response.GetClusterId()))
	})
	return command
}

func newStatusCommand(options *globalOptions) *cobra.Command {
	command := newCommand("status [GROUP]", "Show the cluster's health, load and nodes, or one group's; needs no quorum")
	command.Long = "Show the cluster's health, load and nodes, or one group's. Without a meta leader, it shows what the reachable nodes know and then fails."
	command.RunE = options.withClient(func(ctx context.Context, s *session, args []string) error {
		if len(args) == 1 {
			return printGroupOverview(ctx, s, args[0])
		}
		status, err := fetchOverview(ctx, s)
		if err != nil {
			return err
		}
		if err := s.printTable(status, buildStatusRows(status)); err != nil || status.MetaLeader != "" {
			return err
		}
		return newMetaOutageError(status)
	})
	return command
}

func buildStatusRows(status *api.ClusterStatus) [][]any {
	retention := formatRetention(status.GetDefaultRetention())
	if status.GetMetaLeader() == "" {
		retention = "unknown without a meta leader"
	}
	rows := [][]any{
		{"cluster", api.FormatID(status.GetClusterId())},
		{"cluster version", formatClusterVersion(status)},
		{"meta leader", cmp.Or(status.GetMetaLeader(), "-")},
		{"clocks", formatClocks(status.GetNodes()) + overview.FormatOmittedNodes(status.Overview)},
	}
	return slices.Concat(buildVerdictRows(status.Overview), rows, buildHealthRows(status), buildDamageRows(status.GetNodes()), buildDegradedRows(status.GetNodes()),
		[][]any{{"default retention", retention}}, buildTrafficRows(status), [][]any{{}},
		buildNodeRows(overview.ListUnhealthyFirst(status.GetNodes())...),
		buildTableRows(overview.ListProblemTables(status)), buildTableRows(overview.ListLoadTables(status.Overview)))
}

func buildDegradedRows(nodes []*api.NodeStatus) (rows [][]any) {
	for _, node := range nodes {
		if node.GetLive() && node.GetDegradedReason() != "" {
			rows = append(rows, []any{"DEGRADED", node.GetAddress() + ": " + node.GetDegradedReason()})
		}
	}
	return rows
}

// formatClusterVersion names the nodes that an unfinished upgrade waits for.
func formatClusterVersion(status *api.ClusterStatus) string {
	active := status.GetClusterVersion()
	var next uint32
	var pending []string
	for _, node := range status.GetNodes() {
		next = max(next, node.GetSupportedVersion())
	}
	for _, node := range status.GetNodes() {
		if overview.IsMember(node) && (node.GetSupportedVersion() < next || !node.GetLive()) {
			pending = append(pending, node.GetAddress())
		}
	}
	if next <= active || len(pending) == 0 {
		return fmt.Sprint(active)
	}
	return fmt.Sprintf("%d (version %d waits for %d nodes, including %s)", active, next, len(pending), pending[0])
}

// buildHealthRows returns the lines of `status` about the groups and their verification.
func buildHealthRows(status *api.ClusterStatus) [][]any {
	counts := fmt.Sprintf("%d under-replicated, %d unavailable", status.GetUnderReplicatedGroupCount(), status.GetUnavailableGroupCount())
	if status.GetUnknownGroupCount() > 0 {
		counts += fmt.Sprintf(", %d not known yet", status.GetUnknownGroupCount())
	}
	groups := fmt.Sprintf("%d (%s)", status.GetGroupCount(), counts)
	if status.GetOverview().GetOmitsGroupCounts() {
		groups += ", and perhaps more without a reachable replica"
	}
	rows := [][]any{{"groups", groups}}
	rows = append(rows, []any{"meta group", cmp.Or(status.GetMetaGroup().GetReason(), "healthy")})
	// Only a meta leader knows the zone violations, and whether a verification has ever run.
	if status.GetMetaLeader() != "" {
		rows = append(rows, []any{"zone violations", status.GetZoneViolationGroupCount()})
	}
	if status.GetMetaLeader() != "" || status.GetVerification() != nil {
		rows = append(rows, []any{"verification", formatVerification(status.GetVerification())})
	}
	for _, message := range status.GetVerification().GetErrors() {
		rows = append(rows, []any{"", message})
	}
	return rows
}

func formatVerification(verification *api.VerificationStatus) string {
	if verification == nil {
		return "none"
	}
	lastRun := "last run " + time.UnixMilli(verification.GetLastTimeUnixMs()).UTC().Format(time.RFC3339)
	if prefix := verification.GetLastPrefix(); prefix != "" {
		lastRun += fmt.Sprintf(" with prefix %q", prefix)
	}
	if verification.GetErrorCount() == 0 {
		return fmt.Sprintf("passed (%s)", lastRun)
	}
	return fmt.Sprintf("failed: %d errors, %d groups affected (%s)", verification.GetErrorCount(), verification.GetFailedGroupCount(), lastRun)
}

// formatClocks names the live nodes whose clocks are wrong.
func formatClocks(nodes []*api.NodeStatus) string {
	var wrong []string
	for _, node := range nodes {
		if !node.GetLive() || !node.HasWrongClock() {
			continue
		}
		direction := "ahead of"
		if node.GetClockSkewMs() < 0 {
			direction = "behind"
		}
		wrong = append(wrong, fmt.Sprintf("%s is %v %s its peers", node.GetAddress(), node.GetClockSkew().Abs().Round(time.Second), direction))
	}
	if len(wrong) == 0 {
		return fmt.Sprintf("no skew above %v", api.MaxClockSkew)
	}
	return "SKEWED: " + strings.Join(wrong, "; ")
}

// buildDamageRows returns one row for each node that has unrepaired damage.
func buildDamageRows(nodes []*api.NodeStatus) (rows [][]any) {
	for _, node := range nodes {
		if node.CountDamaged() > 0 {
			rows = append(rows, []any{"DAMAGED", fmt.Sprintf("%s: %d entries, %d side files, %d index tables",
				node.GetAddress(), node.GetDamagedEntryCount(), node.GetDamagedFileCount(), node.GetDamagedTableCount())})
		}
	}
	return rows
}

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
