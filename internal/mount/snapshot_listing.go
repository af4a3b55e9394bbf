package mount

import (
	"cmp"
	"errors"
	"maps"
	"os"
	"path"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore"
)

const (
	// maxDecodedPageCount pages stay decoded between two READDIR requests.
	maxDecodedPageCount = 8
	// dotEntryCount entries, "." and "..", precede those of the catalog.
	dotEntryCount = 2
)

// pageStart locates a page of a snapshot's directory. An entry's offset is its position, which never changes, so a
// listing needs no handle.
type pageStart struct {
	offset uint64
	token  string
}

type pageKey struct {
	nodeID uint64
	pageStart
}

// snapshotListings is the state of the listings in progress.
type snapshotListings struct {
	pages *lru.Cache[pageKey, cowstore.ViewPage]
	// indexes has the entries of each open index.
	indexes *handleTable[[]fuse.DirEntry]
}

func newSnapshotListings() snapshotListings {
	pages, _ := lru.New[pageKey, cowstore.ViewPage](maxDecodedPageCount) // It fails only for a size of 0.
	return snapshotListings{pages: pages, indexes: &handleTable[[]fuse.DirEntry]{}}
}

// OpenDir implements fuse.RawFileSystem.
func (h *snapshotHandler) OpenDir(_ cancellation, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	switch {
	case h.isWholeMount && h.server.KernelSettings().Flags&fuse.CAP_NO_OPENDIR_SUPPORT != 0:
		return fuse.ENOSYS
	case h.nodes.getNode(in.NodeId).index == nil:
		out.OpenFlags = fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_CACHE_DIR
		return fuse.OK
	}
	return h.serveNode(&in.InHeader, h.timeout, func(n *snapshotNode) error {
		entries, err := h.listIndex(n)
		if err == nil {
			out.Fh = h.listings.indexes.addHandle(&entries)
		}
		return err
	}, func() { h.listings.indexes.removeHandle(out.Fh) })
}

// ReleaseDir implements fuse.RawFileSystem.
func (h *snapshotHandler) ReleaseDir(in *fuse.ReleaseIn) { h.listings.indexes.removeHandle(in.Fh) }

// listIndex omits the snapshots in which the index's directory is absent or unreadable.
func (h *snapshotHandler) listIndex(n *snapshotNode) ([]fuse.DirEntry, error) {
	snapshots, err := n.index.listSnapshots(h.ctx)
	rootPath, pathError := n.index.findDirectoryPath(h.ctx)
	if err := cmp.Or(err, pathError); err != nil {
		return nil, err
	}
	names := slices.Sorted(maps.Keys(snapshots))
	entries := make([]fuse.DirEntry, len(names))
	var checks errgroup.Group
	checks.SetLimit(maxConcurrentCheckCount)
	for position, name := range names {
		checks.Go(func() error {
			opened, err := n.index.openEntry(h.ctx, snapshots[name], rootPath)
			if err == nil {
				number := h.getInodeNumber(opened.getID(), opened.root.Identity)
				entries[position] = fuse.DirEntry{Name: name, Mode: syscall.S_IFDIR, Ino: number}
				return opened.view.Close()
			}
			if errors.Is(err, os.ErrNotExist) || errors.Is(err, os.ErrPermission) {
				return nil
			}
			return err
		})
	}
	err = checks.Wait()
	return slices.DeleteFunc(entries, func(entry fuse.DirEntry) bool { return entry.Name == "" }), err
}

// ReadDir implements fuse.RawFileSystem.
func (h *snapshotHandler) ReadDir(_ cancellation, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return h.serveNode(&in.InHeader, h.timeout, func(n *snapshotNode) error {
		return h.listEntries(n, in, func(entry fuse.DirEntry, _ *cowstore.FileInfo) bool { return out.AddDirEntry(entry) })
	}, nil)
}

// ReadDirPlus implements fuse.RawFileSystem. It saves `ls -l` a LOOKUP for each entry.
func (h *snapshotHandler) ReadDirPlus(_ cancellation, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	var childIDs []uint64
	return h.serveNode(&in.InHeader, h.timeout, func(n *snapshotNode) error {
		return h.listEntries(n, in, func(entry fuse.DirEntry, info *cowstore.FileInfo) bool {
			child := out.AddDirLookupEntry(entry)
			if child != nil && info != nil {
				h.addChild(n, entry.Name, *info, child)
				childIDs = append(childIDs, child.NodeId)
			}
			return child != nil
		})
	}, func() {
		for _, id := range childIDs {
			h.Forget(id, 1)
		}
	})
}

// listEntries calls add from the request's offset on, until that returns false. add gets the FileInfo of a tree's
// entry, and otherwise nil. An error precedes every call with a FileInfo.
func (h *snapshotHandler) listEntries(
	n *snapshotNode, in *fuse.ReadIn, add func(fuse.DirEntry, *cowstore.FileInfo) bool,
) error {
	offset := in.Offset
	for ; offset < dotEntryCount; offset++ {
		dot := fuse.DirEntry{Name: ".."[:offset+1], Mode: syscall.S_IFDIR, Off: offset + 1}
		if directory := []*snapshotNode{n, n.parent}[offset]; directory != nil && directory.tree != nil {
			dot.Ino = h.getInodeNumber(directory.tree.snapshotID, directory.inode)
		}
		if !add(dot, nil) {
			return nil
		}
	}
	if n.index != nil {
		// The handle is gone if the watchdog has answered, and the process has closed the directory.
		entries := *cmp.Or(h.listings.indexes.getHandle(in.Fh), &[]fuse.DirEntry{})
		for _, entry := range entries[min(offset-dotEntryCount, uint64(len(entries))):] {
			if offset, entry.Off = offset+1, offset+1; !add(entry, nil) {
				break
			}
		}
		return nil
	}
	entries, err := h.readPage(n, offset-dotEntryCount)
	for index := range entries {
		info := &entries[index].FileInfo
		number := h.getInodeNumber(n.tree.snapshotID, info.Identity)
		offset++
		if !add(fuse.DirEntry{Name: path.Base(info.Path), Mode: typeBits[info.Type], Ino: number, Off: offset}, info) {
			break
		}
	}
	return err
}

// readPage returns the entries of directory n from position offset to the end of their page, or none after the last.
func (h *snapshotHandler) readPage(n *snapshotNode, offset uint64) ([]cowstore.ViewEntry, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	var start pageStart
	for pageIndex := 0; ; pageIndex++ {
		if pageIndex < len(n.pages) && n.pages[pageIndex].offset <= offset {
			start = n.pages[pageIndex]
			continue
		}
		page, err := h.fetchPage(n, start)
		end := start.offset + uint64(len(page.Entries))
		if err != nil {
			return nil, err
		}
		if offset < end || len(page.NextToken) == 0 {
			return page.Entries[min(offset, end)-start.offset:], nil
		}
		// A page that was fetched again may have another length.
		start = pageStart{offset: end, token: string(page.NextToken)}
		n.pages = slices.Insert(n.pages, pageIndex, start)
	}
}

func (h *snapshotHandler) fetchPage(n *snapshotNode, start pageStart) (cowstore.ViewPage, error) {
	key := pageKey{n.id, start}
	if page, isDecoded := h.listings.pages.Get(key); isDecoded {
		return page, nil
	}
	opened, err := n.tree.acquire(h.ctx)
	if err != nil {
		return cowstore.ViewPage{}, err
	}
	defer n.tree.release()
	page, err := opened.cache.ListPage(h.ctx, n.getDirectory(opened.root.Path), []byte(start.token))
	if err == nil {
		h.listings.pages.Add(key, page)
	}
	return page, err
}
