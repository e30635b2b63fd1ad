package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/backup/backuppb"
)

// Verify checks the digest of every file of a generation, or of all
// generations if requested is nil. It returns the numbers of the intact ones.
func (d *Directory) Verify(ctx context.Context, requested *uint64) (intact []uint64, _ error) {
	lock, err := d.lockForReading()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	numbers, err := d.requireGenerationNumbers()
	if err == nil && requested != nil {
		numbers, err = []uint64{*requested}, d.checkGenerationExists(numbers, *requested)
	}
	if err != nil {
		return nil, err
	}
	v := &verifier{Directory: d}
	var failures []error
	for _, number := range numbers {
		_, reducedError := d.readReducedFile(number)
		if err := errors.Join(v.verifyGeneration(ctx, number), reducedError); ctx.Err() != nil {
			return intact, context.Cause(ctx)
		} else if err != nil {
			failures = append(failures, fmt.Errorf("generation %d: %w", number, err))
		} else {
			intact = append(intact, number)
		}
	}
	return intact, errors.Join(failures...)
}

// verifier reads a payload or a whole copy once, however many generations share it.
type verifier struct {
	*Directory
	intactPayloads, intactCopies sync.Map
}

func (v *verifier) verifyGeneration(ctx context.Context, number uint64) error {
	generation, err := v.readGeneration(number)
	if err != nil {
		return err
	}
	failures := runTasks(ctx, listCopyNames(generation), largeGroupSlots, math.MaxInt64, func(ctx context.Context, _ *task, name string) error {
		return v.verifyCopy(ctx, findCopy(generation, name))
	})
	if number == format1Generation { // Its failures are files that cannot be read.
		for _, failure := range generation.Failures {
			failures[failure.Group] = errors.New(failure.Cause)
		}
	}
	return failures.asError()
}

func (v *verifier) verifyCopy(ctx context.Context, saved *backuppb.GroupCopy) error {
	reader, err := v.openCopy(saved, func() {})
	if err != nil {
		return err
	}
	defer reader.close()
	locations, _ := (&backuppb.GroupCopy{PackedFiles: saved.PackedFiles}).MarshalVT() // It has no field that can fail.
	return checkOnce(&v.intactCopies, string(api.ComputeDigest(slices.Concat([]byte(reader.dataPath), reader.computeRestoreID(), locations))), func() error {
		return reader.checkFiles(ctx, func(path string, digest []byte, reportProgress func()) error {
			return checkOnce(&v.intactPayloads, path, func() error { return v.checkPayload(path, digest, reportProgress) })
		})
	})
}

func checkOnce(passed *sync.Map, key string, check func() error) error {
	if _, hasPassed := passed.Load(key); hasPassed {
		return nil
	}
	err := check()
	if err == nil {
		passed.Store(key, true)
	}
	return err
}

func listCopyNames(generation *backuppb.Generation) (names []string) {
	for _, saved := range generation.Groups {
		names = append(names, saved.Status.GetGroup())
	}
	return names
}
