package mount

import (
	"cmp"
	"errors"
	"maps"
	"os"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore"
)

// maxRetainedPageCount bounds the memory of a listing. A seek to an earlier page fetches that again.
const maxRetainedPageCount = 4

type directoryEntry struct {
	name     string
	fileType cowstore.FileType
	identity uint64
}

// listingPage has the entries from firstOffset up to endOffset. entries is nil once they have been evicted.
type listingPage struct {
	token                  []byte
	firstOffset, endOffset uint64
	entries                []directoryEntry
}

// listing is one pass over a directory, which fetches a page when the reader reaches it. The pages follow each other by
// name, so concurrent changes make a reader neither skip nor repeat another entry.
type listing struct {
	volume    *volume
	directory *kernelInode
	pages     []listingPage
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
func (l *listing) readEntries(offset uint64) ([]directoryEntry, error) {
	for {
		index, isFetched := slices.BinarySearchFunc(l.pages, offset, comparePageWithOffset)
		switch {
		case isFetched && l.pages[index].entries != nil:
			return l.pages[index].entries[offset-l.pages[index].firstOffset:], nil
		case isFetched:
			l.pages, l.nextToken, l.isComplete = l.pages[:index], l.pages[index].token, false
		case l.isComplete:
			return nil, nil
		}
		if err := l.fetchPage(); err != nil {
			return nil, err
		}
	}
}

func comparePageWithOffset(page listingPage, offset uint64) int {
	if page.endOffset <= offset {
		return -1
	}
	return max(0, cmp.Compare(page.firstOffset, offset))
}

// fetchPage changes nothing if it fails, so the reader can try again.
func (l *listing) fetchPage() error {
	committed, err := l.listCommittedEntries()
	if err != nil {
		return err
	}
	page := listingPage{token: l.nextToken}
	if len(l.pages) > 0 {
		page.firstOffset = l.pages[len(l.pages)-1].endOffset
	} else {
		parent, _ := l.volume.inodes.getLocation(l.directory)
		page.entries = []directoryEntry{
			{".", cowstore.TypeDirectory, l.directory.identity.Load()},
			{"..", cowstore.TypeDirectory, cmp.Or(parent, l.directory).identity.Load()},
		}
	}
	for _, info := range committed.Entries {
		if entry, isListed := presentEntry(l.directory.kind, info); isListed {
			page.entries = append(page.entries, entry)
			delete(l.newNames, entry.name)
		}
	}
	if l.nextToken, l.isComplete = committed.NextToken, len(committed.NextToken) == 0; l.isComplete {
		for _, name := range slices.Sorted(maps.Keys(l.newNames)) {
			page.entries = append(page.entries, directoryEntry{name: name, fileType: cowstore.TypeFile})
		}
	}
	page.endOffset = page.firstOffset + uint64(len(page.entries))
	if l.pages = append(l.pages, page); len(l.pages) > maxRetainedPageCount {
		l.pages[len(l.pages)-1-maxRetainedPageCount].entries = nil
	}
	return nil
}

func (l *listing) listCommittedEntries() (cowstore.Page, error) {
	v, kind := l.volume, cowstore.ListingDirectory
	switch l.directory.kind {
	case kindHistory:
		kind = cowstore.ListingHistory
	case kindVersionIndex:
		kind = cowstore.ListingWithDeleted
	}
	page, err := v.namespace.listPage(v.ctx, kind, v.inodes.getEntryName(l.directory), l.nextToken)
	if err == nil && kind == cowstore.ListingWithDeleted {
		page.Entries, err = v.omitRenamedFiles(page.Entries, len(l.nextToken)+len(page.NextToken) > 0)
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
