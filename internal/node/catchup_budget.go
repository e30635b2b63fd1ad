package node

import (
	"slices"
	"sync"

	"github.com/milvale/sidelog/internal/replica"
)

const (
	// maxPieceBytes approximates a piece that ends in the largest inline entry.
	maxPieceBytes = 4 << 20
	// peerWindowDivisor makes a peer's window at most 4 MiB of the default budget: 400 MiB/s at 10 ms per acknowledgement.
	peerWindowDivisor = 16
	// minPieceDiskBytes is the block that the disk reads for the smallest piece.
	minPieceDiskBytes = 4 << 10
)

// pieceRead holds pieces of one peer and class that share one wait for the disk and one for the link.
type pieceRead struct {
	pieces []*replica.Piece
	// diskBytes estimates the cost of reading them, and is at most replica.PieceBytes.
	diskBytes int64
	// sizesBytes has the sizes of the first pieces, which were read. The others return to the queue.
	sizesBytes []int64
}

// pieceClass indexes what urgent and background pieces have apart, so that an urgent one never waits for the others.
type pieceClass int

const (
	pieceClassUrgent pieceClass = iota
	pieceClassBackground
	pieceClassCount
)

// catchUpBudget decides when the pieces of all workers are read. It bounds the pieces in this
// node's memory (I8), and the bytes that each peer has yet to acknowledge. Peers take turns, and
// so do the groups of a peer, because a follower asks for one piece at a time.
type catchUpBudget struct {
	// startRead must not block, and must lead to one call of finishRead.
	startRead    func(*pieceRead)
	shareBytes   int64
	maxReadCount int

	mutex       sync.Mutex
	windowBytes int64
	readCounts  [pieceClassCount]int
	// peers holds the stores that have pieces. The one whose read started last is at the end.
	peers []*catchUpPeer
}

type catchUpPeer struct {
	storeID uint64
	classes [pieceClassCount]catchUpWindow
}

type catchUpWindow struct {
	// queue may hold released pieces.
	queue []*replica.Piece
	// charges holds the pieces that are not released: 0 until their read has finished, then their size.
	charges map[*replica.Piece]int64
	// usedBytes is the sum of charges, plus replica.PieceBytes for each running read.
	usedBytes int64
	readCount int
}

func newCatchUpBudget(shareBytes int64, startRead func(*pieceRead)) *catchUpBudget {
	return &catchUpBudget{
		startRead: startRead, shareBytes: shareBytes,
		maxReadCount: int(shareBytes / maxPieceBytes / int64(pieceClassCount)),
	}
}

func getPieceClass(piece *replica.Piece) pieceClass {
	if piece.IsUrgent {
		return pieceClassUrgent
	}
	return pieceClassBackground
}

// update changes the piece's window, then starts the reads that have become possible.
func (b *catchUpBudget) update(piece *replica.Piece, change func(*catchUpWindow)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	position := slices.IndexFunc(b.peers, func(peer *catchUpPeer) bool { return peer.storeID == piece.StoreID })
	if position < 0 {
		position, b.peers = 0, slices.Insert(b.peers, 0, &catchUpPeer{storeID: piece.StoreID})
	}
	peer, class := b.peers[position], getPieceClass(piece)
	change(&peer.classes[class])
	if !slices.ContainsFunc(peer.classes[:], func(w catchUpWindow) bool { return len(w.charges)+w.readCount > 0 }) {
		b.peers = slices.Delete(b.peers, position, position+1)
	}
	for b.readCounts[class] < b.maxReadCount && b.startNextRead(class) {
	}
}

// addPiece queues a piece. storeCount stores share groups with this one, and about as many with the follower's.
// Their windows together fill about a third of its backlog, so it keeps taking the entries of other groups.
func (b *catchUpBudget) addPiece(piece *replica.Piece, storeCount int) {
	b.update(piece, func(w *catchUpWindow) {
		b.windowBytes = b.shareBytes / int64(max(peerWindowDivisor, 2*storeCount))
		if w.charges == nil {
			w.charges = map[*replica.Piece]int64{}
		}
		w.queue, w.charges[piece] = append(w.queue, piece), 0
	})
}

// finishRead reports that the pieces have left this budget's memory.
func (b *catchUpBudget) finishRead(read *pieceRead) {
	b.update(read.pieces[0], func(w *catchUpWindow) {
		b.readCounts[getPieceClass(read.pieces[0])]--
		w.readCount--
		w.usedBytes -= replica.PieceBytes
		for index, sizeBytes := range read.sizesBytes {
			w.setCharge(read.pieces[index], sizeBytes)
		}
		w.queue = append(w.queue, read.pieces[len(read.sizesBytes):]...)
	})
}

func (b *catchUpBudget) releasePiece(piece *replica.Piece) {
	b.update(piece, func(w *catchUpWindow) {
		w.setCharge(piece, 0)
		delete(w.charges, piece)
	})
}

// startNextRead leaves half of the reads to the other peers, since a read includes the wait for its peer's link.
func (b *catchUpBudget) startNextRead(class pieceClass) bool {
	for position, peer := range b.peers {
		w := &peer.classes[class]
		if w.usedBytes >= b.windowBytes || 2*w.readCount >= b.maxReadCount {
			continue
		}
		if read := w.takeRead(); read != nil {
			b.readCounts[class]++
			w.readCount++
			w.usedBytes += replica.PieceBytes
			b.peers = append(slices.Delete(b.peers, position, position+1), peer)
			b.startRead(read)
			return true
		}
	}
	return false
}

// takeRead removes the oldest queued pieces that are not released. It returns nil if there are none.
func (w *catchUpWindow) takeRead() *pieceRead {
	var pieces []*replica.Piece
	var diskBytes int64
	for ; len(w.queue) > 0; w.queue[0], w.queue = nil, w.queue[1:] {
		piece := w.queue[0]
		if _, isHeld := w.charges[piece]; !isHeld {
			continue
		}
		costBytes := max(piece.EstimatedBytes, minPieceDiskBytes)
		if len(pieces) > 0 && diskBytes+costBytes > replica.PieceBytes {
			break
		}
		pieces, diskBytes = append(pieces, piece), diskBytes+costBytes
	}
	if len(pieces) == 0 {
		return nil
	}
	return &pieceRead{pieces: pieces, diskBytes: diskBytes}
}

// setCharge ignores a released piece.
func (w *catchUpWindow) setCharge(piece *replica.Piece, sizeBytes int64) {
	if previousBytes, isHeld := w.charges[piece]; isHeld {
		w.usedBytes += sizeBytes - previousBytes
		w.charges[piece] = sizeBytes
	}
}
