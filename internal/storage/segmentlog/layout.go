package segmentlog

import "github.com/zeebo/xxh3"

// TransactionLayout locates the parts of a transaction in its segment, for fault injection.
type TransactionLayout struct {
	// Sequence is 0 in a segment that is never replayed.
	Sequence uint64
	// The header, operations, batch and padding each end where the next part starts.
	Offset, OperationsOffset, BatchOffset, PaddingOffset, End int64
	HasIntactBody                                             bool
	Operations                                                []OperationLayout
}

// OperationLayout locates the entry at FirstIndex or, if End is 0, describes a drop.
type OperationLayout struct {
	GroupID, FirstIndex, LastIndex uint64
	Offset, ValueOffset, End       int64
}

// ListTransactions returns the consecutive transactions at the start of a segment's content. It
// lacks the salt, so it accepts a damaged or stale header that is well-formed.
func ListTransactions(content []byte) (transactions []TransactionLayout) {
	for offset := int64(0); offset < int64(len(content)); offset = transactions[len(transactions)-1].End {
		stored := storedTransaction{data: content[offset:]}
		stored.transactionHeader, _ = decodeHeader(stored.data, 0, offset)
		if stored.sequence&survivorFlag != 0 {
			stored.sequence = 0
		}
		usedBytes := headerBytes + stored.operationBytes + stored.metadataBytes
		isConsecutive := len(transactions) == 0 || transactions[0].Sequence == 0 || stored.sequence == transactions[len(transactions)-1].Sequence+1
		if !isConsecutive || usedBytes == headerBytes || usedBytes > stored.transactionBytes {
			break
		}
		if end := int64(len(content)); offset+usedBytes > end {
			// The file ends within a torn transaction, whose bytes are not unused.
			return append(transactions, TransactionLayout{Sequence: stored.sequence, Offset: offset, OperationsOffset: end, BatchOffset: end, PaddingOffset: end, End: end})
		}
		transaction := TransactionLayout{
			Sequence: stored.sequence, Offset: offset, OperationsOffset: offset + headerBytes, BatchOffset: offset + headerBytes + stored.operationBytes,
			PaddingOffset: offset + usedBytes, End: offset + min(stored.transactionBytes, int64(len(stored.data))),
			HasIntactBody: xxh3.Hash(stored.data[headerBytes:usedBytes]) == stored.bodyChecksum,
		}
		_ = stored.decodeOperations() // A torn transaction keeps the operations before the malformed one.
		for _, op := range stored.operations {
			layout := OperationLayout{GroupID: op.groupID, FirstIndex: op.first, LastIndex: op.last}
			if _, _, value, _, isEntry := consumeEntry(stored.data[op.offset:][:op.sizeBytes]); isEntry {
				layout.Offset, layout.End = offset+int64(op.offset), offset+int64(op.offset+op.sizeBytes)
				layout.ValueOffset = layout.End - int64(len(value))
			}
			transaction.Operations = append(transaction.Operations, layout)
		}
		transactions = append(transactions, transaction)
	}
	return transactions
}
