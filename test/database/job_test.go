package databasetest

import (
	"context"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

const smallFileBytes, largeFileBytes = 1000, 512 << 10

type jobStatus struct {
	State          string
	Weight         int
	SavedFileCount int      `json:"saved_file_count"`
	SavedBytes     int      `json:"saved_bytes"`
	SilentNodes    []string `json:"silent_nodes"`
}

// getJob waits for an answer that omits exactly silentNodes, which are sorted.
func getJob(sh clitest.Shell, jobID string, silentNodes ...string) (job *jobStatus) {
	clitest.WaitUntil(sh.T, "the running nodes answer", func() bool {
		job = clitest.RunJSON[jobStatus](sh, "job", "status", jobID)
		return slices.Equal(silentNodes, job.SilentNodes)
	})
	return job
}

// writeFiles returns a directory with pairCount small and as many large files.
func writeFiles(t *testing.T, pairCount int) string {
	directory := t.TempDir()
	for index := range pairCount {
		clitest.WriteFile(t, directory, fmt.Sprint(index, "-small"), clitest.GenerateData(byte(index), smallFileBytes))
		clitest.WriteFile(t, directory, fmt.Sprint(index, "-large"), clitest.GenerateData(byte(index), largeFileBytes))
	}
	return directory
}

// postFile imports one file over HTTP, and returns the status code and the error code.
func postFile(t *testing.T, address, path, jobID, name string, sizeBytes int) (int, string) {
	return sendRequest(t, http.MethodPost, "http://"+address+"/v1/groups/"+path, clitest.GenerateData(1, sizeBytes), "Sidelog-Job-Id", jobID, "Sidelog-Import-Name", name)
}

func requireRefusedEverywhere(sh clitest.Shell, jobID string, expectedStatus int, expectedCode string) {
	for _, address := range sh.Addresses {
		for _, sizeBytes := range []int{smallFileBytes, largeFileBytes} {
			// A group has no leader for a moment after a start.
			clitest.WaitUntil(sh.T, "the refusal", func() bool {
				status, code := postFile(sh.T, address, "g/records", jobID, "refused", sizeBytes+1)
				require.NotEqual(sh.T, http.StatusOK, status)
				return status == expectedStatus && code == expectedCode
			})
		}
	}
}

func TestPausedJobWaitsAndCancelledJobFails(t *testing.T) {
	devtest.RunInParallel(t)
	sh, _ := clitest.StartCluster(t, devcluster.Config{})
	sh.Run("group", "create", "g")
	directory := writeFiles(t, 2)
	status, _ := postFile(t, sh.Addresses[0], "g/records", "night", "first", 7)
	require.Equal(t, http.StatusOK, status)

	sh.Run("job", "pause", "night")
	requireRefusedEverywhere(sh, "night", http.StatusServiceUnavailable, "job_paused")
	status, _ = postFile(t, sh.Addresses[0], "g/records", "night", "first", 7)
	require.Equal(t, http.StatusOK, status, "a retry learns that its file is saved")
	importer, _ := sh.Start("import", "g", directory, "--job-id", "night", "--settle-time", "0", "--timeout", "10s")
	sh.Run("import", "g", directory, "--job-id", "other", "--settle-time", "0")
	select {
	case <-importer.Exited():
		require.Fail(t, "the time of a pause has counted towards --timeout")
	case <-time.After(12 * time.Second):
	}
	require.Equal(t, 5, getGroup(sh, "g").NextOffset)
	require.Equal(t, "paused", getJob(sh, "night").State)

	sh.Run("job", "resume", "night")
	require.NoError(t, clitest.WaitForExit(t, importer))
	sh.Run("job", "set", "night", "--weight", "7")
	sh.Run("job", "cancel", "night")
	require.Equal(t, &jobStatus{State: "cancelled", Weight: 7, SavedFileCount: 5, SavedBytes: 7 + 2*(smallFileBytes+largeFileBytes), SilentNodes: []string{}}, getJob(sh, "night"))
	requireRefusedEverywhere(sh, "night", http.StatusConflict, "job_cancelled")
	sh.Run("import", "g", directory, "--job-id", "night")
	directory = t.TempDir()
	sh.RequireFailure(`job "night" was cancelled`, "import", "g", clitest.WriteFile(t, directory, "new", "new"), "--job-id", "night", "--settle-time", "0")
	require.Equal(t, 9, getGroup(sh, "g").NextOffset)
	require.Regexp(t, `(?s)JOB +STATE.*night +cancelled .*other `, sh.Run("job", "list"))

	// A restore is no part of the job.
	sh.Run("backup", directory+"/backup")
	sh.Run("restore", directory+"/backup", "g", "--as", "copy")

	sh.RequireFailure("no settings and no recent records", "job", "status", "unknown")
	sh.RequireFailure("expected 1 to 1000", "job", "set", "night", "--weight", "0")
	sh.RequireFailure("nothing to set", "job", "set", "night")
	sh.RequireFailure("job ID is empty", "job", "pause", "")
}

// Once SetJob has returned, a group's log grows only by an append whose caller had no definite answer.
func TestNoRecordIsSavedAfterACancellation(t *testing.T) {
	devtest.RunInParallel(t)
	cluster := devtest.StartCluster(t, devcluster.Config{})
	c := devtest.NewClient(t, client.Config{Addresses: cluster.Addresses()})
	ctx, cancel := context.WithTimeout(t.Context(), 3*clitest.WaitTimeout)
	defer cancel()
	groups, err := c.CreateGroups(ctx, []string{"a", "b", "c", "d", "e", "f"}, 3)
	require.NoError(t, err)
	countRecords := func() (count uint64) {
		for _, group := range groups {
			status, err := group.GetStatus(ctx, client.ReadOptions{})
			require.NoError(t, err)
			count += status.NextOffset
		}
		return count
	}
	var savedCount, unknownCount atomic.Uint64
	for round := range 3 {
		jobID, startCount := fmt.Sprint("job-", round), savedCount.Load()
		var writers sync.WaitGroup
		for index := range 4 * len(groups) {
			group, data := groups[index/4], make([]byte, []int{smallFileBytes, largeFileBytes}[index%2])
			writers.Go(func() {
				for {
					if _, err := group.Append(ctx, data, client.WithJobID(jobID)); err != nil {
						assert.Equal(t, api.Code_CODE_JOB_CANCELLED, api.GetCode(err), err)
						if api.AsError(err).Outcome == api.Outcome_OUTCOME_UNKNOWN {
							unknownCount.Add(1)
						}
						return
					}
					savedCount.Add(1)
					time.Sleep(10 * time.Millisecond)
				}
			})
		}
		clitest.WaitUntil(t, "the job has saved records", func() bool { return savedCount.Load() > startCount+50 })
		if round == 2 {
			devtest.KillNodes(t, cluster.Nodes[0])
		}
		var response *api.SetJobResponse
		clitest.WaitUntil(t, "the cancellation is enforced", func() bool {
			response, err = c.SetJob(ctx, &api.SetJobRequest{JobId: jobID, State: api.JobState_JOB_STATE_CANCELLED.Enum()})
			return err == nil
		})
		countAtReturn := countRecords()
		writers.Wait()
		require.Equal(t, countAtReturn, countRecords())
		require.InDelta(t, savedCount.Load(), countAtReturn, float64(unknownCount.Load()))
		if round == 2 {
			require.Contains(t, response.SilentNodes, cluster.Nodes[0].Address)
		}
	}
}

func TestCancellationFailsWhileAGroupMayHaveAnotherLeader(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{NodeCount: 5})
	sh.Run("group", "create", "g")
	clitest.WaitUntil(t, "the meta group has five voters", func() bool { return countMetaVoters(t, cluster) == 5 })
	replicas := getGroup(sh, "g").Replicas
	majority := []*devcluster.Node{cluster.FindNode(replicas[0]), cluster.FindNode(replicas[1])}
	devtest.KillNodes(t, majority...)
	sh.RequireFailure("are stored, but .*"+replicas[0], "job", "cancel", "night", "--timeout", "50s")
	require.Equal(t, "cancelled", getJob(sh, "night", replicas[:2]...).State)
	devtest.StartNodes(t, majority...)
	sh.Run("job", "cancel", "night")
	requireRefusedEverywhere(sh, "night", http.StatusConflict, "job_cancelled")
}

