package node

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/testing/slow"
)

func runVersionedCluster(t *testing.T, version uint32, test func(testGroup)) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.startNodes()
		c.joinNodesAtVersion(version)
		test(c.createGroup())
	})
}

// advanceTime returns once the nodes have pruned their keys. Each restart prunes within a minute, against the time of the latest append.
func (g testGroup) advanceTime(duration time.Duration) {
	g.stopNodes()
	time.Sleep(duration)
	g.startNodes()
	g.getLeader()
	time.Sleep(10 * time.Second)
	g.appendRecords(nil)
	g.stopNodes()
	g.startNodes()
	time.Sleep(2 * time.Minute)
}

func (g testGroup) listSavedKeys() (keys [][]byte) {
	page, err := g.getLeader().ListKeys(g.t.Context(), &api.ListKeysRequest{GroupId: g.id})
	require.NoError(g.t, err)
	for _, key := range page.Keys {
		keys = append(keys, key.Record)
	}
	return keys
}

func (g testGroup) countKeys() int { return len(g.listSavedKeys()) }

func TestListedFileIsKeptForAnother30Days(t *testing.T) {
	slow.SkipIfShort(t)
	keyOnlyOptions := &api.AppendOptions{IdempotencyKey: api.FormatImportKey("job", []byte("part"), api.ComputeDigest([]byte("A")), 0)}
	for name, listFile := range map[string]func(testGroup){
		"check": func(g testGroup) { require.Len(g.t, g.fetchMatches("part", true), 1) },
		"append": func(g testGroup) {
			require.True(g.t, g.appendWithOptions([]byte("A"), makeImportOptions("job", "part")).Duplicate)
		},
		"key": func(g testGroup) { require.True(g.t, g.appendWithOptions([]byte("A"), keyOnlyOptions).Duplicate) },
		"conflict": func(g testGroup) {
			_, err := g.tryAppend([]byte("B"), makeImportOptions("job", "part"))
			requireCode(g.t, api.Code_CODE_KEY_CONFLICT, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runCluster(t, func(t *testing.T, c *testCluster) {
				g := c.createGroup()
				g.appendWithOptions([]byte("A"), makeImportOptions("job", "part"))
				g.appendPipelined(1024, func(int) *api.AppendOptions { return nil })
				g.appendWithOptions([]byte("C"), makeImportOptions("job", "unlisted"))
				for range 2 {
					g.advanceTime(29 * day)
					listFile(g)
				}
				require.Empty(t, g.fetchMatches("unlisted", false))
				for _, n := range c.nodes {
					g.moveLeader(n)
					require.Equal(t, []uint64{0}, g.listOffsetsWithBytes("A"))
				}
				g.advanceTime(30*day + time.Hour)
				require.Zero(t, g.countKeys())
			})
		})
	}
}

func TestRerunWritesOneRenewalForManyFiles(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		const fileCount = 100
		g := c.createGroup()
		makeOptions := func(index int) *api.AppendOptions { return makeImportOptions("job", fmt.Sprint(index)) }
		g.appendPipelined(fileCount, makeOptions)
		keyCount := g.countKeys()
		g.appendPipelined(fileCount, makeOptions)
		g.advanceTime(day)
		g.fetchMatches("0", false)
		require.Equal(t, api.ImportCheck_STATE_SAVED, g.checkImport("job", "0", ""))
		require.Equal(t, keyCount, g.countKeys(), "neither a prompt rerun nor a dry run writes")
		g.appendPipelined(fileCount, makeOptions)
		g.fetchMatches("0", true)
		require.Equal(t, keyCount+1, g.countKeys())
	})
}

func TestRerunSucceedsOnFullDisks(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		g.appendWithOptions([]byte("A"), makeImportOptions("job", "part"))
		g.advanceTime(day)
		fillToLevel(disk.SpaceExhausted, c.nodes...)
		require.Len(t, g.fetchMatches("part", true), 1)
		require.True(t, g.appendWithOptions([]byte("A"), makeImportOptions("job", "part")).Duplicate)
	}, withTinyReserve)
}

func TestRenewalSurvivesRecoveryAndSlowRestore(t *testing.T) {
	slow.SkipIfShort(t)
	var keys [][]byte
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		g.appendWithOptions([]byte("A"), makeImportOptions("job", "part"))
		g.advanceTime(20 * day)
		g.fetchMatches("part", true)
		g.advanceTime(20 * day)
		keys = g.listSavedKeys()
		recovered, _ := g.mergeCopies()
		time.Sleep(2 * time.Minute)
		require.Len(t, recovered.fetchMatches("part", false), 1)
		require.Len(t, keys, recovered.countKeys())
	})
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.stopNodes()
		time.Sleep(40 * day)
		c.startNodes()
		g, id := c.createGroup(), make([]byte, api.DigestBytes)
		executeStep := func(step *api.Restore) {
			g.executeCommand(&api.CommandRequest{Command: &api.CommandRequest_Restore{Restore: step}})
		}
		executeStep(&api.Restore{Id: id})
		g.appendWithOptions([]byte("A"), &api.AppendOptions{RestoredTimeUnixMs: new(int64(1))})
		renewalIndex := len(keys) - 1
		executeStep(&api.Restore{Id: id, Keys: keys[:renewalIndex]})
		time.Sleep(2 * time.Minute)
		executeStep(&api.Restore{Id: id, Keys: keys[renewalIndex:], FirstKeyIndex: uint64(renewalIndex), Finish: true})
		g.advanceTime(day)
		require.Len(t, g.fetchMatches("part", false), 1)
	})
}
