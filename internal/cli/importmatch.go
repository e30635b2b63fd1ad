package cli

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/localpath"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/s3source"
	"github.com/milvale/sidelog/internal/sourceid"
)

// fileMatcher pairs the listed files of one group with the key records of its job, without reading a file.
type fileMatcher struct {
	// The maps hold the latest record of each key. byRelativePath has nil for a path that several sources have.
	byName, byPath, byRelativePath map[string]*pb.KeyRecord
	byFingerprint                  map[uint64]*pb.KeyRecord
	// byLastPath and byLastInode index the records by their last locations.
	byLastPath  map[string]*pb.KeyRecord
	byLastInode map[uint64]*pb.KeyRecord
	// locations holds the last location of each offset.
	locations map[uint64]*pb.KeyRecord
	// corrections holds the latest correction of each original offset.
	corrections map[uint64]*pb.KeyRecord
	// directories holds the paths, and their ends, that the names of the records are relative to.
	directories map[string]bool
	owners      map[*pb.KeyRecord]*importFile
	addedIDs    addedIDs
	// unclaimed holds, by the last element of their names and sources, the current records that no listed file has.
	unclaimed map[string][]*pb.KeyRecord
}

// addedIDs holds, by original offset, the IDs of the files that were saved without one.
type addedIDs map[uint64]string

// getID returns the ID of the file of record, which may be nil, or "".
func (a addedIDs) getID(record *pb.KeyRecord) string {
	switch saved := record.GetImportFile(); {
	case saved == nil:
		return ""
	case saved.NameIsId:
		return string(saved.Name)
	default:
		return a[saved.GetOriginOffset(record.Result.GetOffset())]
	}
}

// matchFiles returns the record of each file, or nil. The result is a duplicate if the file
// is saved, as far as the manifest tells, and has CODE_UNAVAILABLE if that is unknown.
func matchFiles(files []*importFile, records []*pb.KeyRecord, ids addedIDs, locations, reportedInodes map[uint64]*pb.KeyRecord) (matches []*pb.KeyRecord, results []client.ImportResult) {
	m := newFileMatcher(records, ids)
	m.indexLocations(records, locations)
	matches, results = make([]*pb.KeyRecord, len(files)), make([]client.ImportResult, len(files))
	for _, find := range []func(*importFile) *pb.KeyRecord{m.findByIdentity, m.findByResolvedPath, m.findByLastInode, m.findByFingerprint, m.findByLastPath, m.findByRelativePath} {
		for index, file := range files {
			if matches[index] == nil && len(records) > 0 {
				matches[index] = m.claimRecord(file, find(file))
			}
		}
	}
	m.listUnclaimed(records)
	for index, file := range files {
		if matches[index] != nil {
			results[index] = compareWithRecord(file, matches[index])
		} else {
			results[index] = client.ImportResult{SizeBytes: file.getSizeBytes(), Err: m.checkMissing(file, reportedInodes)}
		}
	}
	return matches, results
}

func newFileMatcher(records []*pb.KeyRecord, ids addedIDs) *fileMatcher {
	type recordMap = map[string]*pb.KeyRecord
	m := &fileMatcher{
		byName: recordMap{}, byPath: recordMap{}, byRelativePath: recordMap{}, byFingerprint: map[uint64]*pb.KeyRecord{},
		directories: map[string]bool{}, owners: map[*pb.KeyRecord]*importFile{}, unclaimed: map[string][]*pb.KeyRecord{}, addedIDs: ids,
		corrections: map[uint64]*pb.KeyRecord{},
	}
	for _, record := range records {
		saved := record.ImportFile
		name, relativePath := string(saved.Name), string(saved.RelativePath)
		m.byName[name], m.byFingerprint[saved.Fingerprint] = record, record
		if saved.OriginalOffset != nil {
			m.corrections[*saved.OriginalOffset] = record
		}
		if _, isTaken := m.byRelativePath[relativePath]; isTaken && !saved.IsCorrection() {
			m.byRelativePath[relativePath] = nil
		} else if relativePath != "" {
			m.byRelativePath[relativePath] = record
		}
		for _, path := range []string{string(saved.Source), string(saved.ListedPath)} {
			m.byPath[path] = record
			for suffix := path; suffix != ""; _, suffix, _ = strings.Cut(suffix, "/") {
				if directory, isBelow := strings.CutSuffix(suffix, "/"+name); isBelow {
					m.directories[directory] = true
				}
			}
		}
	}
	// An added ID takes precedence over the name of another file.
	for _, record := range records {
		if id := ids.getID(record); id != "" && id == ids[record.ImportFile.GetOriginOffset(record.Result.GetOffset())] {
			m.byName[id] = record
		}
	}
	return m
}

