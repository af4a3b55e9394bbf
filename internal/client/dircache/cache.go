// Package dircache answers lookups and listings from copies of directories. A copy of a large directory has only the
// ranges of names that have been used. The copies of the live namespace are coherent through package cachelease; those
// of an immutable view need no lease.
package dircache

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/lru"
	"github.com/timbrel-animation/cowstore/internal/base/protocodec"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/cachelease"
)

// defaultCapacity holds about 250,000 entries.
const defaultCapacity = 64 << 20

// ErrUncached means that the caller has to ask the catalog itself.
var ErrUncached = errors.New("the cache of directories has no answer")

// Options are the inputs of a Cache.
type Options struct {
	Scheduler sched.Scheduler
	// Read returns copies that are at least as new as its call.
	Read func(context.Context, *protocol.ReadDirectoriesRequest) (*protocol.ReadDirectoriesResponse, error)
	// Renew is nil for an immutable view. Otherwise it calls RenewMountCache, and Read calls LoadDirectories.
	Renew func(context.Context, *protocol.CacheRenewal) (*protocol.CacheGrant, error)
	// Clock is that of cachelease.HolderOptions.
	Clock func() time.Duration
	// Capacity bounds the memory of the copies in bytes. 0 selects the default.
	Capacity int
}

// Cache is safe for concurrent use. Each answer includes the commits that were acknowledged before its call.
type Cache struct {
	options Options
	// lease is nil for an immutable view.
	lease *cachelease.Holder

	mutex sync.Mutex
	// copies and recency have the same elements, by inode.
	copies  map[uint64]*directoryCopy
	recency *lru.Cache[uint64, *directoryCopy]
	// loads has, for each directory that is being requested, a channel that is closed afterwards.
	loads   map[uint64]chan struct{}
	commits ownCommits
}

// New returns an empty Cache. The caller closes it.
func New(options Options) *Cache {
	options.Capacity = cmp.Or(options.Capacity, defaultCapacity)
	c := &Cache{options: options, copies: map[uint64]*directoryCopy{}, loads: map[uint64]chan struct{}{}}
	c.recency = lru.New[uint64](int64(options.Capacity), func(evicted *directoryCopy) { delete(c.copies, evicted.inode) })
	if options.Renew != nil {
		c.lease = cachelease.NewHolder(cachelease.HolderOptions{
			Scheduler: options.Scheduler, Clock: options.Clock, Send: options.Renew,
			Invalidate: c.invalidateKeys, Reset: c.discardCopies,
		})
	}
	return c
}

// Close ends the lease, so that no commit waits for it.
func (c *Cache) Close() {
	if c.lease == nil {
		return
	}
	if request := c.lease.Close(); request != nil {
		ctx, cancel := c.options.Scheduler.WithTimeout(context.Background(), protocol.CacheLeaseDuration)
		defer cancel()
		_, _ = c.options.Renew(ctx, request) // After a failure the lease ends by itself.
	}
}

// LookUp returns the entry with name in a directory, or with an empty name the directory's own. It is as the result of
// protocol.Lookup, without WriteAccess, and the caller must not modify it. The error is
// errcode.NotFound, ErrUncached or that of an outage.
func (c *Cache) LookUp(ctx context.Context, directory uint64, name string) (*protocol.FileInfo, error) {
	if c.lease != nil && !c.lease.CoverCall(ctx) {
		return nil, ErrUncached
	}
	if name == "" {
		return c.readAttributes(ctx, query{directory: directory})
	}
	var entry *protocol.DirectoryEntry
	var parentPath string
	var hidesEntries bool
	err := c.useCopy(ctx, query{directory: directory, name: name, length: lookupLength}, func(found *directoryCopy) {
		if index, exists := found.searchEntries(name); exists {
			entry = found.entries[index]
		}
		parentPath, hidesEntries = found.directory.Path, found.hidesEntries
	})
	switch {
	case err != nil:
		return nil, err
	case entry == nil && hidesEntries:
		return nil, ErrUncached
	case entry == nil:
		return nil, explainAbsence(joinPath(parentPath, name))
	case entry.Subdirectory == 0 || c.lease == nil:
		return decodeEntry(parentPath, entry)
	}
	file, err := c.readAttributes(ctx, query{directory: entry.Subdirectory, parent: directory, name: name})
	if err == nil && file.Path != joinPath(parentPath, name) {
		return nil, ErrUncached // It has been renamed during the call.
	}
	return file, err
}

