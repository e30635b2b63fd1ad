package server

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/devtest"
)

func TestHTTPImportAgreesWithGoClient(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{})
	_, follower := c.createGroup(c.addresses[0], "g")
	goClient := devtest.NewClient(t, client.Config{Addresses: c.addresses})
	group, err := goClient.OpenGroup(t.Context(), "g")
	require.NoError(t, err)
	post := func(body io.Reader, headers ...string) httpResult {
		return c.send("POST", follower, "/v1/groups/g/records", body, headers...)
	}

	for offset, sizeBytes := range []int{10, api.SideloadThresholdBytes} {
		name, data := string(rune('a'+offset))+" é", generateBytes(1, sizeBytes)
		headers := []string{jobIDHeader, "night%0A1", importNameHeader, name[:1] + "%20%C3%A9"}
		for _, isDuplicate := range []bool{false, true} {
			result := post(newChunkedBody(data), headers...).requireJSON(http.StatusOK)
			require.Equal(t, []any{float64(offset), isDuplicate}, []any{result["offset"], result["duplicate"]})
		}
		path := filepath.Join(t.TempDir(), name)
		require.NoError(t, os.WriteFile(path, data, 0o644))
		results, err := goClient.Import(t.Context(), []client.ImportFile{{Group: group, Path: path}}, client.ImportOptions{JobID: "night\n1"})
		require.NoError(t, err)
		require.True(t, results[0].Duplicate)

		post(bytes.NewReader(generateBytes(2, sizeBytes)), headers...).requireRefusal(http.StatusConflict, "key_conflict")
		post(bytes.NewReader(data), append(headers, metadataHeader, "other")...).requireRefusal(http.StatusConflict, "key_conflict")
	}
	require.Equal(t, "night%0A1", c.send("GET", follower, "/v1/groups/g/records/1", nil).requireStatus(http.StatusOK).Header.Get(jobIDHeader))

	for expectedOffset, headers := range [][]string{2: {importNameHeader, "p"}, 3: {importNameHeader, "p", importCopyHeader, "1", importSharesNameHeader, "true"}} {
		if headers != nil {
			require.EqualValues(t, expectedOffset, post(nil, headers...).requireJSON(http.StatusOK)["offset"])
		}
	}
	post(nil, importNameHeader, "sub/p", importAliasHeader, "p").requireRefusal(http.StatusConflict, "key_conflict")
	for _, headers := range [][]string{
		{importSourceHeader, "/p"}, {importNameHeader, ""}, {importNameHeader, "%"}, {importNameHeader, "p", idempotencyKeyHeader, "k"},
		{importNameHeader, "p", importCopyHeader, "4294967296"}, {jobIDHeader, "%ff"},
	} {
		post(nil, headers...).requireRefusal(http.StatusBadRequest, "invalid_argument")
	}
	require.EqualValues(t, 4, c.send("GET", follower, "/v1/groups/g", nil).requireJSON(http.StatusOK)["next_offset"])

	post(bytes.NewReader([]byte("B")), jobIDHeader, "night%0A1", importNameHeader, "a%20%C3%A9", importCorrectsHeader, "1").requireRefusal(http.StatusConflict, "key_conflict")
	for _, source := range []string{"/host1/q", "/host2/q"} {
		require.EqualValues(t, 4, post(nil, importNameHeader, "q", importSourceHeader, source, importNameIsIDHeader, "true").requireJSON(http.StatusOK)["offset"])
		correction := post(bytes.NewReader([]byte("B")), jobIDHeader, "night%0A1", importNameHeader, "a%20%C3%A9", importCorrectsHeader, "0")
		require.EqualValues(t, 5, correction.requireJSON(http.StatusOK)["offset"])
	}
}

func TestHTTPImportWithCheckedOffset(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{})
	leader, _ := c.createGroup(c.addresses[0], "g")
	goClient := devtest.NewClient(t, client.Config{Addresses: c.addresses})
	// The import returns once the leader has activated cluster version 5.
	_, err := goClient.Import(t.Context(), []client.ImportFile{{GroupName: "g", Name: "a", Source: bytes.NewReader([]byte("A")), SizeBytes: 1}}, client.ImportOptions{})
	require.NoError(t, err)
	post := func(source, checkedOffset, runID string) httpResult {
		return c.send("POST", leader, "/v1/groups/g/records", bytes.NewReader([]byte("A")),
			importNameHeader, "b", importSourceHeader, source, importCheckedOffsetHeader, checkedOffset, importRunIDHeader, runID)
	}
	post("/1/b", "0", "7").requireRefusal(http.StatusConflict, "key_conflict")
	require.EqualValues(t, 1, post("/1/b", "1", "7").requireJSON(http.StatusOK)["offset"])
	require.EqualValues(t, 2, post("/2/b", "1", "7").requireJSON(http.StatusOK)["offset"])
	post("/3/b", "1", "8").requireRefusal(http.StatusConflict, "key_conflict")
	post("/3/b", "-1", "8").requireRefusal(http.StatusBadRequest, "invalid_argument")
	c.send("POST", leader, "/v1/groups/g/records", nil, importCheckedOffsetHeader, "1").requireRefusal(http.StatusBadRequest, "invalid_argument")
}