// indexLocations gives each path and inode to the latest location that has it, unless a record was saved from it since.
func (m *fileMatcher) indexLocations(records []*pb.KeyRecord, locations map[uint64]*pb.KeyRecord) {
	m.byLastPath, m.byLastInode, m.locations = map[string]*pb.KeyRecord{}, map[uint64]*pb.KeyRecord{}, locations
	getLocationSequence := func(record *pb.KeyRecord) uint64 {
		if record == nil {
			return 0
		}
		return locations[record.Result.GetOffset()].GetResult().GetSequence()
	}
	for _, record := range records {
		location, sequence := locations[record.Result.GetOffset()].GetImportLocation(), getLocationSequence(record)
		if location == nil {
			continue
		}
		if path := string(location.Source); sequence > max(m.byPath[path].GetResult().GetSequence(), getLocationSequence(m.byLastPath[path])) {
			m.byLastPath[path] = record
		}
		if inode := location.EntryFingerprint; sequence > max(m.byFingerprint[location.Fingerprint].GetResult().GetSequence(), getLocationSequence(m.byLastInode[inode])) {
			m.byLastInode[inode] = record
		}
	}
}

func (m *fileMatcher) findByLastInode(file *importFile) *pb.KeyRecord {
	if len(m.byLastInode) == 0 {
		return nil
	}
	id, err := sourceid.IdentifyFile(file.path)
	record := m.byLastInode[id.EntryFingerprint]
	if err != nil || record == nil || id.HasHardLinks || !id.ExcludesInodeReuse(record.ImportFile.GetSourceVersion()) {
		return nil
	}
	if location := m.locations[record.Result.GetOffset()].GetImportLocation(); !file.isOnFileSystem(location.GetFileSystemId(), location.GetSource()) {
		return nil
	}
	return m.filterMovedFile(file, record)
}

// findByLastPath omits a record that a correction with other bytes has superseded.
func (m *fileMatcher) findByLastPath(file *importFile) *pb.KeyRecord {
	record := m.byLastPath[file.resolveSource()]
	if record == nil {
		return nil
	}
	if latest := m.corrections[record.ImportFile.GetOriginOffset(record.Result.GetOffset())]; latest != nil && !bytes.Equal(latest.Digest, record.Digest) {
		return nil
	}
	return m.filterMovedFile(file, record)
}

// filterMovedFile is filterByID that also drops a record of another name whose source still exists.
func (m *fileMatcher) filterMovedFile(file *importFile, record *pb.KeyRecord) *pb.KeyRecord {
	if m.filterByID(file, record) == nil {
		return nil
	}
	if _, err := os.Stat(string(record.ImportFile.Source)); !errors.Is(err, fs.ErrNotExist) && string(record.ImportFile.Name) != file.getName() {
		return nil
	}
	return record
}

// claimRecord returns nil if record is nil or stands for another file. Two listings of one source are one file, unless they have two IDs.
func (m *fileMatcher) claimRecord(file *importFile, record *pb.KeyRecord) *pb.KeyRecord {
	owner := m.owners[record]
	if record == nil || owner != nil && (owner.resolveSource() != file.resolveSource() || owner.id != "" && file.id != "" && owner.id != file.id) {
		return nil
	}
	if owner == nil || file.id != "" {
		m.owners[record] = file
	}
	return record
}

func (m *fileMatcher) listUnclaimed(records []*pb.KeyRecord) {
	isCorrected := map[uint64]bool{}
	for _, record := range records {
		if saved := record.ImportFile; saved.IsCorrection() {
			isCorrected[*saved.CorrectsOffset] = true
		}
	}
	for _, record := range records {
		if saved := record.ImportFile; m.owners[record] == nil && !isCorrected[record.Result.GetOffset()] {
			for _, path := range [][]byte{saved.Name, saved.Source} {
				baseName := filepath.Base(string(path))
				m.unclaimed[baseName] = append(m.unclaimed[baseName], record)
			}
		}
	}
}

