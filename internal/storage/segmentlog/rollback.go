package segmentlog

import (
	"fmt"
	"slices"

	"github.com/milvale/sidelog/internal/storage/disk"
)

// Pebble treats most altered records of its WAL as a torn tail, and then opens with earlier rows.
// The replay restores the commits, but not the rewrites: the rows locate entries in victims that are gone.

// survivorFlag marks the sequence in the header of a transaction of survivors, which is that of the checkpoint before it.
const survivorFlag = 1 << 63

// checkUnindexedSurvivors fails if the replay has ended before a checkpoint that preceded a rewrite.
// The victims held the missing transactions, so the survivors must stay for a recovery (I13).
func (l *Log) checkUnindexedSurvivors() error {
	for _, s := range l.segments {
		if !s.hasSurvivors || s.liveBytes > 0 || s.hasDamage.Load() { // A missing segment has no file.
			continue
		}
		sequence, err := l.readCheckpointSequence(s)
		if err != nil {
			return err
		} else if sequence > l.tail.sequence {
			return fmt.Errorf("%w: the segments end at transaction %d, and %s was written after transaction %d", ErrDamaged, l.tail.sequence, s.path, sequence)
		}
	}
	return nil
}

// readCheckpointSequence returns the highest sequence in the intact headers of a segment of survivors.
func (l *Log) readCheckpointSequence(s *segment) (sequence uint64, err error) {
	opened, err := openSegment(l.config.FS, s)
	if err != nil {
		return 0, err
	}
	defer opened.Close()
	file := &disk.ScannedFile{File: opened}
	seed := computeSeed(l.salt, s.number)
	for offset := int64(0); offset < s.sizeBytes; {
		if header, isValid := decodeHeader(readIntactPages(file, nil, offset, headerBytes), seed, offset); isValid {
			sequence, offset = max(sequence, header.sequence&^survivorFlag), offset+header.transactionBytes
		} else {
			offset = findNextHeader(file, seed, offset, s.sizeBytes)
		}
	}
	return sequence, file.ResourceErr
}

// keepUnindexedSurvivors keeps each segment of survivors that no row locates while a
// missing segment has live bytes, because it may hold their only intact copies (I13).
func (l *Log) keepUnindexedSurvivors(missing []*segment) {
	for _, s := range l.segments {
		if s.hasSurvivors && s.liveBytes == 0 {
			s.possibleVictims = missing
		}
	}
}

func (s *segment) mayHoldLiveEntries() bool {
	return s.liveBytes > 0 || slices.ContainsFunc(s.possibleVictims, (*segment).mayHoldLiveEntries)
}
