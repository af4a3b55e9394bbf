package mount

import (
	"cmp"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore"
)

const (
	// minRunLength lookups in one order of a listing start the batches. A lookup may skip up to maxSkippedCount files.
	minRunLength    = 16
	maxSkippedCount = 16
)

// directoryScan serves the lookups of a program that examines the files of a listing one by one, from batches. A batch
// is valid for entryTimeout, and for one lookup of each name.
type directoryScan struct {
	mutex sync.Mutex
	// files is in the order of the listing, until the first lookup builds orders.
	files []listedFile
	// orders has that of the listing, and that of the inode numbers, which du, find and rm use in a large directory.
	orders []*scanOrder
	// expiry drops a scan that has had no lookup for listingTimeout.
	expiry *time.Timer

	batch     map[string]cowstore.FileInfo
	fetchedAt time.Time
	// removalCount is that of the directory before the fetch, and hitCount counts the lookups that batch has served.
	removalCount uint64
	hitCount     int
}

type listedFile struct {
	name        string
	inodeNumber uint64
}

// scanOrder detects a run of lookups that follow names.
type scanOrder struct {
	names                []string
	indexes              map[string]int
	lastIndex, runLength int
}

func newScanOrder(files []listedFile) *scanOrder {
	order := &scanOrder{names: make([]string, len(files)), indexes: make(map[string]int, len(files))}
	for index, file := range files {
		order.names[index], order.indexes[file.name] = file.name, index
	}
	return order
}

// predictNames records a lookup, and returns the names from name on if it continues a run.
func (o *scanOrder) predictNames(name string) []string {
	index, isListed := o.indexes[name]
	step := index - o.lastIndex
	if !isListed || step == 0 {
		return nil
	}
	o.lastIndex = index
	if o.runLength++; step < 0 || step > maxSkippedCount {
		o.runLength = 0
	}
	if o.runLength < minRunLength {
		return nil
	}
	return o.names[index:]
}

// newDirectoryScan returns nil for a listing that is too short for a run, and before an upgrade is finalized. It omits
// symbolic links, which no OPEN revalidates.
func (v *volume) newDirectoryScan(directory *kernelInode, entries []directoryEntry) *directoryScan {
	if len(entries) <= minRunLength || !v.inodes.supportsInodePaths() {
		return nil
	}
	s := &directoryScan{}
	for _, entry := range entries {
		if entry.info.Type == cowstore.TypeFile && getChildKind(directory, entry.name) == kindEntry {
			s.files = append(s.files, listedFile{entry.name, v.getListedNumber(directory, entry)})
		}
	}
	s.expiry = time.AfterFunc(listingTimeout, func() { directory.scan.CompareAndSwap(s, nil) })
	return s
}

// activateScan accepts nil.
func (n *kernelInode) activateScan(s *directoryScan) {
	if s != nil {
		n.scan.Store(s)
		s.expiry.Reset(listingTimeout)
	}
}

// acquireScannedChild returns the inode at name with a reference, or nil if no batch has it.
func (r *resolver) acquireScannedChild(directory *kernelInode, name string) *kernelInode {
	s := directory.scan.Load()
	if s == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.fetchedAt) > entryTimeout {
		s.batch = nil
	}
	if names := s.predictNames(name); names != nil {
		s.expiry.Reset(listingTimeout)
		if _, isFetched := s.batch[name]; !isFetched {
			r.fetchBatch(directory, s, names)
		}
	}
	info, isFetched := s.batch[name]
	if !isFetched {
		return nil
	}
	delete(s.batch, name)
	s.hitCount++
	mayInsert := r.inodes.countRemovals(directory) == s.removalCount
	child := r.acquireListedInode(directory, directoryEntry{name, info}, mayInsert)
	if child != nil {
		child.nameCachedAt.Store(new(time.Now()))
	}
	return child
}

// predictNames requires the mutex.
func (s *directoryScan) predictNames(name string) (names []string) {
	if s.orders == nil {
		listed := newScanOrder(s.files)
		slices.SortFunc(s.files, func(a, b listedFile) int { return cmp.Compare(a.inodeNumber, b.inodeNumber) })
		s.orders, s.files = []*scanOrder{listed, newScanOrder(s.files)}, nil
	}
	for _, order := range s.orders {
		if predicted := order.predictNames(name); predicted != nil {
			names = predicted
		}
	}
	return names
}

// fetchBatch asks for twice as many names as the previous batch has served. It requires the scan's mutex.
func (r *resolver) fetchBatch(directory *kernelInode, s *directoryScan, names []string) {
	names = names[:min(len(names), max(2*s.hitCount, minRunLength), cowstore.MaxPageLength)]
	s.removalCount = r.inodes.countRemovals(directory)
	// The single lookup that follows an error reports it.
	entries, _ := r.client.ReadDirPage(r.ctx, r.inodes.getCatalogPath(directory), cowstore.PageOptions{Names: names})
	s.batch, s.fetchedAt, s.hitCount = make(map[string]cowstore.FileInfo, len(entries)), time.Now(), 0
	for _, entry := range entries {
		s.batch[path.Base(entry.Path)] = entry
	}
}