func (e *importEntry) getAbsolutePath() string {
	if path, err := localpath.MakeAbsolute(e.path); err == nil && !s3source.IsURL(e.path) {
		return path
	}
	return e.path
}

// resolveSource returns the source that an import on this machine would store.
func (e *importEntry) resolveSource() string {
	if s3source.IsURL(e.path) {
		return e.path
	}
	directory, name := filepath.Split(e.path)
	resolved, err := localpath.ResolveDirectory(directory)
	if err != nil {
		return e.getAbsolutePath()
	}
	return filepath.Join(resolved, name)
}

// filterByID drops a record that was found by its path if IDs must decide.
func (m *fileMatcher) filterByID(file *importFile, record *pb.KeyRecord) *pb.KeyRecord {
	if file.id != "" && m.addedIDs.getID(record) != "" {
		return nil
	}
	return record
}

// hasOtherID reports whether file and record both have an ID, and those differ.
func (m *fileMatcher) hasOtherID(file *importFile, record *pb.KeyRecord) bool {
	id := m.addedIDs.getID(record)
	return file.id != "" && id != "" && id != file.id
}

func (m *fileMatcher) findByIdentity(file *importFile) *pb.KeyRecord {
	record := m.filterByID(file, m.byPath[file.getAbsolutePath()])
	if file.id == "" {
		return record
	}
	switch named := m.byName[file.id]; m.addedIDs.getID(named) {
	case "":
		// A name that is no ID may be another file's, so it matches only if the bytes can be compared.
		if file.sha256 != nil && named.GetImportFile().GetSha256() != nil || file.getSourceVersion() != 0 {
			return cmp.Or(record, named)
		}
	case file.id:
		// A list without IDs may have corrected the file.
		if latest := m.corrections[named.ImportFile.GetOriginOffset(named.Result.GetOffset())]; latest != nil && !m.hasOtherID(file, latest) &&
			record == nil && cmp.Or(m.findByLastInode(file), m.findByFingerprint(file), m.findByLastPath(file)) == latest {
			record = latest
		}
		if !record.GetImportFile().IsCorrection() || record.Result.GetOffset() < named.Result.GetOffset() {
			return named
		}
	}
	return record
}

func (m *fileMatcher) findByResolvedPath(file *importFile) *pb.KeyRecord {
	return m.filterByID(file, m.byPath[file.resolveSource()])
}

// findByFingerprint finds a file that was moved, or that this machine has mounted elsewhere.
func (m *fileMatcher) findByFingerprint(file *importFile) *pb.KeyRecord {
	id, err := sourceid.IdentifyFile(file.path)
	record := m.filterByID(file, m.byFingerprint[id.Fingerprint])
	if err != nil || record == nil || !id.ExcludesInodeReuse(record.ImportFile.SourceVersion) {
		return nil
	}
	// A further link to the saved file is another file.
	if saved := record.ImportFile; saved.HasHardLinks || saved.EntryFingerprint != 0 && saved.EntryFingerprint != id.EntryFingerprint {
		return nil
	}
	if !file.isOnFileSystem(record.ImportFile.FileSystemId, record.ImportFile.Source) {
		return nil
	}
	return m.filterMovedFile(file, record)
}

// isOnFileSystem reports whether the file is on the file system that had savedID when it held savedPath.
func (e *importEntry) isOnFileSystem(savedID uint64, savedPath []byte) bool {
	return sourceid.IdentifyFileSystem(e.path).CompareWithSaved(savedID, string(savedPath)) == sourceid.RelationSame
}

// findByRelativePath serves a machine that has the manifest in another directory than the importer had.
func (m *fileMatcher) findByRelativePath(file *importFile) *pb.KeyRecord {
	// Under another name, the job may have a second file with this relative path, from another manifest.
	record := m.byRelativePath[file.getRelativePath()]
	if record == nil || string(record.ImportFile.Name) != file.getName() || m.hasOtherID(file, record) {
		return nil
	}
	// If this machine has the listed file, that is not the saved one, and may be one of another manifest.
	_, listedError := os.Stat(file.path)
	_, sourceError := os.Stat(string(record.ImportFile.Source))
	if listedError != nil || sourceError != nil && file.sha256 != nil && record.ImportFile.Sha256 != nil {
		return record
	}
	return nil
}

