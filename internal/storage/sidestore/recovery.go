package sidestore

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/milvale/sidelog/internal/storage/disk"
)

// RecoveryReport says what Recover found.
type RecoveryReport struct {
	// FileCount is the number of references.
	FileCount int
	// OrphanCount is the number of files without a reference, removed or retained.
	OrphanCount int
	// StagedCount is the number of staged files, all removed.
	StagedCount int
	// DamagedCount is the number of references whose file is missing or has the wrong size.
	DamagedCount int
}

// Recover joins the main store's references, which must be durable, with the
// directory and establishes I6. It reads no file content. Call it once, before
// any other operation on payloads. ListDamaged returns what needs repair.
func (s *Store) Recover(references []Reference) (RecoveryReport, error) {
	report := RecoveryReport{FileCount: len(references)}
	names, err := s.listSideFiles()
	if err != nil {
		return report, err
	}
	intact := make([]bool, len(references))
	for i, reference := range references {
		intact[i] = s.checkFileSize(reference.Name.String(), reference.PayloadInfo) == nil
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	for i, reference := range references {
		state, err := s.restoreReferenceLocked(reference)
		if err != nil {
			return report, err
		}
		if !intact[i] {
			s.damaged[state] = struct{}{}
			report.DamagedCount++
		}
	}
	for _, name := range names {
		if s.isOwnedLocked(name) {
			continue
		}
		if err := s.recoverOrphanLocked(name, &report); err != nil {
			return report, err
		}
	}
	return report, s.syncDirectoryLocked()
}

func (s *Store) restoreReferenceLocked(reference Reference) (*payloadState, error) {
	payloadInfo := reference.PayloadInfo
	if payloadInfo == nil || len(payloadInfo.ChunkChecksums) != CountChunks(int64(payloadInfo.SizeBytes)) {
		return nil, fmt.Errorf("recover %s: payload info has %d checksums for %d bytes",
			reference.Name, len(payloadInfo.GetChunkChecksums()), payloadInfo.GetSizeBytes())
	}
	if s.links[reference.Name] != nil {
		return nil, fmt.Errorf("recover %s: duplicate reference", reference.Name)
	}
	state := s.findPayloadLocked(reference.Name.GroupID, payloadInfo)
	if state == nil {
		state = s.addPayloadLocked(reference.Name.GroupID, payloadInfo)
		s.space.AddSideBytes(state.getChargedBytes())
	}
	restored := &link{name: reference.Name, state: state, referenceCount: 1}
	s.links[restored.name] = restored
	state.links = append(state.links, restored)
	return state, nil
}

func (s *Store) recoverOrphanLocked(name string, report *RecoveryReport) error {
	file := &orphan{name: name}
	s.orphans[name] = file
	// No main store ever references a staged name, so it is never retained.
	if strings.HasSuffix(name, StagedSuffix) {
		report.StagedCount++
		return s.unlinkLocked(file)
	}
	report.OrphanCount++
	if !s.retainOrphans {
		return s.unlinkLocked(file)
	}
	info, err := s.fs.Stat(s.getPath(name))
	if err != nil {
		return fmt.Errorf("stat retained side file %s: %w", name, err)
	}
	file.chargedBytes = disk.RoundUpToBlock(info.Size())
	s.space.AddSideBytes(file.chargedBytes)
	return nil
}

// RetainOrphans makes the following Recover keep unreferenced files, because the
// main store that referenced them was lost (I7). They count as used space.
func (s *Store) RetainOrphans() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.retainOrphans = true
}

// DiscardOrphans queues the unlink of every retained file whose group is not in keepGroupIDs.
func (s *Store) DiscardOrphans(keepGroupIDs []uint64) {
	keep := make(map[uint64]bool, len(keepGroupIDs))
	for _, groupID := range keepGroupIDs {
		keep[groupID] = true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(s.orphans)) {
		parsed, _ := ParseFileName(name)
		if file := s.orphans[name]; file.queueTime.IsZero() && !keep[parsed.GroupID] {
			s.queueUnlinkLocked(file)
		}
	}
}

// FindOrphans returns the side files that the store does not know: neither
// referenced, pinned, staged, retained nor queued for unlink. It reports no
// false positive while files are created and removed.
func (s *Store) FindOrphans() ([]string, error) {
	names, err := s.listSideFiles()
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(names, func(name string) bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.isOwnedLocked(name) {
			return true
		}
		// The name may have been unlinked since the listing. It cannot be
		// created again while s.mu is held.
		_, err := s.fs.Stat(s.getPath(name))
		return isMissing(err)
	}), nil
}

// listSideFiles returns sorted names. Files with other suffixes are left alone.
func (s *Store) listSideFiles() ([]string, error) {
	names, err := s.fs.List(s.directoryPath)
	if err != nil {
		return nil, fmt.Errorf("list side directory %s: %w", s.directoryPath, err)
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		return !strings.HasSuffix(name, payloadSuffix) && !strings.HasSuffix(name, StagedSuffix)
	})
	slices.Sort(names)
	return names, nil
}

func (s *Store) isOwnedLocked(name string) bool {
	if parsed, ok := ParseFileName(name); ok && s.links[parsed] != nil {
		return true
	}
	_, isStaged := s.stagedNames[name]
	return isStaged || s.orphans[name] != nil
}

// removeStagedFiles needs no main store, since none references a staged name.
func (s *Store) removeStagedFiles() error {
	names, err := s.listSideFiles()
	for _, name := range names {
		if strings.HasSuffix(name, StagedSuffix) {
			err = errors.Join(err, s.fs.Remove(s.getPath(name)))
		}
	}
	return err
}
