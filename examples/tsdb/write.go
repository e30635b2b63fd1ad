package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

// write appends one record to each range that points touch.
func (r *keyRange) write(ctx context.Context, points []point) error {
	if points = r.selectPoints(points); len(points) == 0 {
		return nil
	}
	if r.children.Load() == nil {
		data, err := json.Marshal(points)
		if err != nil {
			return err
		}
		if _, err := r.group.Append(ctx, data, client.WithMetadata([]byte(pointsRecord))); !isSplitError(err) {
			return err
		}
	}
	return r.forEachChild(ctx, func(child *keyRange) error { return child.write(ctx, points) })
}

// inputFile is a CSV file and its copy. Each range reads the copy, because a pipe can be read only once, and a file can change.
type inputFile struct{ path, copyPath string }

var descriptorPathPattern = regexp.MustCompile(`^/dev/stdin$|^/(dev|proc/.+)/fd/[0-9]+$`)

func isUnnamedPipe(path string) bool {
	return descriptorPathPattern.MatchString(filepath.Clean(path))
}

// getName gives every unnamed pipe the number of bash's first one, because a rerun can get another descriptor.
func (f inputFile) getName() string {
	if isUnnamedPipe(f.path) {
		return "63"
	}
	return filepath.Base(f.path)
}

// resolveName returns getName, unless an earlier release has saved the job's pipe in this range under its base name.
func (r *keyRange) resolveName(ctx context.Context, jobID string, input inputFile, file client.ImportFile) (string, error) {
	if !isUnnamedPipe(input.path) {
		return input.getName(), nil
	}
	for _, file.Name = range []string{filepath.Base(input.path), "stdin"} {
		plan, err := r.client.PlanImport(ctx, []client.ImportFile{file}, client.ImportOptions{JobID: jobID})
		if err != nil {
			return "", err
		}
		results, err := plan.Results()
		if results[0].Duplicate || api.GetCode(err) == api.Code_CODE_KEY_CONFLICT {
			return file.Name, nil
		} else if err != nil && !isSplitError(err) {
			return "", err
		}
	}
	return input.getName(), nil
}

// copyInputs copies the files at paths into directory.
func copyInputs(paths []string, directory string) ([]inputFile, error) {
	inputs := make([]inputFile, len(paths))
	for i, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		inputs[i] = inputFile{path, filepath.Join(directory, fmt.Sprintf("%d.csv", i))}
		if err := os.WriteFile(inputs[i].copyPath, content, 0o600); err != nil {
			return nil, err
		}
	}
	return inputs, nil
}

// importFiles converts CSV files to SSTables and imports those. jobID and a file's
// base name identify it. Its bytes could not: equal rows from two sources count twice.
//
// It always starts at the root, also if that has split: a file that an earlier
// run committed there is then recognized by its key, instead of being divided
// and added to the children as well.
func (r *keyRange) importFiles(ctx context.Context, jobID string, inputs []inputFile, onImported func(path string, r *keyRange, result client.ImportResult)) error {
	directory, err := os.MkdirTemp("", "tsdb-import-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	var files []client.ImportFile
	sources := make(map[string]inputFile)
	for i, input := range inputs {
		tablePath := filepath.Join(directory, fmt.Sprintf("%d.sst", i))
		if hasPoints, err := r.convertFile(input.copyPath, tablePath); err != nil {
			return fmt.Errorf("convert %s: %w", input.path, err)
		} else if hasPoints {
			options := []client.AppendOption{client.WithMetadata([]byte(tableRecord))}
			file := client.ImportFile{Group: r.group, Path: tablePath, Options: options}
			if file.Name, err = r.resolveName(ctx, jobID, input, file); err != nil {
				return err
			}
			files = append(files, file)
			sources[tablePath] = input
		}
	}

	var childInputs []inputFile
	for len(files) > 0 {
		results, err := r.client.Import(ctx, files, client.ImportOptions{JobID: jobID, OnDone: func(i int, result client.ImportResult) {
			if result.Err == nil {
				onImported(sources[files[i].Path].path, r, result)
			}
		}})
		if err == nil {
			break
		}
		if !isSplitError(err) {
			return err
		}
		failedIndex := slices.IndexFunc(results, func(result client.ImportResult) bool { return result.Err != nil })
		childInputs, files = append(childInputs, sources[files[failedIndex].Path]), files[failedIndex+1:]
	}
	if len(childInputs) == 0 {
		return nil
	}
	return r.forEachChild(ctx, func(child *keyRange) error { return child.importFiles(ctx, jobID, childInputs, onImported) })
}

// convertFile writes the points of a CSV file that lie in the range as an
// SSTable. The same input gives the same bytes, and so the same import key.
func (r *keyRange) convertFile(csvPath, tablePath string) (hasPoints bool, err error) {
	content, err := os.ReadFile(csvPath)
	if err != nil {
		return false, err
	}
	points, err := readPoints(bytes.NewReader(content))
	if err != nil {
		return false, err
	}
	sums := make(map[string]int64)
	for _, p := range r.selectPoints(points) {
		sums[string(p.encodeKey())] += p.Value
	}
	return len(sums) > 0, writeTable(tablePath, func(table *sstable.Writer) error {
		for _, key := range slices.Sorted(maps.Keys(sums)) {
			if err := table.Merge([]byte(key), encodeValue(sums[key])); err != nil {
				return err
			}
		}
		return nil
	})
}
