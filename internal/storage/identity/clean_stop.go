package identity

// A clean stop leaves a record that lets the next start prove, after a reboot, that its disk is no old image
// (I7, journal/design/clean-stop.md). The record lists witnesses: the store's peers outside its zone, each with its boot ID.
//
// A peer that has completed a handshake with a later start of the store refuses every disk that lacks that start. So a witness
// that accepts a handshake in the recorded boot has seen no start since the stop, and none accepts the same image again.
//
//   - The disk's next start is proved once all witnesses but one have accepted it in their recorded boots.
//   - A start on the same mount needs no proof, but could be undone by an image of the stop. It therefore sends
//     no Raft message until it has revoked the record: until revocationCount witnesses can no longer confirm it.

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/milvale/sidelog/internal/storage/logstore"
)

const (
	// cleanStopValueName holds a cleanStopHeader, and then each Witness. It requires cluster version 5.
	cleanStopValueName = "clean_stop"
	// revocationCount is one more than the number of witnesses that a proof may lack.
	revocationCount = 2
)

// cleanStopHeader names the start that has stopped, and has its Record.UnprovenStartID.
type cleanStopHeader struct{ BootID, UnprovenStartID uint64 }

// Witness is a peer at the time of a clean stop. BootID is its last one that the store has seen, or 0.
type Witness struct{ StoreID, BootID uint64 }

// ChooseWitnesses takes the peers outside the store's zone, by zone, in which "" stands for any. It returns nil if too many are unreachable to prove a
// start, or if a restart could not revoke their record after the loss of one zone or of two nodes, which the cluster otherwise survives.
func ChooseWitnesses(peersByZone map[string][]Witness, unreachableCount int) (witnesses []Witness) {
	lossCount := 2
	for zone, peers := range peersByZone {
		if witnesses = append(witnesses, peers...); zone != "" {
			lossCount = max(lossCount, len(peers))
		}
	}
	if unreachableCount >= revocationCount || len(witnesses)-lossCount < revocationCount {
		return nil
	}
	return witnesses
}

// NeedsCleanStop is false if the next start is proved by other means.
func (d *Directory) NeedsCleanStop() bool {
	return d.GetRecord().MountID != TrustedMountID && (d.external.directory == "" || d.external.sharedDeviceErr != nil)
}

// SaveCleanStop must follow the store's last message to a peer, and must not replace a record that is still to be revoked.
func (d *Directory) SaveCleanStop(store *logstore.Store, witnesses []Witness) error {
	// Numbers cannot fail.
	data, _ := binary.Append(nil, binary.BigEndian, cleanStopHeader{store.GetSyncPosition().BootID, d.GetRecord().UnprovenStartID})
	data, _ = binary.Append(data, binary.BigEndian, witnesses)
	write := &logstore.Write{}
	write.SetValue(cleanStopValueName, data)
	return store.Commit(write)
}

// NewCleanStopRemoval returns the write that spares later starts a revocation which has succeeded.
func NewCleanStopRemoval() *logstore.Write {
	write := &logstore.Write{}
	write.DeleteValue(cleanStopValueName)
	return write
}

// CleanStop follows the answers of the witnesses of an earlier stop. It implements replica.StopProof. Its methods do not block.
type CleanStop struct {
	// isRemounted means that this start needs the proof. Otherwise it must revoke the record.
	isRemounted     bool
	unprovenStartID uint64
	// bootIDs is keyed by store ID, and never modified.
	bootIDs map[uint64]uint64
	// isDecided is set once the start is proved, or the record revoked.
	isDecided atomic.Bool

	mutex sync.Mutex
	// confirmedIDs holds the witnesses that have accepted this start in their recorded boot. voidIDs holds those that can confirm no later start.
	confirmedIDs, voidIDs map[uint64]bool
}

// LoadCleanStop takes the result of BindMainStore. It returns nil unless this start can use a record or must revoke one.
// A remounted start that cannot use the record ignores it, because each of its replicas meets the witnesses among its voters.
func (d *Directory) LoadCleanStop(store *logstore.Store, outdatedCause string) (*CleanStop, error) {
	data, err := store.GetValue(cleanStopValueName)
	if data == nil || err != nil {
		return nil, err
	}
	var header cleanStopHeader
	headerBytes, err := binary.Decode(data, binary.BigEndian, &header)
	witnesses := make([]Witness, (len(data)-headerBytes)/binary.Size(Witness{}))
	if err == nil {
		_, err = binary.Decode(data[headerBytes:], binary.BigEndian, witnesses)
	}
	if err != nil {
		return nil, fmt.Errorf("decode the value %s: %w", cleanStopValueName, err)
	}
	record := d.GetRecord()
	canProve := outdatedCause == remountCause && header.BootID == store.GetPreviousBootID()
	mustRevoke := header.UnprovenStartID == record.UnprovenStartID && record.MountID != TrustedMountID
	if !canProve && !mustRevoke {
		return nil, nil
	}
	c := &CleanStop{isRemounted: canProve, unprovenStartID: header.UnprovenStartID, bootIDs: map[uint64]uint64{}, confirmedIDs: map[uint64]bool{}, voidIDs: map[uint64]bool{}}
	for _, witness := range witnesses {
		if c.bootIDs[witness.StoreID] = witness.BootID; witness.BootID == 0 {
			c.voidIDs[witness.StoreID] = true
		}
	}
	return c, nil
}

// RecordAnswer takes the boot ID in which a store has accepted this start's handshake, or 0 if it is
// declared lost or replaced. It reports whether that has decided the proof or the revocation. c may be nil.
func (c *CleanStop) RecordAnswer(storeID, bootID uint64) (hasDecided bool) {
	if c == nil || c.bootIDs[storeID] == 0 {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.voidIDs[storeID] = true; bootID == c.bootIDs[storeID] {
		c.confirmedIDs[storeID] = true
	}
	if c.isRemounted {
		return len(c.bootIDs)-len(c.confirmedIDs) < revocationCount && !c.isDecided.Swap(true)
	}
	return len(c.voidIDs) >= revocationCount && !c.isDecided.Swap(true)
}

// AwaitsRevocation reports whether the store must send no Raft message yet. c may be nil.
func (c *CleanStop) AwaitsRevocation() bool { return c != nil && !c.isRemounted && !c.isDecided.Load() }

// ListAwaitedStores returns the witnesses whose answer would advance a pending revocation. c may be nil.
func (c *CleanStop) ListAwaitedStores() []uint64 {
	if !c.AwaitsRevocation() {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.bootIDs)), func(storeID uint64) bool { return c.voidIDs[storeID] })
}

// IsProved reports whether the witnesses have proved a remounted start.
func (c *CleanStop) IsProved() bool { return c.isRemounted && c.isDecided.Load() }

// GetUnprovenStartID returns Record.UnprovenStartID at the time of the stop.
func (c *CleanStop) GetUnprovenStartID() uint64 { return c.unprovenStartID }

// DescribeWitness reports whether the record lists the store, and whether that has accepted this start in its recorded boot.
func (c *CleanStop) DescribeWitness(storeID uint64) (isWitness, hasConfirmed bool) {
	_, isWitness = c.bootIDs[storeID]
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return isWitness, c.confirmedIDs[storeID]
}
