package namespace

import (
	"sync"

	"github.com/timbrel-animation/cowstore/internal/base/lru"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// subtreeCacheSize holds about 150,000 rows.
	subtreeCacheSize = 64 << 20
	// copiedRowOverhead approximates the memory of a row in a copy beyond its encoding.
	copiedRowOverhead = 256
)

// subtreeRequest selects a directory, and the small ones below it. The fields are those of copySubtree.
type subtreeRequest struct {
	inode      uint64
	firstName  string
	maxLength  int
	allowsPart bool
}

type subtreeKey struct {
	snapshot uint64
	rootPath string
	subtreeRequest
}

// subtreeCache keeps the copies of snapshots' directories for all users who may read them whole, because the nodes of a
// farm open one snapshot together. Its values are immutable.
type subtreeCache struct {
	mutex    sync.Mutex
	subtrees *lru.Cache[subtreeKey, *directoryCopier]
}

func newSubtreeCache() *subtreeCache {
	return &subtreeCache{subtrees: lru.New[subtreeKey, *directoryCopier](subtreeCacheSize, nil)}
}

// addSubtree adds the copies of request to the response, unless that is full. It reports whether there are any.
func (c *directoryCopier) addSubtree(request subtreeRequest) bool {
	snapshot, isSnapshot := c.source.(snapshotSource)
	if !isSnapshot || c.isFull() {
		return c.readSubtree(request)
	}
	subtree := snapshot.cache.loadSubtree(snapshot, request)
	for _, read := range subtree.copies {
		// The recipient may set the fields of a copy, but changes none of its parts.
		c.copies = append(c.copies, &protocol.DirectoryCopy{
			Directory: read.Directory, HidesEntries: read.HidesEntries, Names: read.Names, Entries: read.Entries,
		})
	}
	c.rowCount, c.size = c.rowCount+subtree.rowCount, c.size+subtree.size
	return len(subtree.copies) > 0
}

func (c *directoryCopier) readSubtree(request subtreeRequest) bool {
	directory := c.resolveInode(request.inode)
	if directory != nil {
		c.copySubtree(directory, request.firstName, request.maxLength, request.allowsPart)
	}
	return directory != nil
}

// loadSubtree returns a copier that has read only request.
func (c *subtreeCache) loadSubtree(source snapshotSource, request subtreeRequest) *directoryCopier {
	key := subtreeKey{source.snapshotID, source.view.rootPath, request}
	c.mutex.Lock()
	subtree, isCached := c.subtrees.Get(key)
	c.mutex.Unlock()
	if isCached && !source.hidesEntries(subtree.copies[0].Directory.Path) {
		return subtree
	}
	subtree = &directoryCopier{source: source}
	if subtree.readSubtree(request) && !subtree.copies[0].HidesEntries {
		// The source must not outlive its reader.
		subtree.source = nil
		c.mutex.Lock()
		defer c.mutex.Unlock()
		size := len(key.rootPath) + len(key.firstName) + subtree.size + copiedRowOverhead*subtree.rowCount
		c.subtrees.Add(key, subtree, size)
	}
	return subtree
}
