package cli

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// createTree writes each "NAME[=CONTENT]" below a local directory and below the prefix of a mock store, and returns both paths.
func createTree(t *testing.T, tree string) []string {
	root, listing, contents := filepath.Join(t.TempDir(), "out"), "", map[string]string{}
	for item := range strings.FieldsSeq(tree) {
		name, content, _ := strings.Cut(item, "=")
		require.NoError(t, os.MkdirAll(filepath.Dir(root+"/"+name), 0o700))
		if !strings.HasSuffix(name, "/") {
			require.NoError(t, os.WriteFile(root+"/"+name, []byte(content), 0o600))
		}
		listing += fmt.Sprintf("<Contents><Key>out/%s</Key><Size>%d</Size></Contents>", name, len(content))
		contents["/bucket/out/"+name] = content
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("list-type") {
			fmt.Fprintf(writer, "<ListBucketResult><Contents><Key>out/</Key></Contents>%s</ListBucketResult>", listing)
		} else {
			_, _ = io.WriteString(writer, contents[request.URL.Path])
		}
	}))
	t.Cleanup(server.Close)
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL_S3": server.URL, "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull, "AWS_PROFILE": "",
	} {
		t.Setenv(name, value)
	}
	return []string{root, "s3://bucket/out/"}
}

// listNames returns the name or the error of each file, and the lister's report.
func listNames(t *testing.T, path string, includesHidden bool) (names, report string) {
	var output strings.Builder
	lister := fileLister{report: &output, includesHidden: includesHidden}
	require.NoError(t, lister.listEntries(t.Context(), []importEntry{{path: path}}))
	var texts []string
	for _, file := range lister.files {
		if file.err != nil {
			texts = append(texts, file.err.Error())
		} else {
			name, err := filepath.Rel(file.directory, file.path)
			require.NoError(t, err)
			texts = append(texts, name)
		}
	}
	return strings.Join(texts, " "), output.String()
}

func TestFinishedJobOutputListsOnlyItsData(t *testing.T) {
	for _, test := range []struct {
		tree, expectedNames string
		markerCount         int
	}{
		{"_SUCCESS ._SUCCESS.crc part-0 .part-0.crc day/part-1 day/.part-1.crc day/_SUCCESS={}", "day/part-1 part-0", 5},
		{"_SUCCESS _temporary/0/ .spark-staging-7/ day_$folder$ day/part-0", "day/part-0", 2},
		{`_started_7 _committed_7={"added":["p-tid-7-a"],"removed":["p-tid-6-a"]} _committed_vacuum9={} p-tid-7-a p-tid-5-a`, "p-tid-5-a p-tid-7-a", 3},
		{"_started_7 _committed_7 part-0", "part-0", 2},
		{"_SUCCESS _SUCCESS.txt _index _started_at _temporary a.crc my_temporary/p", "_SUCCESS.txt _index _started_at _temporary a.crc my_temporary/p", 1},
	} {
		for _, path := range createTree(t, test.tree) {
			names, report := listNames(t, path, false)
			require.Equal(t, test.expectedNames, names, "%s in %s", test.tree, path)
			require.Regexp(t, fmt.Sprintf(`^skipped %d marker .*--include-hidden imports them\n$`, test.markerCount), report)
		}
	}
	for _, path := range createTree(t, "_SUCCESS .part-0.crc part-0") {
		names, report := listNames(t, path, true)
		require.Equal(t, ".part-0.crc _SUCCESS part-0", names)
		require.Empty(t, report)
	}
}

func TestUnfinishedJobOutputIsRefusedAsAWhole(t *testing.T) {
	for tree, expectedCause := range map[string]string{
		"_SUCCESS part-0 _temporary/0/_temporary/attempt_1/part-1": `attempt_1/part-1" is the uncommitted output`,
		"_SUCCESS part-0 day/_temporary/0/":                        `day/_temporary/" is a staging directory, and no _SUCCESS`,
		"part-0 .spark-staging-7/day/part-1":                       `.spark-staging-7/`,
		"_SUCCESS part-0 .hive-staging_hive_1/-ext-10000/part-1":   `part-1" is the uncommitted output`,
		"_SUCCESS part-0 __magic/job-1/part-1":                     `part-1" is the uncommitted output`,
		"part-0 part-1._COPYING_":                                  `part-1._COPYING_" is an incomplete copy`,
		"_started_6 _committed_6 _started_7 part-0":                `_started_7" has no _committed_7`,
		`_committed_7={"added":["p-tid-7-a"]} p-tid-7-a p-tid-7-b`: `p-tid-7-b" is not among the committed files`,
		`_committed_7={"removed":["p-tid-6-a"]} p-tid-6-a`:         `p-tid-6-a" is not among the committed files`,
		`_committed_7={"added":[ p-tid-7-a`:                        `does not show which files are committed`,
	} {
		for _, path := range createTree(t, tree) {
			for _, includesHidden := range []bool{false, true} {
				names, _ := listNames(t, path, includesHidden)
				require.True(t, strings.HasPrefix(names, path+" holds the output of an unfinished or failed job") && strings.HasSuffix(names, "complete files"), names)
				require.Contains(t, names, expectedCause)
			}
		}
	}
}

// The shell expands out/* to these paths.
func TestListedStagingDirectoryAndIncompleteCopyAreRefused(t *testing.T) {
	root := createTree(t, "_temporary/0/part-0 part-1._COPYING_")[0]
	for name, expectedCause := range map[string]string{"_temporary": "unfinished or failed job", "part-1._COPYING_": "incomplete copy"} {
		names, _ := listNames(t, filepath.Join(root, name), false)
		require.Contains(t, names, expectedCause)
	}
}

func TestWorkingDirectoryIsListed(t *testing.T) {
	t.Chdir(createTree(t, "_SUCCESS .git/config a/p")[0])
	names, report := listNames(t, ".", false)
	require.Equal(t, "a/p", names)
	require.Contains(t, report, "skipped hidden .git;")
}
