package pb

import (
	"cmp"
	"errors"
	"fmt"
)

// keyHashBytes is the size of Batch.key_hash and KeyRecord.key_hash.
const keyHashBytes = 16

// CheckApplicable holds every check that applying an entry makes. A leader runs it on each part
// of an entry before the proposal, and every replica on the whole before it changes any state (I14).
// It must accept whatever an earlier release has committed.
func (e *Entry) CheckApplicable() (err error) {
	switch {
	case len(e.unknownFields) > 0:
		return newUnknownFieldError("Entry")
	case e.TimeUncertaintyMs < 0:
		return fmt.Errorf("time_uncertainty_ms is %d, expected at least 0", e.TimeUncertaintyMs)
	case e.Payload != nil:
		err = CheckKnownFields(e.Payload)
	}
	for _, batch := range e.Batches {
		err = cmp.Or(err, batch.checkApplicable())
	}
	if e.Command != nil {
		err = cmp.Or(err, CheckKnownFields(e.Command), e.Command.checkApplicable())
	}
	return err
}

// checkApplicable uses no reflection for a plain append.
func (b *Batch) checkApplicable() (err error) {
	switch {
	case len(b.unknownFields) > 0:
		return newUnknownFieldError("Batch")
	case len(b.KeyHash) != 0 && len(b.KeyHash) != keyHashBytes:
		return fmt.Errorf("key_hash has %d bytes, expected %d", len(b.KeyHash), keyHashBytes)
	case b.ImportFile != nil:
		err = CheckKnownFields(b.ImportFile)
	}
	if b.StreamRun != nil {
		err = cmp.Or(err, CheckKnownFields(b.StreamRun))
	}
	return err
}

func (c *Command) checkApplicable() error {
	if c.Kind == nil {
		return errors.New("the command has no kind")
	}
	if truncation := c.GetTruncate(); truncation.GetThrough() != nil && truncation.Through.Index != truncation.ThroughIndex {
		return fmt.Errorf("the truncation through index %d has the totals of index %d", truncation.ThroughIndex, truncation.Through.Index)
	}
	for index, key := range c.GetRestore().GetKeys() {
		if !key.IsWellFormed() {
			return fmt.Errorf("key %d of the restore step needs a result and a key_hash of %d bytes", index, keyHashBytes)
		}
	}
	for index, key := range c.GetAddImportId().GetKeys() {
		if !key.IsWellFormed() {
			return fmt.Errorf("key %d of add_import_id needs a result and a key_hash of %d bytes", index, keyHashBytes)
		}
	}
	return nil
}

// IsWellFormed reports whether the record can be stored.
func (r *KeyRecord) IsWellFormed() bool { return len(r.KeyHash) == keyHashBytes && r.Result != nil }

// GetRecordTime returns the Record.time_unix_ms of the entry's records.
func (e *Entry) GetRecordTime() int64 {
	if restored := e.RestoredTimeUnixMs; restored != nil {
		return *restored
	}
	return e.TimeUnixMs
}
