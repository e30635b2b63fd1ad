// Package sidestore owns a node's payload files.
package sidestore

import (
	"context"
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/internal/pb"
)

var (
	ErrInProgress = errors.New("the upload is already being written")
	ErrNoSpace    = errors.New("not enough disk space")
	ErrDamaged    = errors.New("the side file is damaged")
	ErrMismatch   = errors.New("the payload differs from its manifest")
	ErrClosed     = errors.New("the side store is closed")
)

type Priority uint8

const (
	PriorityImport     Priority = iota // client imports and client reads; oldest first
	PriorityUrgent                     // a fetch that blocks a quorum; may use the catch-up space reserve
	PriorityBackground                 // catch-up, repair, scrub; may use the catch-up space reserve
)

type SpaceLevel uint8

const (
	SpaceOK SpaceLevel = iota
	SpaceImportsRefused
	SpaceWritesRefused
	SpaceExhausted
)

func (l SpaceLevel) String() string { return "ok" }

type Space struct {
	Level                     SpaceLevel
	UsedBytes, AvailableBytes int64
}

type Config struct {
	FS           vfs.FS
	Directory    string
	MaxDiskBytes int64
	Logger       *slog.Logger
	OnDamage     func(Reference)
	OnFatal      func(error)
}

type RecoveryReport struct {
	FileCount, OrphanCount, StagedCount, DamagedCount int
}

type Stats struct {
	FileCount, StagedCount, WriterCount, DamagedCount, PendingUnlinkCount int
	SyncedBytes, ReadBytes, InFlightLimitBytes                            int64
}

type Store struct{ config Config }

func Open(config Config) (*Store, error)                                { return &Store{config}, nil }
func (s *Store) Recover(references []Reference) (RecoveryReport, error) { return RecoveryReport{}, nil }

// RetainOrphans, called before Recover, keeps the unreferenced files of a former store on disk.
func (s *Store) RetainOrphans() {}

// DiscardOrphans removes the retained files of every group that is not in keepGroupIDs.
func (s *Store) DiscardOrphans(keepGroupIDs []uint64)                   {}
func (s *Store) Close() error                                           { return nil }
func (s *Store) MainStoreFS() vfs.FS                                    { return s.config.FS }
func (s *Store) SetMainStoreBytes(int64)                                {}
func (s *Store) GetSpace() Space                                        { return Space{} }
func (s *Store) GetSpaceLevel() SpaceLevel                              { return SpaceOK }
func (s *Store) GetStats() Stats                                        { return Stats{} }
func (s *Store) Acquire(groupID uint64, m *pb.Manifest) *Payload        { return nil }
func (s *Store) AcquireUpload(groupID uint64, uploadID []byte) *Payload { return nil }
func (s *Store) Link(links []Link) ([]DurableFile, error)               { return nil, ErrClosed }
func (s *Store) Release(names []FileName)                               {}
func (s *Store) ListDamaged() []Reference                               { return nil }
func (s *Store) FindOrphans() ([]string, error)                         { return nil, nil }

// Repair replaces the files of every damaged reference to payload's manifest with payload, a fresh copy. The caller keeps its pin.
func (s *Store) Repair(payload *Payload) error { return ErrClosed }

// Verify reads and checks the file of reference by its name; a missing, short or corrupt file is marked damaged (ErrDamaged).
func (s *Store) Verify(ctx context.Context, reference Reference) error { return ErrClosed }

// Stage reserves space and returns a Writer. It does no I/O and never waits.
func (s *Store) Stage(request StageRequest) (*Writer, error) { return nil, ErrClosed }

type StageRequest struct {
	GroupID   uint64
	UploadID  []byte
	SizeBytes int64 // -1: unknown
	Priority  Priority
	// IsCopy: the digest comes from another node's manifest; end with FinishCopy instead of Finish.
	IsCopy bool
}

type Writer struct{}

// WriteChunk queues the next sealed chunk and never waits. It takes its own reference to chunk. If it returns nil, onWritten
// (optional, must not block) is called exactly once, when the write has ended, successfully or not.
func (w *Writer) WriteChunk(chunk *Chunk, onWritten func()) error { return ErrClosed }

// Finish waits for the writes, syncs, and returns the pinned payload. On error the file is discarded.
func (w *Writer) Finish() (*Payload, error) { return nil, ErrClosed }

// FinishCopy is Finish for IsCopy: size and chunk checksums must equal manifest (ErrMismatch).
func (w *Writer) FinishCopy(manifest *pb.Manifest) (*Payload, error) { return nil, ErrClosed }

// SetPriority changes the priority of later I/O.
func (w *Writer) SetPriority(priority Priority) {}

// Abort never waits; it is idempotent, safe from any goroutine and a no-op after Finish. The upload ID is free at once.
func (w *Writer) Abort() {}

// Payload is one pin. Every Acquire returns a new handle; Unpin and Discard are idempotent.
type Payload struct{}

func (p *Payload) Manifest() *pb.Manifest { return nil }
func (p *Payload) Unpin()                 {}

// Pin returns a second, independent pin.
func (p *Payload) Pin() *Payload { return p }

// Discard unpins and skips the grace period.
func (p *Payload) Discard() {}

// ReadChunk returns sealed, checked chunk index from pool; the caller releases it. Safe for concurrent use.
func (p *Payload) ReadChunk(ctx context.Context, pool *ChunkPool, index int, priority Priority) (*Chunk, error) {
	return nil, ErrClosed
}

// ReadChunks reads chunks [firstIndex, endIndex) in order with read-ahead. chunk is valid during emit unless emit retains it.
func (p *Payload) ReadChunks(ctx context.Context, pool *ChunkPool, firstIndex, endIndex int, priority Priority, emit func(index int, chunk *Chunk) error) error {
	return ErrClosed
}

type Link struct {
	Payload *Payload
	Name    FileName
}

type DurableFile struct{ name FileName }

func (f DurableFile) Name() FileName { return f.name }
