// Package storeset lists the stores of a block server, which may join and leave while it runs.
package storeset

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// Entry is the state of one store directory.
type Entry struct {
	Directory string
	ID        block.StoreID
	BootID    uint64
	// BootHistory is protocol.StoreUsage.BootHistory.
	BootHistory []uint64
	// StartTime is the scheduler time at which store.Open began. Store and Err are its results, once it has returned.
	StartTime time.Duration
	Store     *store.Store
	Err       error
}

// NewEntry describes an open store.
func NewEntry(opened *store.Store) Entry {
	_, directory := opened.GetDirectory()
	return Entry{Directory: directory, ID: opened.ID(), BootID: opened.BootID(), Store: opened}
}

// IsOpening reports whether the store is still recovering its index.
func (e Entry) IsOpening() bool { return e.Store == nil && e.Err == nil }

// HasFailed reports whether the store could not be opened, or has gone offline since.
func (e Entry) HasFailed() bool { return !e.IsOpening() && e.CheckOnline() != nil }

// isSameStore reports whether other describes the same store, possibly in another state.
func (e Entry) isSameStore(other Entry) bool {
	return e.Directory == other.Directory && e.ID == other.ID
}

// CheckOnline returns why the store serves no requests, or nil.
func (e Entry) CheckOnline() error {
	switch {
	case e.IsOpening():
		return errcode.Unavailable.Errorf("store %s is recovering its index", e.Directory)
	case e.Err != nil:
		return e.Err
	}
	return e.Store.Err()
}

// Set is safe for concurrent use, and its zero value is empty. It neither opens nor closes a store.
type Set struct {
	// mutex serializes the replacements of entries.
	mutex   sync.Mutex
	entries atomic.Pointer[[]Entry]
}

// Put adds entry, or replaces the one with its Directory and ID.
func (s *Set) Put(entry Entry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entries := slices.Clone(s.ListEntries())
	index := slices.IndexFunc(entries, entry.isSameStore)
	if index < 0 {
		entries = append(entries, entry)
	} else {
		entries[index] = entry
	}
	s.entries.Store(&entries)
}

// RemoveEntry takes a store out of the set. The catalog treats it as lost after the next heartbeat.
func (s *Set) RemoveEntry(entry Entry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.entries.Store(new(slices.DeleteFunc(slices.Clone(s.ListEntries()), entry.isSameStore)))
}

// ListEntries returns the entries in the order of their addition. The caller must not modify the result.
func (s *Set) ListEntries() []Entry {
	if entries := s.entries.Load(); entries != nil {
		return *entries
	}
	return nil
}

// ListOpenStores includes the stores that have gone offline since they were opened.
func (s *Set) ListOpenStores() (stores []*store.Store) {
	for _, entry := range s.ListEntries() {
		if entry.Store != nil {
			stores = append(stores, entry.Store)
		}
	}
	return stores
}

// FindStore returns the open store with id.
func (s *Set) FindStore(id block.StoreID) (*store.Store, error) {
	for _, entry := range s.ListEntries() {
		switch {
		case entry.ID != id:
		case entry.Store != nil:
			return entry.Store, nil
		case entry.IsOpening():
			return nil, entry.CheckOnline()
		}
	}
	return nil, errcode.StaleRoute.Errorf("this server has no store with id=%016x", uint64(id))
}
