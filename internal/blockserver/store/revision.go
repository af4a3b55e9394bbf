package store

import (
	"errors"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// GetRevision returns the highest catalog revision that was recorded.
func (s *Store) GetRevision() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.header.Revision
}

// RecordRevision raises the highest catalog revision seen. It becomes durable with the next sweep or drop.
func (s *Store) RecordRevision(revision uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.header.Revision = max(s.header.Revision, revision)
}

// SyncRevision makes the recorded revision durable.
func (s *Store) SyncRevision() error { return s.runMaintenance(s.storeRevision) }

func (s *Store) storeRevision() error {
	era := block.GetEra(s.GetRevision())
	// Every edit, also an empty one, stores the newest revision.
	err := errors.Join(s.applyEdit(func(*edit) {}), s.flushIndex())
	if err == nil {
		s.durableEra.Store(era)
	}
	return err
}

// HasNewEra reports whether the recorded revision follows a restore of the catalog and is not yet durable.
func (s *Store) HasNewEra() bool { return block.GetEra(s.GetRevision()) > s.durableEra.Load() }

// syncNewEra precedes each write. The next restore must learn of this era even after a power loss, or it would issue
// the same block IDs again.
func (s *Store) syncNewEra() error {
	if !s.HasNewEra() {
		return nil
	}
	return s.storeRevision()
}
