package store

import (
	"errors"
	"sync/atomic"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// revisionTracker keeps the highest catalog revision in the index's header.
type revisionTracker struct {
	tables *tables
	// durableEra is the era of the highest revision that is known to be durable.
	durableEra atomic.Uint64
}

// GetRevision returns the highest catalog revision that was recorded.
func (v *revisionTracker) GetRevision() uint64 {
	v.tables.mutex.Lock()
	defer v.tables.mutex.Unlock()
	return v.tables.header.Revision
}

// RecordRevision raises the highest catalog revision seen. It becomes durable with the next sweep or drop.
func (v *revisionTracker) RecordRevision(revision uint64) {
	v.tables.mutex.Lock()
	defer v.tables.mutex.Unlock()
	v.tables.header.Revision = max(v.tables.header.Revision, revision)
}

func (v *revisionTracker) storeRevision() error {
	era := block.GetEra(v.GetRevision())
	// Every edit, also an empty one, stores the newest revision.
	err := errors.Join(v.tables.applyEdit(func(*edit) {}), v.tables.flushIndex())
	if err == nil {
		v.durableEra.Store(era)
	}
	return err
}

// HasNewEra reports whether the recorded revision follows a restore of the catalog and is not yet durable.
func (v *revisionTracker) HasNewEra() bool {
	return block.GetEra(v.GetRevision()) > v.durableEra.Load()
}

// syncNewEra precedes each write. The next restore must learn of this era even after a power loss, or it would issue
// the same block IDs again.
func (v *revisionTracker) syncNewEra() error {
	if !v.HasNewEra() {
		return nil
	}
	return v.storeRevision()
}
