package backup

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/backup"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

var backupSeedCount = flag.Uint64("backup.seeds", 4, "histories that TestBackupModel runs")

// modelLog is a group or a saved copy of it. Each record's content is unique.
type modelLog struct {
	// incarnation changes with each creation and restore, and not with a recovery.
	incarnation int
	firstOffset int
	// records is indexed by offset, and is never modified.
	records []string
}

// backupModel runs a random history on a cluster, and tracks what its backup directory must hold.
type backupModel struct {
	clitest.Shell
	cluster   *devcluster.Cluster
	verifier  clitest.Shell
	path      string
	directory *backup.Directory
	random    *rand.Rand
	sequence  int
	// groups is the cluster's state, image that of the nodes' saved directories, and copies that of latestGeneration.
	groups, image, copies map[string]modelLog
	latestGeneration      uint64
	isRecoveredAfterImage bool
	// requiredRecords maps each saved record that was neither truncated nor deleted to the incarnation that it was saved from.
	requiredRecords map[string]int
	// refusableNames holds the groups that may not continue their copy.
	refusableNames map[string]bool
}

// TestBackupModel checks that only --accept-replaced removes the last copy of a record that was
// neither truncated nor deleted, and that only a re-creation or a rollback makes a backup fail.
func TestBackupModel(t *testing.T) {
	devtest.RunInParallel(t)
	for seed := range *backupSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			devtest.RunInParallel(t)
			sh, cluster := clitest.StartCluster(t, devcluster.Config{})
			verifier, _ := clitest.StartCluster(t, devcluster.Config{})
			path := t.TempDir()
			directory, err := backup.NewDirectory(vfs.Default, path)
			require.NoError(t, err)
			m := &backupModel{
				Shell: sh, cluster: cluster, verifier: verifier, path: path, directory: directory,
				random: rand.New(rand.NewPCG(seed, 0)), groups: map[string]modelLog{}, copies: map[string]modelLog{},
				requiredRecords: map[string]int{}, refusableNames: map[string]bool{},
			}
			sh.Run("group", "create", "unchanged") // Each run therefore adds a generation.
			events := slices.Insert([]func(){m.saveImage, m.rollBackNodes}, int(2*seed%3), m.recoverCluster)
			for _, runEvent := range append(events, m.saveGeneration) {
				for range 20 {
					m.runStep(fmt.Sprint("g", m.random.IntN(3)), m.random.IntN(deleteLimit))
				}
				runEvent()
			}
		})
	}
}

// The choice of runStep selects the first operation whose limit exceeds it. A missing group is restored or created instead.
const (
	backupLimit   = 3
	appendLimit   = 13
	truncateLimit = 18
	deleteLimit   = 20
)

func (m *backupModel) runStep(name string, choice int) {
	group, exists := m.groups[name]
	saved, isSaved := m.copies[name]
	m.sequence++
	switch {
	case choice < backupLimit:
		m.saveGeneration()
		return
	case !exists && isSaved && choice < appendLimit:
		require.ElementsMatch(m.T, saved.records[saved.firstOffset:], m.restoreCopy(m.Shell, m.latestGeneration, name, name))
		group = modelLog{m.sequence, saved.firstOffset, saved.records}
	case !exists:
		m.Run("group", "create", name)
		group, m.refusableNames[name] = modelLog{incarnation: m.sequence}, m.refusableNames[name] || len(saved.records) > 0
	case choice < appendLimit:
		record := fmt.Sprint("record-", m.sequence)
		m.WithInput(record).Run("append", name)
		group.records = append(slices.Clip(group.records), record)
	case choice < truncateLimit:
		group.firstOffset = max(group.firstOffset, len(group.records)-m.random.IntN(3)/2)
		m.Run("truncate", name, "--before", fmt.Sprint(group.firstOffset))
		m.releaseRecords(group.records[:group.firstOffset])
	default:
		m.T.Logf("delete %s", name)
		m.Run("group", "delete", name)
		m.releaseRecords(group.records)
		maps.DeleteFunc(m.requiredRecords, func(_ string, incarnation int) bool { return incarnation == group.incarnation })
		delete(m.groups, name)
		return
	}
	m.T.Logf("%s is %+v", name, group)
	m.groups[name] = group
}

func (m *backupModel) releaseRecords(records []string) {
	for _, record := range records {
		delete(m.requiredRecords, record)
	}
}

// restoreCopy returns the records of the restored group.
func (m *backupModel) restoreCopy(target clitest.Shell, number uint64, name, newName string) []string {
	target.Run("restore", m.path, name, "--generation", fmt.Sprint(number), "--as", newName)
	return strings.Fields(target.Run("read", newName))
}