// joinPath is path.Join for a clean directory and one component.
func joinPath(directory, name string) string { return strings.TrimSuffix(directory, "/") + "/" + name }

// explainAbsence leaves an invalid path to the catalog, which has the exact error.
func explainAbsence(absentPath string) error {
	if cleaned, err := limits.CleanPath(absentPath); err != nil || cleaned != absentPath {
		return ErrUncached
	}
	return errcode.NotFound.Errorf("%q does not exist", absentPath)
}

func decodeEntry(directoryPath string, entry *protocol.DirectoryEntry) (*protocol.FileInfo, error) {
	file := &protocol.FileInfo{}
	err := protocodec.DecodeMessage(entry.File, file)
	file.Path = joinPath(directoryPath, entry.Name)
	return file, err
}

func (c *Cache) readAttributes(ctx context.Context, q query) (file *protocol.FileInfo, err error) {
	err = c.useCopy(ctx, q, func(found *directoryCopy) { file = found.directory })
	return file, err
}

// ListPage returns a page of protocol.ListDirectory, whose tokens it shares. The attributes of subdirectories may be
// outdated. The error is ErrUncached or that of an outage.
func (c *Cache) ListPage(ctx context.Context, directory uint64, token []byte) (*protocol.ListResponse, error) {
	if c.lease != nil && !c.lease.CoverCall(ctx) {
		return nil, ErrUncached
	}
	var entries []*protocol.DirectoryEntry
	var directoryPath string
	page, firstName := &protocol.ListResponse{}, string(token)
	err := c.useCopy(ctx, query{directory: directory, name: firstName, length: limits.MaxPageLength},
		func(found *directoryCopy) {
			end := found.findRange(firstName).End
			lower, upper := found.findBounds(firstName, end)
			if upper-lower > limits.MaxPageLength {
				upper = lower + limits.MaxPageLength
				end = found.entries[upper].Name
			}
			entries, directoryPath = slices.Clone(found.entries[lower:upper]), found.directory.Path
			page.NextPageToken = []byte(end)
		})
	page.Files = make([]*protocol.FileInfo, len(entries))
	for index := 0; index < len(entries) && err == nil; index++ {
		page.Files[index], err = decodeEntry(directoryPath, entries[index])
	}
	return page, err
}

// storeCopy adds a copy, or records its new size. It requires the mutex.
func (c *Cache) storeCopy(stored *directoryCopy) {
	c.recency.Add(stored.inode, stored, stored.size)
	if _, fits := c.recency.Get(stored.inode); fits {
		c.copies[stored.inode] = stored
	}
}

func (c *Cache) invalidateKeys(keys []uint64) func(context.Context) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sharedKeys := map[uint64]bool{}
	for _, key := range keys {
		if directory, isContent := protocol.DecodeContentKey(key); isContent {
			c.invalidateCopy(directory, key)
		} else {
			sharedKeys[key] = true
		}
	}
	if len(sharedKeys) == 0 {
		return nil
	}
	for directory, cached := range c.copies {
		if slices.ContainsFunc(cached.keys, func(key uint64) bool { return sharedKeys[key] }) {
			c.recency.Remove(directory)
		}
	}
	return nil
}

// invalidateCopy saves the request that would only find the directory busy. It requires the mutex.
func (c *Cache) invalidateCopy(directory, key uint64) {
	if cached := c.copies[directory]; cached != nil && slices.Contains(cached.keys, key) {
		c.storeUncacheable(directory)
	}
}

func (c *Cache) discardCopies() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recency.Clear()
}
