package segmentlog

import "slices"

// Pebble takes most altered records of its WAL for a torn end, and then opens with earlier rows.
// The replay restores the commits, but not the rewrites: the rows locate entries in victims that are gone.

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
