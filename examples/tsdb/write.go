package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"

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

var tableOptions = []client.AppendOption{client.WithMetadata([]byte(tableRecord))}

// importFiles converts CSV files to SSTables and imports those. jobID and a file's
// ID identify it. Its bytes could not: equal rows from two sources count twice.
//
// It always starts at the root, also if that has split: a file that an earlier
// run committed there is then recognized, instead of being divided
// and added to the children as well.
func (r *keyRange) importFiles(ctx context.Context, jobID string, inputs []inputFile, onImported func(path string, r *keyRange, result client.ImportResult)) error {
	directory, err := makeTempDirectory("tsdb-import-")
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
		} else if !hasPoints {
			continue
		}
		// As a Path, the temporary file would become a part of the identity.
		table, err := os.Open(tablePath)
		if err != nil {
			return err
		}
		defer table.Close()
		info, err := table.Stat()
		if err != nil {
			return err
		}
		files = append(files, client.ImportFile{Group: r.group, Source: table, SizeBytes: info.Size(), ID: input.id, Options: tableOptions})
		sources[input.id] = input
	}

	var childInputs []inputFile
	for len(files) > 0 {
		results, err := r.client.Import(ctx, files, client.ImportOptions{JobID: jobID, OnDone: func(i int, result client.ImportResult) {
			if result.Err == nil {
				onImported(sources[files[i].ID].path, r, result)
			}
		}})
		if err == nil {
			break
		}
		if !isSplitError(err) {
			return err
		}
		failedIndex := slices.IndexFunc(results, func(result client.ImportResult) bool { return result.Err != nil })
		childInputs, files = append(childInputs, sources[files[failedIndex].ID]), files[failedIndex+1:]
	}
	if len(childInputs) == 0 {
		return nil
	}
	return r.forEachChild(ctx, func(child *keyRange) error { return child.importFiles(ctx, jobID, childInputs, onImported) })
}

// convertFile writes the points of a CSV file that lie in the range as an
// SSTable. The same input gives the same bytes, which a rerun needs.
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
