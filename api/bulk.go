package api

const (
	minBulkBytes = 32 << 10
	// Up to maxSmallBatchBytes of records that average less than minBulkRecordBytes
	// are small writes that a busy client has combined.
	minBulkRecordBytes = 2 << 10
	maxSmallBatchBytes = 160 << 10
)

// IsBulk reports whether an append of sizeBytes in recordCount records is paced
// so that small writes go first. A bulk append can delay the later requests of
// its AppendStream, so a client should send bulk appends on a connection of their own.
func IsBulk(sizeBytes, recordCount int) bool {
	return sizeBytes >= minBulkBytes && (sizeBytes > maxSmallBatchBytes || sizeBytes >= recordCount*minBulkRecordBytes)
}
