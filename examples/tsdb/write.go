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
	"strconv"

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
type inputFile struct {
	path, copyPath string
	// formerNames holds the names under which an earlier run can have saved an unnamed pipe, its base name first.
	formerNames []string
}

// descriptorCount bounds the descriptors whose numbers are names of unnamed pipes.
const descriptorCount = 256

var descriptorPathPattern = regexp.MustCompile(`^/dev/stdin$|^/(dev|proc/.+)/fd/[0-9]+$`)

func isUnnamedPipe(path string) bool {
	return descriptorPathPattern.MatchString(filepath.Clean(path))
}

// getName returns the base name, by which release 9e0eb49 recognizes a file too. A descriptor that
// listFormerNames omits gets the number of bash's first pipe instead, because a rerun can get another one.
func (f inputFile) getName() string {
	name := filepath.Base(f.path)
	if descriptor, err := strconv.Atoi(name); err == nil && descriptor >= descriptorCount && isUnnamedPipe(f.path) {
		return "63"
	}
	return name
}

// listFormerNames returns the inputFile.formerNames of path, without the names of the other paths.
func listFormerNames(path string, paths []string) []string {
	if !isUnnamedPipe(path) {
		return nil
	}
	names := []string{"stdin"}
	for descriptor := range descriptorCount {
		names = append(names, strconv.Itoa(descriptor))
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		return slices.ContainsFunc(paths, func(listed string) bool { return filepath.Base(listed) == name })
	})
	return slices.Insert(names, 0, filepath.Base(path))
}

// resolveName returns the first of input.formerNames that the job has saved in this range, or else getName.
func (r *keyRange) resolveName(ctx context.Context, jobID string, input inputFile, file client.ImportFile) (string, error) {
	if len(input.formerNames) == 0 {
		return input.getName(), nil
	}
	table, err := os.ReadFile(file.Path)
	if err != nil {
		return "", err
	}
	candidates := make([]client.ImportFile, len(input.formerNames))
	for i, name := range input.formerNames {
		candidates[i] = client.ImportFile{Group: file.Group, Name: name, Source: bytes.NewReader(table), SizeBytes: int64(len(table)), Options: file.Options}
	}
	plan, err := r.client.PlanImport(ctx, candidates, client.ImportOptions{JobID: jobID})
	if err != nil {
		return "", err
	}
	results, _ := plan.Results() // Each result has its own error.
	for i, result := range results {
		switch code := api.GetCode(result.Err); {
		case result.Duplicate || code == api.Code_CODE_KEY_CONFLICT:
			return input.formerNames[i], nil
		case result.Err == nil, result.IsBlocked, isSplitError(result.Err), code == api.Code_CODE_RETENTION_LIMIT: // The name is missing.
		default:
			return "", fmt.Errorf("look up %s in range %s: %w", input.path, r.group.Name(), result.Err)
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
		inputs[i] = inputFile{path, filepath.Join(directory, fmt.Sprintf("%d.csv", i)), listFormerNames(path, paths)}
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