func TestCancellationWaitsForTheDisksOfAMajority(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{NodeCount: 5, FaultLayer: true})
	sh.Run("group", "create", "g")
	clitest.WaitUntil(t, "the meta group has five voters", func() bool { return countMetaVoters(t, cluster) == 5 })
	nodes := clitest.FindReplicaNodes(sh, cluster, "g")
	for _, node := range nodes[:2] {
		require.NoError(t, node.SetDiskFaults(t.Context(), faultfs.Faults{Rules: []faultfs.Rule{{Operations: devcluster.SyncOperations, Stall: true}}}))
	}
	sh.RequireFailure("are stored, but .*"+nodes[0].Address, "job", "cancel", "night", "--timeout", "2m")
	require.NoError(t, nodes[0].SetDiskFaults(t.Context(), faultfs.Faults{}))
	sh.Run("job", "cancel", "night", "--timeout", "2m")
	require.NoError(t, nodes[1].SetDiskFaults(t.Context(), faultfs.Faults{}))
}

func countMetaVoters(t *testing.T, cluster *devcluster.Cluster) int {
	status, err := devtest.NewClient(t, client.Config{Addresses: cluster.Addresses()}).GetClusterStatus(t.Context())
	require.NoError(t, err)
	count := -3 // The replicas of the one group.
	for _, node := range status.Nodes {
		count += int(node.ReplicaCount)
	}
	if status.MetaGroup.GetUnderReplicated() {
		return 0
	}
	return count
}

