package sidestore

import (
	"fmt"
	"slices"
	"time"
)

// Link asks for one reference to Payload under Name.
type Link struct {
	Payload *Payload
	Name    FileName
}

// DurableFile is a side file whose bytes and directory entry are synced, unless Store.IsMissing
// reports it. Only Store.Link returns one, and a batch references nothing else (I1).
type DurableFile struct {
	name FileName
	// missingPayload is nil unless Link found a file of the payload missing.
	missingPayload *payloadState
}

// Name returns the file's name.
func (f DurableFile) Name() FileName { return f.name }

// Link gives each payload its name, syncs the directory once and adds one
// reference per element (I1). The callers keep their pins. It waits for space, as the commit would. On an error it adds
// no reference.
//
// A missing file counts as damage, not as an error. It gets its reference, and the caller must check IsMissing.
//
// A name may already be referenced with the same payload, or be unreferenced
// with any content. The directory is synced even then, because an earlier call
// may have created the name without having synced it yet.
func (s *Store) Link(links []Link) ([]DurableFile, error) {
	if len(links) == 0 {
		return nil, nil
	}
	files, damaged, err := s.linkAndSync(links)
	s.reportDamage(damaged)
	return files, err
}

// IsMissing reports whether Link found file missing, and no repair has made its name durable since.
func (s *Store) IsMissing(file DurableFile) bool {
	if file.missingPayload == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return file.missingPayload.hasMissingName
}

func (s *Store) linkAndSync(links []Link) (files []DurableFile, damaged []Reference, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	files = make([]DurableFile, 0, len(links))
	for _, link := range links {
		link.Payload.assertPinnedLocked()
		if err = s.addReferenceLocked(link.Payload.state, link.Name); err != nil {
			err = fmt.Errorf("link %s: %w", link.Name, err)
			break
		}
		link.Payload.state.releaseTime = time.Time{}
		file := DurableFile{name: link.Name}
		if link.Payload.state.hasMissingName {
			file.missingPayload = link.Payload.state
		}
		files = append(files, file)
	}
	if err == nil {
		err = s.syncDirectoryLocked()
	}
	if err != nil {
		for _, file := range files {
			s.releaseLocked(file.name)
		}
		return nil, nil, err
	}
	for _, link := range links {
		// The damage was found after Acquire, when this reference did not exist.
		if s.isDamagedLocked(link.Payload.state) {
			damaged = append(damaged, Reference{link.Name, link.Payload.PayloadInfo()})
		}
	}
	return files, damaged, nil
}

// addReferenceLocked frees name from any other owner, then references it. Each
// step may release s.mu, so the owner is looked up again after it.
func (s *Store) addReferenceLocked(state *payloadState, name FileName) error {
	if name.GroupID != state.key.groupID {
		return fmt.Errorf("the payload belongs to group %d", state.key.groupID)
	}
	for s.ctx.Err() == nil {
		existing, stale := s.links[name], s.orphans[name.String()]
		var err error
		switch {
		case state.busy, existing != nil && existing.state.busy, stale != nil && stale.busy:
			s.ioDone.Wait()
		case stale != nil && stale == state.retainedSource && stale.queueTime.IsZero() && state.generation == 0:
			s.adoptRetainedNameLocked(state, name)
			return nil
		case stale != nil:
			err = s.unlinkLocked(stale)
		case existing == nil:
			return s.createLinkLocked(state, name)
		case existing.state == state:
			existing.referenceCount++
			return nil
		case existing.referenceCount > 0:
			return fmt.Errorf("the name is still referenced with another payload (upload ID %x)", existing.state.payloadInfo.UploadId)
		default:
			err = s.evictLinkLocked(existing)
		}
		if err != nil {
			return err
		}
	}
	return s.getFailure()
}

// adoptRetainedNameLocked references the name of state.retainedSource, which already has the payload's bytes.
func (s *Store) adoptRetainedNameLocked(state *payloadState, name FileName) {
	delete(s.orphans, name.String())
	s.space.AddSideBytes(-state.retainedSource.chargedBytes)
	if state.stagedName != "" {
		s.dropStagedNameLocked(state.stagedName, 0)
	}
	s.links[name] = &link{name: name, state: state, referenceCount: 1}
	state.stagedName, state.links = "", append(state.links, s.links[name])
}

// createLinkLocked renames a staged file, but hard-links a file that has a
// name: the old name may be referenced and must survive a crash.
func (s *Store) createLinkLocked(state *payloadState, name FileName) error {
	source, operation := state.listNames()[0], s.fs.Link
	if state.stagedName != "" {
		operation = s.fs.Rename
	}
	created := &link{name: name, state: state, referenceCount: 1}
	s.links[name] = created
	err := s.runIOLocked(&state.busy, func() error {
		return s.side.RetryWhileFull(func() error { return operation(s.getPath(source), s.getPath(name.String())) })
	})
	if isMissing(err) {
		// Only a referenced name is repaired, so the link stays.
		s.logger.Error("side file is damaged", "group", state.key.groupID, "error", err)
		s.damaged[state], state.hasMissingName = struct{}{}, true
	} else if err != nil {
		// After an I/O error the name may or may not exist.
		delete(s.links, name)
		s.queueUnlinkLocked(&orphan{name: name.String()})
		return err
	}
	delete(s.stagedNames, state.stagedName)
	state.stagedName = ""
	state.links = append(state.links, created)
	return nil
}

// evictLinkLocked takes an unreferenced name from a payload that is still
// pinned. If it is the only name, the payload becomes a staged file again.
func (s *Store) evictLinkLocked(evicted *link) error {
	state := evicted.state
	if len(state.links) > 1 {
		s.dropLinkLocked(evicted)
		return nil
	}
	// The last pin may be dropped during the rename.
	defer s.collectLocked(state)
	stagedName := s.addStagedNameLocked(state.key.groupID)
	err := s.runIOLocked(&state.busy, func() error {
		return s.side.RetryWhileFull(func() error { return s.fs.Rename(s.getPath(evicted.name.String()), s.getPath(stagedName)) })
	})
	if err != nil && !isMissing(err) {
		s.dropStagedNameLocked(stagedName, 0)
		return err
	}
	s.detachLinkLocked(evicted)
	state.stagedName, state.skipsGrace = stagedName, true
	if err != nil {
		s.damaged[state] = struct{}{}
	}
	return nil
}

// Release drops one reference per name. The batch that dropped them must be
// durable (I2). It does no I/O: a file is unlinked in the background once it
// has neither a reference nor a pin, and reads keep their pins only for readGracePeriod.
func (s *Store) Release(names []FileName) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range names {
		s.releaseLocked(name)
	}
}

func (s *Store) releaseLocked(name FileName) {
	released := s.links[name]
	if released == nil || released.referenceCount == 0 {
		panic(fmt.Sprintf("sidestore: release of %s, which has no reference (I2)", name))
	}
	released.referenceCount--
	state := released.state
	if !slices.ContainsFunc(state.links, func(other *link) bool { return other.referenceCount > 0 }) {
		state.releaseTime = time.Now()
		s.scheduleRevocationLocked(state)
	}
	s.collectLocked(state)
}
