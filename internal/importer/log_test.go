package importer

import (
	"bytes"
	"cmp"
	"path"
	"slices"

	"github.com/milvale/sidelog/api"
)

// testLog stores records as a leader does.
type testLog struct {
	jobID string
	// records holds the record at each offset.
	records []Record
}

func makeRow(filePath, content string) Row {
	return Row{Name: path.Base(filePath), Path: filePath, Digest: api.ComputeDigest([]byte(content))}
}

func (r Row) withID(id string) Row {
	r.ID, r.Name = id, cmp.Or(id, r.Name)
	return r
}

func makeImportFile(row Row) *api.ImportFile {
	return &api.ImportFile{
		Name: []byte(row.Name), NameIsId: row.ID != "", Source: []byte(row.Path), ListedPath: []byte(row.ListedPath),
		Sha256: row.SHA256, SizeBytes: row.SizeBytes, SourceVersion: row.SourceVersion,
	}
}

// makeRequest returns the append of a row for which Decide has returned verdict.
func (l *testLog) makeRequest(row Row, verdict Verdict, checkedOffset, runID uint64) Request {
	file := makeImportFile(row)
	if file.RunId = runID; verdict.Record != nil {
		file.CorrectsOffset = &verdict.Record.Offset
	}
	return Request{JobID: l.jobID, File: file, Digest: row.Digest, CheckedOffset: &checkedOffset}
}

// commit returns the leader's verdict. For StateSave, its Record is the new record.
func (l *testLog) commit(request Request) Verdict {
	verdict := DecideCommit(request, l.records)
	if verdict.State == StateSave {
		file := request.File.CloneVT()
		if file.CorrectsOffset = nil; verdict.Record != nil {
			file.OriginalOffset = new(verdict.OriginalOffset)
		}
		record := ReadRecord(uint64(len(l.records)), request.Digest, file)
		l.records, verdict.Record = append(l.records, record), &record
	}
	l.addID(string(request.File.Name), verdict)
	return verdict
}

func (l *testLog) addID(id string, verdict Verdict) {
	if verdict.AddsID && l.records[verdict.Record.Offset].ID == "" {
		l.records[verdict.Record.Offset].ID = id
	}
}

func (l *testLog) getOriginalOffset(offset uint64) uint64 {
	return *cmp.Or(l.records[offset].EarlierOffset, &offset)
}

// selectRecords returns what an importer fetches: only the records that the comment of Decide requires.
func (l *testLog) selectRecords(list List) (selected []Record) {
	add := func(isSelected func(*Record) bool, isLatestOnly bool) {
		for _, record := range slices.Backward(l.records) {
			if !isSelected(&record) {
				continue
			}
			selected = append(selected, record)
			// The current version, and the last one with an ID.
			for _, needsID := range []bool{false, true} {
				for _, other := range slices.Backward(l.records) {
					if l.getOriginalOffset(other.Offset) == l.getOriginalOffset(record.Offset) && (!needsID || other.ID != "") {
						selected = append(selected, other)
						break
					}
				}
			}
			if isLatestOnly {
				return
			}
		}
	}
	for _, row := range list.Rows {
		add(func(r *Record) bool { return row.ID != "" && r.ID == row.ID }, true)
		add(func(r *Record) bool { return row.Path != "" && r.Path == row.Path }, true)
		add(func(r *Record) bool { return (row.Path == "" || r.Path == "") && r.Name == row.Name }, true)
		add(func(r *Record) bool { return row.ListedPath != "" && r.ListedPath == row.ListedPath }, true)
		add(func(r *Record) bool { return row.CorrectsOffset != nil && r.Offset == *row.CorrectsOffset }, true)
	}
	for index, verdict := range Decide(list, selected) {
		if row := list.Rows[index]; verdict.State != StateDuplicate {
			add(func(r *Record) bool {
				return bytes.Equal(r.Digest, row.Digest) || r.Name == row.Name || row.Path != "" && r.Path == row.Path
			}, false)
		}
	}
	return selected
}

// importRows decides rows, and commits them unless one is refused.
func (l *testLog) importRows(rows ...Row) []Verdict {
	verdicts, checkedOffset := Decide(List{JobID: l.jobID, Rows: rows}, l.records), uint64(len(l.records))
	if slices.ContainsFunc(verdicts, func(v Verdict) bool { return v.IsRefusal() }) {
		return verdicts
	}
	for index, row := range rows {
		if l.addID(row.ID, verdicts[index]); verdicts[index].State == StateSave {
			verdicts[index] = l.commit(l.makeRequest(row, verdicts[index], checkedOffset, checkedOffset+1))
		}
	}
	return verdicts
}

func listStates(verdicts []Verdict) (states []State) {
	for _, verdict := range verdicts {
		states = append(states, verdict.State)
	}
	return states
}
