package cli

import (
	"fmt"
	"time"
)

// jobStatus is the result of import-status. The pointers are nil without a manifest.
type jobStatus struct {
	JobID         string `json:"job_id"`
	IsComplete    *bool  `json:"complete"`
	FileCount     *int   `json:"file_count"`
	SavedCount    int    `json:"saved_count"`
	MissingCount  int    `json:"missing_count"`
	ConflictCount int    `json:"conflict_count"`
	UnknownCount  int    `json:"unknown_count"`
	// The sizes cover the files whose size the manifest, the source or the group knows. The counts are those of the others.
	SavedBytes                int64 `json:"saved_bytes"`
	RemainingBytes            int64 `json:"remaining_bytes"`
	SavedWithoutSizeCount     int   `json:"saved_without_size_count"`
	RemainingWithoutSizeCount int   `json:"remaining_without_size_count"`
	LastSavedUnixMs           int64 `json:"last_saved_unix_ms"`
	// UnavailableGroupCount counts the groups that could not be read. Error is the cause of the first, or of the first unknown file.
	UnavailableGroupCount int    `json:"unavailable_group_count"`
	Error                 string `json:"error,omitempty"`
}

func newJobStatus(jobID string, groups []*jobGroup, hasManifest bool) *jobStatus {
	s, fileCount := &jobStatus{JobID: jobID}, 0
	for _, g := range groups {
		s.addGroup(g)
		fileCount += len(g.results)
	}
	if hasManifest {
		s.FileCount, s.IsComplete = &fileCount, new(s.SavedCount == fileCount)
	}
	return s
}

func (s *jobStatus) addGroup(g *jobGroup) {
	if g.err != nil {
		if s.UnavailableGroupCount++; s.UnavailableGroupCount == 1 {
			s.Error = g.err.Error()
		}
	}
	for _, result := range g.results {
		totalBytes, withoutSizeCount := &s.RemainingBytes, &s.RemainingWithoutSizeCount
		switch result.getStatusState() {
		case "saved":
			s.SavedCount++
			s.LastSavedUnixMs = max(s.LastSavedUnixMs, result.SavedTime.UnixMilli())
			totalBytes, withoutSizeCount = &s.SavedBytes, &s.SavedWithoutSizeCount
		case "missing":
			s.MissingCount++
		case "conflict":
			s.ConflictCount++
		default:
			s.UnknownCount++
		}
		if sizeBytes := result.getKnownSize(); sizeBytes != nil {
			*totalBytes += *sizeBytes
		} else {
			*withoutSizeCount++
		}
		if s.Error == "" && result.Err != nil {
			s.Error = fmt.Sprintf("%s%s: %v", result.origin, result.path, result.Err)
		}
	}
}

func (s *jobStatus) String() string {
	size := formatSize(uint64(s.SavedBytes))
	if s.SavedWithoutSizeCount > 0 && s.SavedWithoutSizeCount == s.SavedCount {
		size = "size unknown"
	} else if s.SavedWithoutSizeCount > 0 {
		size += fmt.Sprintf(", and %d of unknown size", s.SavedWithoutSizeCount)
	}
	text := fmt.Sprintf("%d files (%s) are saved", s.SavedCount, size)
	if s.FileCount != nil {
		text = fmt.Sprintf("%d of %d files (%s) are saved, %d missing, %d in conflict and %d unknown",
			s.SavedCount, *s.FileCount, size, s.MissingCount, s.ConflictCount, s.UnknownCount)
	}
	if s.LastSavedUnixMs > 0 {
		text += "; the last was saved at " + time.UnixMilli(s.LastSavedUnixMs).Format(time.RFC3339)
	}
	if s.UnavailableGroupCount > 0 {
		text += fmt.Sprintf("; %d groups could not be read", s.UnavailableGroupCount)
	}
	if s.Error != "" {
		text += "; " + s.Error
	}
	return text
}
