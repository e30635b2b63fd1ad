package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/devcluster"
)

// I15: two groups share every segment, and the cap is below what the nodes hold.
func TestFreeingAGroupAboveMaxDiskResumesWrites(t *testing.T) {
	t.Parallel()
	const recordCount, recordBytes = 50, 200 << 10
	for _, command := range [][]string{{"group", "delete", "freed"}, {"truncate", "freed", "--before", fmt.Sprint(recordCount)}} {
		t.Run(strings.Join(command, " "), func(t *testing.T) {
			t.Parallel()
			s, cluster := startCluster(t, devcluster.Config{NodeCount: 3, ExtraArgs: []string{"--max-disk", "128MiB"}})
			s.run("group", "create", "freed", "kept")
			data := generateData(1, recordBytes)
			for range recordCount {
				s.withInput(data).run("append", "freed")
				s.withInput(data).run("append", "kept")
			}
			for _, node := range cluster.Nodes {
				node.Command = append(node.Command, "--max-disk", "18MiB")
				require.NoError(t, node.Restart(t.Context()))
			}
			waitUntil(t, "every disk is exhausted", func() bool { return strings.Count(s.run("node", "list"), "exhausted") == 3 })
			s.withInput("refused").requireFailure("is full", "append", "kept")
			s.run(command...)
			waitUntil(t, "an append is accepted", func() bool {
				_, _, err := s.withInput("accepted").tryRun("append", "kept")
				return err == nil
			})
			requireSameBytes(t, strings.Repeat(data, recordCount)+"accepted", s.run("read", "kept", "--raw"))
		})
	}
}
