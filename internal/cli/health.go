package cli

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/milvale/sidelog/api"
)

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
