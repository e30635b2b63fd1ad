package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/backup/backuppb"
)

// A copy is unconfirmed if the cluster lacks its records, and proves neither their loss nor their truncation or deletion.
// A refusal would stop the backups of an ordinary cluster. The run therefore continues, and writes a reduced generation file of
// the previous generation, with only those copies. Prune replaces that generation with it instead of removing it (I13).
const (
	reducedFileSuffix = ".unconfirmed"
	// reducedCause is the only failure of a reduced generation file, and identifies it. It is stored, so it must not change.
	reducedCause = "prune has kept only the copies whose truncation or deletion is unconfirmed"
)

func (d *Directory) getReducedFilePath(number uint64) string {
	return d.getGenerationFilePath(number) + reducedFileSuffix
}

func isReduced(generation *backuppb.Generation) bool {
	return len(generation.GetFailures()) == 1 && generation.Failures[0].Cause == reducedCause
}

// readReducedFile returns nil if the generation has none.
func (d *Directory) readReducedFile(number uint64) (*backuppb.Generation, error) {
	generation, err := d.readGenerationFile(d.getReducedFilePath(number), number)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return generation, err
}

// findUnconfirmedCopies returns the reduced generation file of generation number, or nil. generation is nil if its file cannot be read.
func (d *Directory) findUnconfirmedCopies(number uint64, generation *backuppb.Generation) (*backuppb.Generation, error) {
	reduced, err := d.readReducedFile(number)
	switch {
	case err == nil && isReduced(generation):
		return generation, nil
	case reduced != nil && generation != nil && reduced.TimeUnixMs != generation.TimeUnixMs:
		return nil, nil // The file has outlived its generation, as in a prune of release 9e0eb49, and a later run has reused number.
	}
	return reduced, err
}

// isEmptyCopy reports whether saved has no record, key, cursor, epoch or seal.
func isEmptyCopy(saved *backuppb.GroupCopy) bool {
	return saved.Status.FirstOffset == saved.Status.NextOffset && len(saved.KeyFiles) == 0 && compareProgress(&api.GroupStatus{}, saved.Status) == nil
}

// keepUnconfirmedCopies must precede the commit of the new generation, which lacks their records.
func (r *saveRun) keepUnconfirmedCopies() error {
	copies := slices.DeleteFunc(slices.Clone(r.previous.GetGroups()), func(saved *backuppb.GroupCopy) bool {
		return !r.unconfirmedNames[saved.Status.GetGroup()] || isEmptyCopy(saved) || saved.Generation == format1Generation
	})
	if len(copies) == 0 || r.options.AcceptReplaced {
		return nil
	}
	previous := r.previous
	err := r.directory.writeGenerationFile(r.directory.getReducedFilePath(previous.Number), &backuppb.Generation{
		Number: previous.Number, ClusterId: previous.ClusterId, TimeUnixMs: previous.TimeUnixMs, Settings: previous.Settings,
		Groups: copies, Failures: []*backuppb.Failure{{Cause: reducedCause}},
	})
	if err == nil {
		r.result.Warnings = append(r.result.Warnings, fmt.Sprintf("the cluster cannot confirm that it truncated or deleted the saved records of %d groups, such as %s; "+
			"their copies stay in generation %d until 'sidelog generation prune --accept-replaced'", len(copies), copies[0].Status.Group, previous.Number))
	}
	return err
}