func (m *backupModel) saveGeneration() {
	acceptsReplaced := m.random.IntN(8) == 0
	logClient := devtest.NewClient(m.T, client.Config{Addresses: m.Addresses})
	result, err := m.directory.Save(m.T.Context(), logClient, backup.SaveOptions{AcceptReplaced: acceptsReplaced, Timeout: clitest.WaitTimeout})
	m.T.Logf("generation %d, AcceptReplaced %t: %v, %v", result.Generation, acceptsReplaced, result.Warnings, err)
	require.Equal(m.T, m.latestGeneration+1, result.Generation)
	m.latestGeneration = result.Generation
	failures, isGroupError := errors.AsType[backup.GroupErrors](err)
	require.True(m.T, err == nil || isGroupError, err)
	copies := maps.Clone(m.groups)
	for name, failure := range failures {
		require.True(m.T, m.refusableNames[name] && !acceptsReplaced, "group %s was refused: %v", name, failure)
		copies[name] = m.copies[name]
	}
	m.copies = copies
	maps.DeleteFunc(m.refusableNames, func(name string, _ bool) bool { return failures[name] == nil })
	if acceptsReplaced {
		clear(m.requiredRecords)
	}
	for _, summary := range result.Groups {
		group := m.groups[summary.Group]
		for _, record := range group.records[group.firstOffset:] {
			m.requiredRecords[record] = group.incarnation
		}
	}
	_, err = m.directory.Prune(m.T.Context(), backup.PrunePolicy{KeepLast: 1})
	require.NoError(m.T, err)
	require.Subset(m.T, m.listRestorableRecords(), slices.Sorted(maps.Keys(m.requiredRecords)))
}

// listRestorableRecords restores into another cluster, so that it consumes no group ID of the history.
func (m *backupModel) listRestorableRecords() (records []string) {
	generations, err := m.directory.ListGenerations()
	require.NoError(m.T, err)
	for _, generation := range generations {
		summaries, err := m.directory.ListGroups(generation.Generation)
		require.NoError(m.T, err)
		for _, summary := range summaries {
			if summary.FirstOffset < summary.NextOffset {
				m.sequence++
				records = append(records, m.restoreCopy(m.verifier, generation.Generation, summary.Group, fmt.Sprint("copy-", m.sequence))...)
			}
		}
	}
	return records
}

func (m *backupModel) restartNodes(changeDirectory func(*devcluster.Node) error) {
	require.NoError(m.T, m.cluster.Stop())
	for _, node := range m.cluster.Nodes {
		require.NoError(m.T, changeDirectory(node))
	}
	devtest.StartNodes(m.T, m.cluster.Nodes...)
}

func (m *backupModel) saveImage() {
	m.T.Log("save the image")
	m.restartNodes((*devcluster.Node).SaveCopy)
	m.image = maps.Clone(m.groups)
}

// rollBackNodes loses a saved record of each group. Most groups then reuse the saved offsets before the next backup.
func (m *backupModel) rollBackNodes() {
	for _, name := range slices.Sorted(maps.Keys(m.groups)) {
		m.runStep(name, appendLimit-1)
	}
	m.saveGeneration()
	m.T.Log("roll back")
	m.restartNodes(func(node *devcluster.Node) error { return node.RestoreCopy(devcluster.RestoreByRename) })
	m.groups = m.image
	for name, saved := range m.copies {
		// A recovery after the image has given the saved groups other IDs.
		isContinued := !m.isRecoveredAfterImage && m.groups[name].incarnation == saved.incarnation && len(m.groups[name].records) >= len(saved.records)
		m.refusableNames[name] = m.refusableNames[name] || !isContinued
	}
	for _, name := range slices.Sorted(maps.Keys(m.copies)) {
		if m.random.IntN(4) > 0 {
			m.runStep(name, truncateLimit-1)
			for len(m.groups[name].records) < len(m.copies[name].records) {
				m.runStep(name, appendLimit-1)
			}
			m.runStep(name, truncateLimit-1)
		}
	}
}

// recoverCluster replaces two nodes after the third has every record.
func (m *backupModel) recoverCluster() {
	m.T.Log("recover")
	for name := range m.ListGroupIDs() {
		clitest.WaitForReplicas(m.T, m.Shell, name)
	}
	m.WaitForVerify()
	clitest.ReplaceWithEmptyNodes(m.T, m.cluster.Nodes[1:]...)
	m.Run("recover", "meta", "--accept-data-loss")
	m.Run("recover", "group", "--all", "--accept-data-loss")
	m.isRecoveredAfterImage = m.image != nil
}
