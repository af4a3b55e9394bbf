package dircache

import (
	"cmp"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A directory in which the client keeps committing would never be cached. It therefore requests an owned copy, which
// its own commits do not revoke: their results have the changed entries. An owned copy answers no call while one of
// them is in flight, because other clients may already see its effect.

const (
	// A directory counts as written for writeInterval after a commit in it. It is requested as owned once it has missed
	// more than maxMissCount calls, which cost about as much as the request and its mark.
	writeInterval = 2 * time.Second
	maxMissCount  = 4
	// maxPendingCount bounds the updates that wait for the end of all commits in flight, and the counted directories.
	maxPendingCount = 1024
)

// ownCommits is guarded by the Cache's mutex.
type ownCommits struct {
	// owner is 0 until a load has shown that the cluster supports it.
	owner        uint64
	startedCount uint64
	runningCount int
	updates      []*protocol.CacheUpdate
	// writes is keyed by directory.
	writes map[uint64]*writeRun
}

type writeRun struct {
	missCount int
	end       time.Duration
}

// SendCommit calls send, which sends request, and applies the result to the owned copies.
func (c *Cache) SendCommit(
	request *protocol.CommitRequest, send func() (*protocol.CommitResult, error),
) (*protocol.CommitResult, error) {
	c.mutex.Lock()
	request.CacheOwner = c.commits.owner
	c.commits.startedCount++
	c.commits.runningCount++
	c.mutex.Unlock()

	result, err := send()

	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch update := result.GetCacheUpdate(); {
	case request.CacheOwner == 0 || err == nil && result.Refusal != nil:
	case update == nil || len(c.commits.updates) == maxPendingCount:
		c.replaceOwner()
	default:
		c.commits.updates = append(c.commits.updates, update)
		c.recordWrites(update.ChangedDirectories)
		for _, file := range result.Files {
			if file.Type == protocol.FileType_FILE_TYPE_DIRECTORY {
				c.recordWrites([]uint64{file.Inode}) // It may be new.
			}
		}
	}
	if c.commits.runningCount--; c.commits.runningCount == 0 {
		c.applyUpdates()
	}
	return result, err
}

// replaceOwner discards the owned copies. A commit whose outcome is unknown may yet be applied, and then revokes the
// copies of the new owner. The remaining methods require the mutex too.
func (c *Cache) replaceOwner() {
	c.commits.owner, c.commits.updates = c.options.Scheduler.Uint64()|1, nil
	for directory, cached := range c.copies {
		if cached.isOwned {
			c.recency.Remove(directory)
		}
	}
}

func (c *Cache) recordWrites(directories []uint64) {
	now := c.options.Scheduler.Now()
	if c.commits.writes == nil || len(c.commits.writes) >= maxPendingCount {
		c.commits.writes = map[uint64]*writeRun{}
	}
	for _, directory := range directories {
		if run := c.commits.writes[directory]; run == nil || now >= run.end {
			c.commits.writes[directory] = &writeRun{}
		}
		c.commits.writes[directory].end = now + writeInterval
	}
}

// selectOwner counts a call that cached, which may be nil, cannot answer. It returns the owner for which to request the
// directory, or 0 for a shared copy. isLoadable is false if the call should ask the catalog.
func (c *Cache) selectOwner(directory uint64, cached *directoryCopy) (owner uint64, isLoadable bool) {
	if cached != nil && cached.isOwned {
		return c.commits.owner, c.commits.runningCount == 0
	}
	run := c.commits.writes[directory]
	if run == nil || c.options.Scheduler.Now() >= run.end || cached != nil && cached.directory != nil {
		return 0, !c.isUncacheable(cached)
	}
	if c.commits.runningCount > 0 {
		return 0, false
	}
	// The first request ignores that the shared copy was uncacheable.
	run.missCount++
	return c.commits.owner, run.missCount == maxMissCount+1 || run.missCount > maxMissCount && !c.isUncacheable(cached)
}

func (c *Cache) applyUpdates() {
	slices.SortFunc(c.commits.updates, func(left, right *protocol.CacheUpdate) int {
		return cmp.Compare(left.Revision, right.Revision)
	})
	for _, update := range c.commits.updates {
		for _, change := range update.Changes {
			c.applyChange(change)
		}
	}
	c.commits.updates = nil
}

func (c *Cache) applyChange(change *protocol.EntryChange) {
	if parent := c.copies[change.Directory]; parent != nil && parent.isOwned {
		parent.replaceEntry(change.Entry)
		c.storeCopy(parent)
	}
	changed := c.copies[change.PreviousSubdirectory]
	if changed == nil || !changed.isOwned {
		return
	}
	file, err := decodeEntry("", change.Entry)
	if err != nil || change.Entry.Subdirectory != changed.inode {
		c.recency.Remove(changed.inode)
		return
	}
	file.Path, changed.directory = changed.directory.Path, file
}
