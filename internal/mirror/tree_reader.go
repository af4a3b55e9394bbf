package mirror

import (
	"context"
	"path"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

const (
	selectorsPerRequest = 1024
	readConcurrency     = 8
)

type entry = protocol.FileInfo

const (
	fileType      = protocol.FileType_FILE_TYPE_FILE
	directoryType = protocol.FileType_FILE_TYPE_DIRECTORY
)

func isDirectory(e *entry) bool { return e.GetType() == directoryType }

// isFile is false for nil, whose type is that of a file.
func isFile(e *entry) bool { return e != nil && e.Type == fileType }

// treeReader reads the entries at and below root in batches.
type treeReader struct {
	cluster *Cluster
	root    string
	// view is nil for the present.
	view *protocol.View
}

// viewError means that a view has expired, or hides an entry.
type viewError struct {
	view  *protocol.View
	cause error
}

func (e *viewError) Error() string { return e.cause.Error() }
func (e *viewError) Unwrap() error { return e.cause }

// readEntries returns what selectors select, in their order. setSelectors puts some of them in a request.
func readEntries[Selector any](
	ctx context.Context, r *treeReader, selectors []Selector,
	setSelectors func(*protocol.ReadMirrorEntriesRequest, []Selector),
) ([]*entry, error) {
	chunks := slices.Collect(slices.Chunk(selectors, selectorsPerRequest))
	results, group := make([][]*entry, len(chunks)), sched.NewGroup(r.cluster.scheduler, readConcurrency)
	for index := 0; index < len(chunks) && group.Err() == nil; index++ {
		group.Go(func() error {
			request := &protocol.ReadMirrorEntriesRequest{Root: r.root, View: r.view}
			for remaining := chunks[index]; len(remaining) > 0; {
				setSelectors(request, remaining)
				page, err := catalogclient.Call(ctx, r.cluster.catalog, protocol.ReadMirrorEntries, request)
				if err != nil {
					return err
				}
				results[index] = append(results[index], page.Files...)
				remaining, request.PageToken = remaining[page.SelectorCount:], page.NextPageToken
			}
			return nil
		})
	}
	err := group.Wait()
	switch errcode.Classify(err) {
	case errcode.Stale, errcode.Conflict, errcode.InvalidArgument, errcode.PermissionDenied:
		if r.view != nil {
			err = &viewError{r.view, err}
		}
	}
	return slices.Concat(results...), err
}

func indexEntries[Key comparable](entries []*entry, getKey func(*entry) Key) map[Key]*entry {
	index := make(map[Key]*entry, len(entries))
	for _, e := range entries {
		index[getKey(e)] = e
	}
	return index
}

// findPaths omits the paths that are absent.
func (r *treeReader) findPaths(ctx context.Context, paths []string) (map[string]*entry, error) {
	entries, err := readEntries(ctx, r, slices.Compact(slices.Sorted(slices.Values(paths))),
		func(request *protocol.ReadMirrorEntriesRequest, part []string) { request.Paths = part })
	return indexEntries(entries, (*entry).GetPath), err
}

// findPath returns nil if entryPath is absent.
func (r *treeReader) findPath(ctx context.Context, entryPath string) (*entry, error) {
	entries, err := r.findPaths(ctx, []string{entryPath})
	return entries[entryPath], err
}

// findInodes omits the inodes that are absent.
func (r *treeReader) findInodes(ctx context.Context, inodes []uint64) (map[uint64]*entry, error) {
	entries, err := readEntries(ctx, r, slices.Compact(slices.Sorted(slices.Values(inodes))),
		func(request *protocol.ReadMirrorEntriesRequest, part []uint64) { request.Inodes = part })
	return indexEntries(entries, (*entry).GetInode), err
}

// listFamilies returns the files of families.
func (r *treeReader) listFamilies(ctx context.Context, families []uint64) ([]*entry, error) {
	return readEntries(ctx, r, families,
		func(request *protocol.ReadMirrorEntriesRequest, part []uint64) { request.Families = part })
}

// listDirectories returns the entries of directories, by the path of each and sorted by name.
func (r *treeReader) listDirectories(ctx context.Context, directories []string) (map[string][]*entry, error) {
	entries, err := readEntries(ctx, r, directories,
		func(request *protocol.ReadMirrorEntriesRequest, part []string) { request.Directories = part })
	children := make(map[string][]*entry, len(directories))
	for _, child := range entries {
		parent := path.Dir(child.Path)
		children[parent] = append(children[parent], child)
	}
	return children, err
}

// listTree returns the entry at top, and all below it.
func (r *treeReader) listTree(ctx context.Context, top string) ([]*entry, error) {
	first, err := r.findPath(ctx, top)
	if first == nil {
		return nil, err
	}
	entries := []*entry{first}
	for next := 0; next < len(entries) && err == nil; {
		var directories []string
		for ; next < len(entries); next++ {
			if isDirectory(entries[next]) {
				directories = append(directories, entries[next].Path)
			}
		}
		var children map[string][]*entry
		children, err = r.listDirectories(ctx, directories)
		for _, directory := range directories {
			entries = append(entries, children[directory]...)
		}
	}
	return entries, err
}