func TestRateHoldsForAllImportersTogether(t *testing.T) {
	devtest.RunInParallel(t)
	sh, _ := clitest.StartCluster(t, devcluster.Config{})
	sh.Run("group", "create", "a", "b", "g")
	sh.Run("job", "set", "slow", "--rate", "1MiB")
	directory, startTime := writeFiles(t, 3), time.Now()
	first, _ := sh.Start("import", "a", directory, "--job-id", "slow", "--settle-time", "0")
	second, _ := sh.Start("import", "b", directory, "--job-id", "slow", "--settle-time", "0")
	for index := range 16 {
		clitest.WaitUntil(t, "the small file is saved", func() bool {
			status, _ := sendRequest(t, http.MethodPost, "http://"+sh.Addresses[index%3]+"/v1/groups/g/records", strings.Repeat("x", 128<<10),
				"Sidelog-Job-Id", "slow", "Idempotency-Key", fmt.Sprint(index))
			return status == http.StatusOK
		})
	}
	require.NoError(t, clitest.WaitForExit(t, first))
	require.NoError(t, clitest.WaitForExit(t, second))
	// Of 5 MiB, one second's worth needs no wait, and another if the meta leader is slow to answer.
	require.Greater(t, time.Since(startTime), 3*time.Second)

	sh.Run("job", "set", "slow", "--rate", "0.001")
	third, _ := sh.Start("import", "g", directory, "--job-id", "slow", "--settle-time", "0")
	clitest.WaitUntil(t, "an upload waits", func() bool {
		return strings.Contains(sh.Run("job", "status", "slow", "--json"), `"uploads_in_flight":1`)
	})
	sh.Run("job", "set", "slow", "--rate", "0")
	require.NoError(t, clitest.WaitForExit(t, third))
}

func TestJobsOutlastTheMetaGroup(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	founders := cluster.Nodes
	sh.Run("group", "create", "g")
	// A fourth node gets no meta replica, so the group can keep a majority that the meta group loses.
	added, err := cluster.AddNode(t.Context())
	require.NoError(t, err)
	sh.Run("group", "move-replica", "g", founders[2].Address, added.Address, "--wait")
	sh.Run("job", "cancel", "cancelled")
	sh.Run("job", "set", "slow", "--rate", "4MiB")
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Stop())
	}
	devtest.StartNodes(t, founders[0], added)

	sh.Addresses = []string{founders[0].Address, added.Address}
	requireRefusedEverywhere(sh, "cancelled", http.StatusConflict, "job_cancelled")
	startTime := time.Now()
	sh.Run("import", "g", writeFiles(t, 6), "--job-id", "slow", "--settle-time", "0")
	require.Greater(t, time.Since(startTime), time.Second, "each of the four nodes has a quarter of the rate")
	require.Positive(t, getJob(sh, "slow", slices.Sorted(slices.Values(cluster.Addresses()[1:3]))...).SavedFileCount)

	sh.Run("recover", "meta", "--accept-data-loss")
	for range 2 {
		_, err = cluster.AddNode(t.Context())
		require.NoError(t, err)
	}
	sh.Run("job", "pause", "later")
	newcomer := clitest.Shell{T: t, Addresses: []string{cluster.Nodes[5].Address}}
	clitest.WaitUntil(t, "a new node has the settings", func() bool {
		return regexp.MustCompile(`(?s)later +paused.*cancelled +cancelled`).MatchString(newcomer.Run("job", "list"))
	})
}

func TestImportCanContinueAcrossAFence(t *testing.T) {
	devtest.RunInParallel(t)
	sh, _ := clitest.StartCluster(t, devcluster.Config{})
	sh.Run("group", "create", "g")
	sh.Run("job", "pause", "night")
	directory := writeFiles(t, 1)
	importer, _ := sh.Start("import", "g", directory, "--job-id", "night", "--settle-time", "0", "--ignore-fences")
	sh.Run("group", "fence", "g")
	sh.Run("job", "resume", "night")
	require.NoError(t, clitest.WaitForExit(t, importer))
	sh.RequireFailure("writer epoch 1, not 0", "import", "g", directory, "--job-id", "fenced")

	status, _ := postFile(t, sh.Addresses[0], "g/records?ignore_fences", "night", "http", 1)
	require.Equal(t, http.StatusOK, status)
	status, _ = sendRequest(t, http.MethodPost, "http://"+sh.Addresses[0]+"/v1/groups/g/records?ignore_fences", "no import")
	require.Equal(t, http.StatusBadRequest, status)
	sh.Run("group", "seal", "g", "--epoch", "1")
	sh.RequireFailure("sealed", "import", "g", directory, "--job-id", "sealed", "--ignore-fences")
	require.Equal(t, 3, getGroup(sh, "g").NextOffset)
}
