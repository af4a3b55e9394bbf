package dircache

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// The first request for a directory is for its first initialLength entries. A lookup of a later name requests
	// lookupLength entries, which costs the catalog about as much as two lookups.
	initialLength, lookupLength = 1024, 128
	maxSiblingCount             = 128
	// An uncacheable directory is requested again after minRetryDelay, which doubles up to maxRetryDelay.
	minRetryDelay, maxRetryDelay = time.Second, 8 * time.Second
	// maxRoundCount bounds the requests, its own or those of other calls, that one call waits for.
	maxRoundCount = 3
)

// query is what a call needs of a directory: with a length, the entries from name on, and otherwise its attributes.
type query struct {
	directory uint64
	name      string
	length    uint32
	// parent, if not 0, has the directory under name.
	parent uint64
}

func (q query) isAnsweredBy(found *directoryCopy) bool {
	return found != nil && found.directory != nil && (q.length == 0 || found.findRange(q.name) != nil)
}

// useCopy calls use with a copy that answers q, which use must not keep. The lease must cover the call.
func (c *Cache) useCopy(ctx context.Context, q query, use func(*directoryCopy)) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for roundCount := 0; ; roundCount++ {
		cached, _ := c.recency.Get(q.directory)
		if q.isAnsweredBy(cached) && (!cached.isOwned || c.commits.runningCount == 0) {
			use(cached)
			return nil
		}
		owner, isLoadable := c.selectOwner(q.directory, cached)
		if !isLoadable || roundCount == maxRoundCount || ctx.Err() != nil {
			return ErrUncached
		}
		// The response to another call's request may be older than this call, so only its cacheable copies count.
		if done := c.loads[q.directory]; done != nil {
			sched.RunUnlocked(&c.mutex, func() { c.options.Scheduler.Wait(ctx, done, sched.NoTimeout) })
			continue
		}
		read, err := c.loadDirectories(ctx, c.newRequest(q, cached, owner))
		if err != nil {
			return err
		}
		loaded := newDirectoryCopy(read)
		if loaded.addRange(read); q.isAnsweredBy(loaded) {
			use(loaded)
			return nil
		}
	}
}

// isUncacheable accepts nil.
func (c *Cache) isUncacheable(cached *directoryCopy) bool {
	return cached != nil && cached.directory == nil && c.options.Scheduler.Now() < cached.retryTime
}

// newRequest requires the mutex.
func (c *Cache) newRequest(q query, cached *directoryCopy, owner uint64) *protocol.ReadDirectoriesRequest {
	request := &protocol.ReadDirectoriesRequest{Directory: q.directory, MaxLength: initialLength, Owner: owner}
	if owner != 0 {
		request.MaxLength = lookupLength // The leader refuses it if many mounts write there.
	}
	if q.length > lookupLength || q.length != 0 && cached != nil && len(cached.ranges) > 0 {
		request.FirstName, request.MaxLength = q.name, q.length
	}
	if parent := c.copies[q.parent]; parent != nil && cached == nil {
		request.PrefetchedDirectories = c.selectSiblings(parent, q.name)
	}
	return request
}

// selectSiblings returns the missing subdirectories of parent that follow name. Their number doubles with each miss,
// so a walk of all takes few requests, and one path prefetches nothing. It requires the mutex.
func (c *Cache) selectSiblings(parent *directoryCopy, name string) (siblings []uint64) {
	start, _ := parent.searchEntries(name)
	for offset := 1; offset < min(len(parent.entries), initialLength) && len(siblings) < parent.siblingCount; offset++ {
		sibling := parent.entries[(start+offset)%len(parent.entries)].Subdirectory
		if sibling != 0 && c.copies[sibling] == nil && c.loads[sibling] == nil {
			siblings = append(siblings, sibling)
		}
	}
	parent.siblingCount = min(max(1, 2*parent.siblingCount), maxSiblingCount)
	return siblings
}

// loadDirectories stores the copies of a request, and returns that of the requested directory even if it is
// uncacheable. It requires the mutex, and releases it while it waits.
func (c *Cache) loadDirectories(
	ctx context.Context, request *protocol.ReadDirectoriesRequest,
) (*protocol.DirectoryCopy, error) {
	done, directories := make(chan struct{}), append([]uint64{request.Directory}, request.PrefetchedDirectories...)
	for _, directory := range directories {
		c.loads[directory] = done
	}
	var response *protocol.ReadDirectoriesResponse
	var err error
	commitCount := c.commits.startedCount
	sched.RunUnlocked(&c.mutex, func() { response, err = c.fetchCopies(ctx, request, commitCount) })
	for _, directory := range directories {
		delete(c.loads, directory)
	}
	close(done)
	switch {
	case err == nil && len(response.Copies) > 0:
		return response.Copies[0], nil
	case errors.Is(err, errcode.NoQuorum) || errors.Is(err, errcode.Overloaded):
		// The caller's own request would wait as long again.
		return nil, err
	case !errors.Is(err, errcode.Stale):
		c.storeUncacheable(request.Directory)
	}
	return nil, ErrUncached
}

// fetchCopies stores no owned copy if a commit has started since there were commitCount: it may lack that one.
func (c *Cache) fetchCopies(
	ctx context.Context, request *protocol.ReadDirectoriesRequest, commitCount uint64,
) (response *protocol.ReadDirectoriesResponse, err error) {
	read := func(session uint64) (err error) {
		request.Session = session
		response, err = c.options.Read(ctx, request)
		return err
	}
	adopt := func(isValid func(key uint64) bool) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		isOutdated := func(key uint64) bool {
			return !isValid(key) || protocol.IsOwnedKey(key) && c.commits.startedCount != commitCount
		}
		if c.commits.owner == 0 && c.lease != nil {
			c.replaceOwner()
		}
		// The requested directory is stored last, so that the others do not evict it.
		for _, read := range slices.Backward(response.Copies) {
			switch directory := read.Directory.GetInode(); {
			case directory != request.Directory && c.copies[directory] != nil:
				// What is known of a prefetched directory is at least as useful.
			case read.IsUncacheable || slices.ContainsFunc(read.Keys, isOutdated):
				c.storeUncacheable(directory)
			default:
				c.mergeCopy(read)
			}
		}
	}
	if c.lease != nil {
		err = c.lease.Fetch(read, adopt)
	} else if err = read(0); err == nil {
		adopt(func(uint64) bool { return true })
	}
	return response, err
}

// mergeCopy starts over with a copy that has half of the capacity. It requires the mutex.
func (c *Cache) mergeCopy(read *protocol.DirectoryCopy) {
	cached := c.copies[read.Directory.GetInode()]
	if cached == nil || !slices.Equal(cached.keys, read.Keys) || cached.size > c.options.Capacity/2 {
		cached = newDirectoryCopy(read)
	}
	cached.addRange(read)
	c.storeCopy(cached)
}

// storeUncacheable replaces what is known of a directory. It requires the mutex.
func (c *Cache) storeUncacheable(directory uint64) {
	delay := minRetryDelay
	if previous := c.copies[directory]; c.isUncacheable(previous) {
		return
	} else if previous != nil {
		delay = min(max(delay, 2*previous.retryDelay), maxRetryDelay)
	}
	c.storeCopy(&directoryCopy{inode: directory, retryTime: c.options.Scheduler.Now() + delay, retryDelay: delay})
}
