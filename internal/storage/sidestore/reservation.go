package sidestore

// A client declares a size for free, so the reservation of a client's upload follows the
// bytes that arrive. It covers at most reservationFactor times those received since the
// last pause, and a pause of reservationTimeout returns the part that is not written.

import (
	"slices"
	"time"

	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/disk"
)

const (
	// reservationFactor lets the first chunk reserve a typical import, which then takes one allocation.
	reservationFactor  = 64
	reservationTimeout = 2 * time.Second
	// reservationStepBytes is the growth of a reservation of unknown size.
	reservationStepBytes = 8 << 20
)

// computeInitialReservation returns the whole size of an upload that does not fit, so that it is refused before its first byte.
func (s *Store) computeInitialReservation(request StageRequest) int64 {
	switch sizeBytes := disk.RoundUpToBlock(request.SizeBytes); {
	case request.SizeBytes == UnknownSize:
		return ChunkBytes
	case request.IsPacedByClient && max(sizeBytes, ChunkBytes) <= s.space.GetImportHeadroomBytes():
		return min(sizeBytes, disk.BlockBytes)
	default:
		return sizeBytes
	}
}

// LendQuorumReserve lets a copy of the upload use the room of disk.PurposeQuorum, until the call of endLoan.
func (s *Store) LendQuorumReserve(groupID uint64, uploadID []byte) (endLoan func()) {
	key := uploadKey{groupID, string(uploadID)}
	addLoans := func(count int) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.quorumLoanCounts[key] += count; s.quorumLoanCounts[key] == 0 {
			delete(s.quorumLoanCounts, key)
		}
	}
	addLoans(1)
	return func() { addLoans(-1) }
}

func (w *Writer) getPurpose() disk.Purpose {
	switch class := w.GetClass(); {
	case w.usesQuorumReserve:
		return disk.PurposeQuorum
	case class == scheduler.ClassQuorum || class == scheduler.ClassCatchUp:
		return disk.PurposeCatchUp
	default:
		return disk.PurposeImport
	}
}

// reserveSpaceLocked reserves the inode and the initial bytes. It needs Store.mu.
func (w *Writer) reserveSpaceLocked() (err error) {
	s := w.store
	w.usesQuorumReserve = s.quorumLoanCounts[w.key] > 0 && !w.request.IsPacedByClient
	if err := s.space.ReserveInode(w.getPurpose()); err != nil {
		return err
	}
	isReplaced := func(state *payloadState) bool {
		return s.isDamagedLocked(state) && int64(state.payloadInfo.SizeBytes) == w.request.SizeBytes
	}
	if !w.request.IsPacedByClient && slices.ContainsFunc(s.payloads[w.key], isReplaced) {
		w.replacedBytes, err = w.reservedBytes, s.space.ReserveReplacement(w.reservedBytes)
	} else {
		err = s.space.Reserve(w.reservedBytes, w.getPurpose())
	}
	if err != nil {
		s.space.EndInodeReservation(false)
	}
	return err
}

func (w *Writer) growReservationLocked(requiredBytes int64) (err error) {
	if w.requiredBytes = requiredBytes; requiredBytes <= w.reservedBytes {
		return nil
	}
	targets := []int64{w.reservedBytes + reservationStepBytes, requiredBytes}
	if w.request.SizeBytes != UnknownSize {
		// It takes no less, or several uploads could share the last space and all fail.
		targets = []int64{min(disk.RoundUpToBlock(w.request.SizeBytes), w.pauseOffset+reservationFactor*(requiredBytes-w.pauseOffset))}
	}
	for _, targetBytes := range targets {
		if err = w.store.space.Reserve(targetBytes-w.reservedBytes, w.getPurpose()); err == nil {
			w.reservedBytes = targetBytes
			return nil
		}
	}
	return err
}

// startReservationTimer returns nil if the upload has no space to return.
func (w *Writer) startReservationTimer() <-chan time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.request.IsPacedByClient || w.reservedBytes <= w.requiredBytes {
		return nil
	}
	return time.After(reservationTimeout)
}

// releaseUnusedSpace shrinks the reservation, and the file, to the chunks that have arrived.
func (f *stagedFile) releaseUnusedSpace() error {
	w, space := f.writer, f.writer.store.space
	w.mu.Lock()
	keptBytes := w.requiredBytes
	w.mu.Unlock()
	freedBytes := max(0, f.accountedBytes-keptBytes)
	if freedBytes > 0 {
		if err := disk.TruncateFile(f.file.File, keptBytes); err != nil {
			return err
		}
		f.accountedBytes, f.allocatedBytes = keptBytes, keptBytes
		space.ConsumeReservation(-freedBytes) // The blocks are only reserved again.
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.requiredBytes == keptBytes && w.reservedBytes > keptBytes {
		space.CancelReservation(w.reservedBytes - keptBytes)
		w.reservedBytes, w.pauseOffset = keptBytes, keptBytes
	}
	return nil
}