// checkMissing returns an error if a file without a record may nevertheless be saved.
func (m *fileMatcher) checkMissing(file *importFile, reportedInodes map[uint64]*pb.KeyRecord) error {
	if file.err != nil && !errors.Is(file.err, fs.ErrNotExist) {
		return api.Refusedf(api.Code_CODE_UNAVAILABLE, "%v", file.err)
	}
	if m.directories[file.getAbsolutePath()] || m.directories[file.getRelativePath()] && file.relativePath != "" {
		return api.Refusedf(api.Code_CODE_UNAVAILABLE, "the path is a directory that this machine cannot list")
	}
	// Another listed file has claimed the record of the ID by its path.
	if record := m.byName[file.id]; file.id != "" && m.addedIDs.getID(record) == file.id {
		return newUnknownFileError(record.ImportFile)
	}
	// A correction without an ID may be this file, although it supersedes a file with another ID.
	if record := m.byPath[file.resolveSource()]; record.GetImportFile().IsCorrection() && !record.ImportFile.NameIsId {
		return newUnknownFileError(record.ImportFile)
	}
	// The file was moved, and another one has its former path.
	if id, err := sourceid.IdentifyFile(file.path); err == nil && !id.HasHardLinks {
		if saved := m.filterByID(file, m.byFingerprint[id.Fingerprint]).GetImportFile(); saved != nil && saved.EntryFingerprint == id.EntryFingerprint {
			return api.Refusedf(api.Code_CODE_UNAVAILABLE, "its inode was saved from %q; 'import --dry-run' compares them", saved.Source)
		}
		if record := m.filterByID(file, cmp.Or(m.byLastInode[id.EntryFingerprint], m.byLastPath[file.resolveSource()], reportedInodes[id.EntryFingerprint])); record != nil {
			return api.Refusedf(api.Code_CODE_UNAVAILABLE, "it may be the file that was saved from %q; 'import --dry-run' compares them", record.ImportFile.Source)
		}
	}
	for _, record := range m.unclaimed[filepath.Base(file.getName())] {
		if saved := record.ImportFile; string(saved.Name) == file.getName() && !m.hasOtherID(file, record) {
			return newUnknownFileError(saved)
		}
	}
	// Unless its relative path or ID differs, a record may be that of a file that this machine lacks.
	for _, record := range m.unclaimed[filepath.Base(file.path)] {
		saved := record.ImportFile
		mayHavePath := len(saved.RelativePath) == 0 || string(saved.RelativePath) == file.getRelativePath()
		if file.info == nil && mayHavePath && m.filterByID(file, record) != nil {
			return newUnknownFileError(saved)
		}
	}
	return nil
}

func newUnknownFileError(saved *api.ImportFile) error {
	return api.Refusedf(api.Code_CODE_UNAVAILABLE, "a file of this name was saved from %q; 'import --dry-run' compares them", saved.Source)
}

// newSavedFile describes a file by its record.
func newSavedFile(group string, saved *api.ImportFile, id string) *importFile {
	return &importFile{importEntry: importEntry{group: group, path: cmp.Or(string(saved.Source), string(saved.Name)), id: id}}
}

func compareWithRecord(file *importFile, record *pb.KeyRecord) client.ImportResult {
	saved := record.ImportFile
	result := client.ImportResult{AppendResult: client.AppendResult{Offset: record.Result.GetOffset()}, SizeBytes: file.getSizeBytes(), Digest: record.Digest}
	if saved.SizeBytes != nil {
		result.SizeBytes = int64(*saved.SizeBytes)
	}
	if file.sha256 != nil && saved.Sha256 != nil && !bytes.Equal(file.sha256, saved.Sha256) || file.sizeBytes != nil && *file.sizeBytes != result.SizeBytes {
		result.Err = newManifestConflictError(record)
	}
	result.Duplicate = result.Err == nil
	return result
}
