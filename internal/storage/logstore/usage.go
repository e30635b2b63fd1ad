package logstore

import "sort"

// EstimateBytesAfter returns the size of the stored entries above index, from the mean sizes of an entry and of a side file.
func (l *Log) EstimateBytesAfter(index uint64) (sizeBytes uint64) {
	index = max(index, l.base.Index)
	if index >= l.last.Index {
		return 0
	}
	size := l.GetSize()
	if fileCount := len(l.files) - sort.Search(len(l.files), func(i int) bool { return l.files[i].Index > index }); fileCount > 0 {
		sizeBytes = size.SideBytes / uint64(len(l.files)) * uint64(fileCount)
	}
	return sizeBytes + size.InlineBytes/(l.last.Index-l.base.Index)*(l.last.Index-index)
}

// EstimateKeyBytes returns the space of the key records in the database's tables. It may read their index blocks.
func (s *Store) EstimateKeyBytes() (totalBytes uint64, err error) {
	for _, prefix := range []byte{prefixKey, prefixKeyIndex, prefixImportIndex} {
		sizeBytes, err := s.db.EstimateDiskUsage([]byte{prefix}, []byte{prefix + 1})
		if err != nil {
			return 0, err
		}
		totalBytes += sizeBytes
	}
	return totalBytes, nil
}

// LocateRecord returns the log's total bytes before the record at offset, and that
// record's time. offset must be at least base.NextOffset, and below applied.NextOffset.
func (s *Store) LocateRecord(groupID uint64, base, applied Position, offset uint64) (precedingBytes uint64, timeUnixMs int64, err error) {
	previous, err := s.FindOffset(groupID, base, applied, offset)
	if err != nil {
		return 0, 0, err
	}
	entry, err := s.readEntry(groupID, previous.Index+1)
	if err != nil {
		return 0, 0, err
	}
	precedingBytes, err = entry.sumBytesBefore(offset)
	return previous.InlineBytes + previous.SideBytes + precedingBytes, entry.Body.GetRecordTime(), err
}
