package cli

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"strings"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/localpath"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/s3source"
)

// fileMatcher pairs the listed files of one group with the key records of its job, without reading a file.
type fileMatcher struct {
	// The maps hold the latest record of each name, path and end of a path.
	byName, byPath, bySuffix map[string]*pb.KeyRecord
	// directories holds the paths, and their ends, that the names of the records are relative to.
	directories map[string]bool
	owners      map[*pb.KeyRecord]*importFile
}

// matchFiles returns one result for each file: a duplicate if it is saved, and CODE_UNAVAILABLE if that is unknown.
func matchFiles(files []*importFile, records []*pb.KeyRecord) []client.ImportResult {
	m := newFileMatcher(records)
	matches, results := make([]*pb.KeyRecord, len(files)), make([]client.ImportResult, len(files))
	for _, find := range []func(*importFile) *pb.KeyRecord{m.findByIdentity, m.findByRelativePath} {
		for index, file := range files {
			if matches[index] == nil {
				matches[index] = m.claimRecord(file, find(file))
			}
		}
	}
	for index, file := range files {
		if matches[index] != nil {
			results[index] = compareWithRecord(file, matches[index])
		} else {
			results[index] = client.ImportResult{SizeBytes: file.getSizeBytes(), Err: m.checkMissing(file)}
		}
	}
	return results
}

func newFileMatcher(records []*pb.KeyRecord) *fileMatcher {
	type recordMap = map[string]*pb.KeyRecord
	m := &fileMatcher{byName: recordMap{}, byPath: recordMap{}, bySuffix: recordMap{}, directories: map[string]bool{}, owners: map[*pb.KeyRecord]*importFile{}}
	for _, record := range records {
		name := string(record.ImportFile.Name)
		m.byName[name] = record
		for _, path := range []string{string(record.ImportFile.Source), string(record.ImportFile.ListedPath)} {
			m.byPath[path] = record
			for suffix := path; suffix != ""; _, suffix, _ = strings.Cut(suffix, "/") {
				m.bySuffix[suffix] = record
				if directory, isBelow := strings.CutSuffix(suffix, "/"+name); isBelow {
					m.directories[directory] = true
				}
			}
		}
	}
	return m
}

// claimRecord returns nil if record is nil or stands for another file.
func (m *fileMatcher) claimRecord(file *importFile, record *pb.KeyRecord) *pb.KeyRecord {
	if owner := m.owners[record]; record == nil || owner != nil && (owner.getAbsolutePath() != file.getAbsolutePath() || owner.id != file.id) {
		return nil
	}
	m.owners[record] = file
	return record
}

func (e *importEntry) getAbsolutePath() string {
	if path, err := localpath.MakeAbsolute(e.path); err == nil && !s3source.IsURL(e.path) {
		return path
	}
	return e.path
}

// getPathSuffix returns the end of the path that is the same wherever the manifest is, or "".
func (e *importEntry) getPathSuffix() string { return filepath.Clean("/" + e.relativePath)[1:] }

// filterByID drops a record that was found by its path if IDs must decide.
func filterByID(file *importFile, record *pb.KeyRecord) *pb.KeyRecord {
	if file.id != "" && record.GetImportFile().GetNameIsId() {
		return nil
	}
	return record
}

func (m *fileMatcher) findByIdentity(file *importFile) *pb.KeyRecord {
	record := filterByID(file, m.byPath[file.getAbsolutePath()])
	if file.id == "" {
		return record
	}
	return cmp.Or(record, m.byName[file.id])
}

// findByRelativePath serves a machine that has the manifest in another directory than the importer had.
func (m *fileMatcher) findByRelativePath(file *importFile) *pb.KeyRecord {
	record := filterByID(file, m.bySuffix[file.getPathSuffix()])
	if record == nil {
		return nil
	}
	// If this machine has the listed file, that may be another one with the same end of its path.
	listed, listedError := os.Stat(file.path)
	source, sourceError := os.Stat(string(record.ImportFile.Source))
	if listedError != nil || os.SameFile(listed, source) || sourceError != nil && file.sha256 != nil && record.ImportFile.Sha256 != nil {
		return record
	}
	return nil
}

// checkMissing returns an error if a file without a record may nevertheless be saved.
func (m *fileMatcher) checkMissing(file *importFile) error {
	sameName := m.byName[(&client.ImportFile{Path: file.path, Directory: file.directory, ID: file.id}).GetName()]
	if m.directories[file.getAbsolutePath()] || m.directories[file.getPathSuffix()] && file.relativePath != "" {
		return api.Refusedf(api.Code_CODE_UNAVAILABLE, "the path is a directory that this machine cannot list")
	}
	if sameName != nil && m.owners[sameName] == nil {
		return api.Refusedf(api.Code_CODE_UNAVAILABLE, "a file of this name was saved from %q; 'import --dry-run' compares them", sameName.ImportFile.Source)
	}
	return nil
}

// newSavedFile describes a file by its record.
func newSavedFile(group string, saved *api.ImportFile) *importFile {
	file := &importFile{importEntry: importEntry{group: group, path: cmp.Or(string(saved.Source), string(saved.Name))}}
	if saved.NameIsId {
		file.id = string(saved.Name)
	}
	return file
}

func compareWithRecord(file *importFile, record *pb.KeyRecord) client.ImportResult {
	saved := record.ImportFile
	result := client.ImportResult{AppendResult: client.AppendResult{Offset: record.Result.GetOffset()}, SizeBytes: file.getSizeBytes(), Digest: record.Digest}
	if saved.SizeBytes != nil {
		result.SizeBytes = int64(*saved.SizeBytes)
	}
	if file.sha256 != nil && saved.Sha256 != nil && !bytes.Equal(file.sha256, saved.Sha256) || file.sizeBytes != nil && *file.sizeBytes != result.SizeBytes {
		result.Err = api.Refusedf(api.Code_CODE_KEY_CONFLICT, "the job saved the file at offset %d with another size or SHA-256", result.Offset)
	}
	result.Duplicate = result.Err == nil
	return result
}
