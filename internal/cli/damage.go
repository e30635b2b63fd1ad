package cli

import (
	"fmt"

	"github.com/milvale/sidelog/api"
)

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
