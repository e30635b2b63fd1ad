package backup

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/client"
)

// checkRenamedFileIsSavedOnce restores a group between the check and the appends of an import.
func checkRenamedFileIsSavedOnce(f fixture, sizeBytes int) {
	sourceName, targetName := fmt.Sprint("source-", sizeBytes), fmt.Sprint("target-", sizeBytes)
	directory, options := f.TempDir(), client.ImportOptions{JobID: "job"}
	listFiles := func(group *client.Group, names ...string) (files []client.ImportFile) {
		for _, name := range names {
			files = append(files, client.ImportFile{Group: group, Path: filepath.Join(directory, name)})
		}
		return files
	}
	for index, name := range []string{"kept", "former", "new"} {
		require.NoError(f, os.WriteFile(filepath.Join(directory, name), bytes.Repeat([]byte{byte(index)}, sizeBytes), 0o600))
	}
	_, err := f.client.Import(f.Context(), listFiles(f.createGroup(sourceName), "kept", "former"), options)
	require.NoError(f, err)
	f.saveGroups(sourceName)
	require.NoError(f, os.Rename(filepath.Join(directory, "former"), filepath.Join(directory, "renamed")))

	target := f.createGroup(targetName)
	files := listFiles(target, "kept", "renamed", "new")
	plan, err := f.client.PlanImport(f.Context(), files, options)
	require.NoError(f, err)
	f.restoreGroups(RestoreOptions{NewName: targetName})
	results, err := plan.Run(f.Context())
	require.EqualValues(f, 2, f.getStatus(target).NextOffset)
	require.ErrorContains(f, err, `file "renamed" is ambiguous: equal bytes were saved at offset 1`)
	require.True(f, results[0].Duplicate)

	files[1].Assumption = client.AssumeSaved
	results, err = f.client.Import(f.Context(), files, options)
	require.NoError(f, err)
	require.Equal(f, []bool{true, true, false}, []bool{results[0].Duplicate, results[1].Duplicate, results[2].Duplicate})
	require.EqualValues(f, 3, f.getStatus(target).NextOffset)
}
