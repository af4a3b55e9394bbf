package mount

import (
	"cmp"
	"errors"
	"hash/maphash"
	"maps"
	"os"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore"
)

// maxRetainedPageCount pages of a listing keep their entries. The others keep 8 bytes for each, and a seek fetches them
// again.
const maxRetainedPageCount = 4

var nameHashSeed = maphash.MakeSeed()

type directoryEntry struct {
	name     string
	fileType cowstore.FileType
	identity uint64
	// offset is the entry's position in its listing.
	offset uint64
}

type listingPage struct {
	token       []byte
	firstOffset uint64
	// nameHashes identifies the entry at each offset from firstOffset on.
	nameHashes []uint64
	// committedCount entries are in the catalog's order. The uncommitted files follow them.
	committedCount int
	// entries is nil while they are evicted. Afterwards it lacks those that have been removed.
	entries []directoryEntry
}

func (p listingPage) getEndOffset() uint64 { return p.firstOffset + uint64(len(p.nameHashes)) }

// listing is one pass over a directory, which fetches a page when the reader reaches it. The pages follow each other by
// name, and an entry keeps its offset, so concurrent changes make a reader neither skip nor repeat another entry.
type listing struct {
	volume    *volume
	directory *kernelInode
	pages     []listingPage
	// retainedIndexes are the pages that have their entries, in the order of eviction. It omits the last page, whose
	// uncommitted files could not be fetched again.
	retainedIndexes []int
	// nextToken is that of the page after pages, unless isComplete.
	nextToken  []byte
	isComplete bool
	// newNames are the files that were uncommitted at the start, and that no page has had. The last page adds them.
	newNames map[string]struct{}
}

func (v *volume) newListing(directory *kernelInode) *listing {
	return &listing{volume: v, directory: directory, newNames: v.inodes.listNewFiles(directory)}
}

// readEntries returns the entries from offset up to the end of their page, or none at the end of the directory.
func (l *listing) readEntries(offset uint64) (_ []directoryEntry, err error) {
	for err == nil {
		index, isFetched := slices.BinarySearchFunc(l.pages, offset, comparePageWithOffset)
		switch {
		case isFetched && l.pages[index].entries != nil:
			entries := l.pages[index].entries
			if start := slices.IndexFunc(entries, func(e directoryEntry) bool { return e.offset >= offset }); start >= 0 {
				return entries[start:], nil
			}
			offset = l.pages[index].getEndOffset()
		case isFetched:
			err = l.restorePage(index)
		case l.isComplete:
			return nil, nil
		default:
			err = l.fetchPage()
		}
	}
	return nil, err
}

func comparePageWithOffset(page listingPage, offset uint64) int {
	if page.getEndOffset() <= offset {
		return -1
	}
	return max(0, cmp.Compare(page.firstOffset, offset))
}

// fetchPage changes nothing if it fails, so the reader can try again.
func (l *listing) fetchPage() error {
	entries, nextToken, err := l.fetchEntries(l.nextToken)
	if err != nil {
		return err
	}
	page := listingPage{token: l.nextToken, entries: entries, committedCount: len(entries)}
	if len(l.pages) > 0 {
		page.firstOffset = l.pages[len(l.pages)-1].getEndOffset()
	}
	for _, entry := range entries {
		delete(l.newNames, entry.name)
	}
	if l.nextToken, l.isComplete = nextToken, len(nextToken) == 0; l.isComplete {
		for _, name := range slices.Sorted(maps.Keys(l.newNames)) {
			page.entries = append(page.entries, directoryEntry{name: name, fileType: cowstore.TypeFile})
		}
	}
	page.nameHashes = make([]uint64, len(page.entries))
	for index, entry := range page.entries {
		page.nameHashes[index] = maphash.String(nameHashSeed, entry.name)
		page.entries[index].offset = page.firstOffset + uint64(index)
	}
	if l.pages = append(l.pages, page); len(l.pages) > 1 {
		l.retainPage(len(l.pages) - 2)
	}
	return nil
}

