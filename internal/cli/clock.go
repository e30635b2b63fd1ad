package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/milvale/sidelog/api"
)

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
