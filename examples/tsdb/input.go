package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

// pipeID is the ID of every unnamed pipe, because its descriptor can differ in a rerun. No base name has a slash.
const pipeID = "/pipe"

var descriptorPathPattern = regexp.MustCompile(`^/dev/stdin$|^/(dev|proc/.+)/fd/[0-9]+$`)

// inputFile is a CSV file and its copy. Each range reads the copy, because a pipe can be read only once, and a file can change.
type inputFile struct {
	path, copyPath string
	// id identifies the file within its job: its base name, or pipeID.
	id string
}

// resolvePath returns the absolute path of an existing file, without symbolic links.
// filepath.Abs and filepath.Join would remove LINK/.. lexically, and so name another file.
func resolvePath(path string) (string, error) {
	if !filepath.IsAbs(path) {
		workingDirectory, err := os.Getwd()
		if err != nil {
			return "", err
		}
		path = workingDirectory + "/" + path
	}
	return filepath.EvalSymlinks(path)
}

// makeTempDirectory returns a resolved path.
func makeTempDirectory(prefix string) (string, error) {
	parent, err := resolvePath(os.TempDir())
	if err != nil {
		return "", err
	}
	return os.MkdirTemp(parent, prefix)
}

// identifyInputs returns an inputFile without a copy for each of paths, whose IDs must differ.
func identifyInputs(paths []string) ([]inputFile, error) {
	inputs, pathsByID := make([]inputFile, len(paths)), make(map[string]string)
	for i, path := range paths {
		directory, id := filepath.Split(path)
		directory, err := resolvePath(directory)
		if err != nil {
			return nil, err
		}
		if descriptorPathPattern.MatchString(filepath.Join(directory, id)) {
			id = pipeID
		}
		if other, ok := pathsByID[id]; ok {
			return nil, fmt.Errorf("%q and %q have the same name %q: import them with different --job-id values", other, path, id)
		}
		inputs[i], pathsByID[id] = inputFile{path: path, id: id}, path
	}
	return inputs, nil
}

// copyTo copies the input to copyPath.
func (f *inputFile) copyTo(copyPath string) error {
	content, err := os.ReadFile(f.path)
	if err != nil {
		return err
	}
	f.copyPath = copyPath
	return os.WriteFile(copyPath, content, 0o600)
}

// checkNoEarlierPipe fails if the job may have saved pipe in this range or its descendants under
// the base name of its path. Earlier releases did that, and gave no file an ID.
func (r *keyRange) checkNoEarlierPipe(ctx context.Context, jobID string, pipe inputFile) error {
	tablePath := pipe.copyPath + ".sst"
	if _, err := r.convertFile(pipe.copyPath, tablePath); err != nil {
		return fmt.Errorf("convert %s: %w", pipe.path, err)
	}
	table, err := os.ReadFile(tablePath)
	if err != nil {
		return err
	}
	names := []string{"stdin"}
	for descriptor := range 256 {
		names = append(names, strconv.Itoa(descriptor))
	}
	// No table is empty, so an empty file is in conflict with a record without an ID, and ambiguous
	// beside one with an ID. Only the table itself finds a record from cluster version 1.
	for _, content := range [][]byte{nil, table} {
		results, err := r.planNames(ctx, jobID, names, content)
		if err != nil {
			return err
		}
		var missingNames []string
		for i, result := range results {
			switch code := api.GetCode(result.Err); {
			case result.IsAmbiguous:
			case result.Duplicate || code == api.Code_CODE_KEY_CONFLICT:
				return fmt.Errorf("%s may be the pipe that an earlier release saved as %q in range %s: finish job %q with that release, or give new rows another --job-id",
					pipe.path, names[i], r.group.Name(), jobID)
			case result.Err == nil, result.IsBlocked, isSplitError(result.Err), code == api.Code_CODE_RETENTION_LIMIT:
				missingNames = append(missingNames, names[i])
			default:
				return fmt.Errorf("look up %s in range %s: %w", pipe.path, r.group.Name(), result.Err)
			}
		}
		names = missingNames
	}
	status, err := r.group.GetStatus(ctx, client.ReadOptions{})
	if err != nil || !status.Sealed {
		return err
	}
	return r.forEachChild(ctx, func(child *keyRange) error { return child.checkNoEarlierPipe(ctx, jobID, pipe) })
}

// planNames returns what an import of content under each of names would find.
func (r *keyRange) planNames(ctx context.Context, jobID string, names []string, content []byte) ([]client.ImportResult, error) {
	files := make([]client.ImportFile, len(names))
	for i, name := range names {
		files[i] = client.ImportFile{Group: r.group, Name: name, Source: bytes.NewReader(content), SizeBytes: int64(len(content)), Options: tableOptions}
	}
	plan, err := r.client.PlanImport(ctx, files, client.ImportOptions{JobID: jobID, HashAll: true})
	if err != nil {
		return nil, err
	}
	results, _ := plan.Results() // Each result has its own error.
	return results, nil
}