// restorePage fetches the remaining entries of an evicted page. It omits those that have been added since, and reads
// past them up to an entry of the next page.
func (l *listing) restorePage(index int) error {
	page, next, offsets := &l.pages[index], l.pages[index+1], map[uint64]uint64{}
	for position, nameHash := range slices.Concat(page.nameHashes, next.nameHashes[:next.committedCount]) {
		offsets[nameHash] = page.firstOffset + uint64(position)
	}
	restored := make([]directoryEntry, 0, len(page.nameHashes))
	for token, isComplete := page.token, false; !isComplete; {
		entries, nextToken, err := l.fetchEntries(token)
		if err != nil {
			return err
		}
		token, isComplete = nextToken, len(nextToken) == 0
		for _, entry := range entries {
			offset, isKnown := offsets[maphash.String(nameHashSeed, entry.name)]
			if entry.offset = offset; isKnown && offset < page.getEndOffset() {
				restored = append(restored, entry)
			}
			isComplete = isComplete || isKnown && offset+1 >= page.getEndOffset()
		}
	}
	page.entries = restored
	l.retainPage(index)
	return nil
}

func (l *listing) retainPage(index int) {
	if l.retainedIndexes = append(l.retainedIndexes, index); len(l.retainedIndexes) == maxRetainedPageCount {
		l.pages[l.retainedIndexes[0]].entries, l.retainedIndexes = nil, l.retainedIndexes[1:]
	}
}

// fetchEntries returns the committed entries from token on, without their offsets.
func (l *listing) fetchEntries(token []byte) (entries []directoryEntry, nextToken []byte, _ error) {
	committed, err := l.listCommittedEntries(token)
	if err != nil {
		return nil, nil, err
	}
	if len(token) == 0 {
		parent, _ := l.volume.inodes.getLocation(l.directory)
		entries = []directoryEntry{
			{name: ".", fileType: cowstore.TypeDirectory, identity: l.directory.identity.Load()},
			{name: "..", fileType: cowstore.TypeDirectory, identity: cmp.Or(parent, l.directory).identity.Load()},
		}
	}
	for _, info := range committed.Entries {
		if entry, isListed := presentEntry(l.directory.kind, info); isListed {
			entries = append(entries, entry)
		}
	}
	return entries, committed.NextToken, nil
}

func (l *listing) listCommittedEntries(token []byte) (cowstore.Page, error) {
	v, kind := l.volume, cowstore.ListingDirectory
	switch l.directory.kind {
	case kindHistory:
		kind = cowstore.ListingHistory
	case kindVersionIndex:
		kind = cowstore.ListingWithDeleted
	}
	page, err := v.namespace.listPage(v.ctx, kind, v.inodes.getEntryName(l.directory), token)
	if err == nil && kind == cowstore.ListingWithDeleted {
		page.Entries, err = v.omitRenamedFiles(page.Entries, len(token)+len(page.NextToken) > 0)
	}
	return page, err
}

// omitRenamedFiles returns entries without the deleted ones of files that were renamed over a current entry of their
// directory. If isPartial, that entry may be on another page.
func (v *volume) omitRenamedFiles(entries []cowstore.FileInfo, isPartial bool) ([]cowstore.FileInfo, error) {
	isCurrent := map[uint64]bool{}
	for _, entry := range entries {
		isCurrent[entry.Identity] = isCurrent[entry.Identity] || !entry.IsDeleted
	}
	isRenamed := make([]bool, len(entries))
	var lookups errgroup.Group
	lookups.SetLimit(maxConcurrentCheckCount)
	for index, entry := range entries {
		if isRenamed[index] = isCurrent[entry.Identity] && entry.IsDeleted; isPartial && !isCurrent[entry.Identity] {
			lookups.Go(func() error {
				successor, err := v.namespace.lookUpEntry(v.ctx, entryName{directory: entry.Inode})
				isRenamed[index] = successor.Identity == entry.Identity && path.Dir(successor.Path) == path.Dir(entry.Path)
				if errors.Is(err, cowstore.ErrStale) || errors.Is(err, os.ErrPermission) {
					return nil
				}
				return err
			})
		}
	}
	err := lookups.Wait()
	var remaining []cowstore.FileInfo
	for index, entry := range entries {
		if !isRenamed[index] {
			remaining = append(remaining, entry)
		}
	}
	return remaining, err
}

// listNewFiles returns the names of the files in directory that have had no commit. It waits for no commit in progress.
func (t *inodeTable) listNewFiles(directory *kernelInode) map[string]struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	names := map[string]struct{}{}
	for name, child := range directory.link.children {
		if child.kind == kindEntry && child.identity.Load() == 0 {
			names[name] = struct{}{}
		}
	}
	return names
}
