package namespace

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"github.com/tidwall/btree"

	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// listDirectory returns one page of the newest entry of each name, in all the directories that are or were at a path.
func (h history) listDirectory(request *protocol.ListRequest) (*protocol.ListResponse, error) {
	path, err := resolveVisiblePath(h.reader, h.permissions, request.Path)
	if err != nil {
		return nil, err
	}
	h.omitsAttributes = true
	directories := collectDirectories(h.scanInodes(path.names))
	if len(directories) == 0 {
		_, err := resolveDirectory(h.reader, h.permissions, request.Path)
		return nil, err
	}
	prefix := strings.TrimSuffix(path.String(), "/") + "/"
	var page listPage
	for name, parents := range scanChildNames(h.reader, directories, string(request.PageToken)) {
		entry := h.findNewestChild(parents, name)
		if entry == nil {
			continue
		}
		entry.file.IsDeleted = entry.deletion != notDeleted
		isListed := h.permissions.IsListable(prefix+name, entry.file.Type == directoryType && !entry.file.IsDeleted)
		if isListed && !page.addFile(prefix+name, entry.file) {
			return &protocol.ListResponse{Files: page.files, NextPageToken: []byte(name)}, nil
		}
	}
	return &protocol.ListResponse{Files: page.files}, nil
}

func (h history) findNewestChild(parents []*storedEntry, name string) (newest *storedEntry) {
	for index := range parents {
		for entry := range scanChildren(h.reader, parents[index:index+1], name) {
			if newest != nil && entry.deletion < newest.deletion {
				break
			}
			if h.isReadable(entry) {
				newest = entry
				break
			}
		}
	}
	return newest
}

func collectDirectories(inodes iter.Seq[*storedEntry]) (directories []*storedEntry) {
	for entry := range inodes {
		if entry.file.Type == directoryType {
			entry.file.ExtendedAttributes = nil
			directories = append(directories, entry)
		}
	}
	return directories
}

// scanChildren yields the current and retained entries of name in each of parents.
func scanChildren(reader state.Reader, parents []*storedEntry, name string) iter.Seq[*storedEntry] {
	return func(yield func(*storedEntry) bool) {
		for _, parent := range parents {
			for entry := parent.findChild(reader, name); entry != nil; entry = parent.findDeletedChild(reader, entry.key) {
				if !yield(entry) {
					return
				}
			}
		}
	}
}

// scanChildNames yields, from firstName on, each name that exists or is in the trash in any of directories, with the
// directories that have it. It holds no iterator while it yields.
func scanChildNames(
	reader state.Reader, directories []*storedEntry, firstName string,
) iter.Seq2[string, []*storedEntry] {
	return func(yield func(string, []*storedEntry) bool) {
		var byNextName btree.Map[string, []*childCursor]
		queueCursor := func(cursor *childCursor, lowestName string) {
			inode := cursor.directory.file.Inode
			name := findNextName(reader, entryHeaders, inode, &cursor.entryNames, lowestName)
			deletedName := findNextName(reader, trash, inode, &cursor.trashNames, lowestName)
			if name == "" || deletedName != "" && deletedName <= name {
				name = deletedName
			} else {
				cursor.directory.undeletedName = name
			}
			if name != "" {
				queued, _ := byNextName.Get(name)
				byNextName.Set(name, append(queued, cursor))
			}
		}
		for _, directory := range directories {
			queueCursor(&childCursor{directory: directory}, firstName)
		}
		for byNextName.Len() > 0 {
			name, cursors, _ := byNextName.PopMin()
			parents := make([]*storedEntry, len(cursors))
			for index, cursor := range cursors {
				parents[index] = cursor.directory
			}
			// The order must not depend on firstName, because a page can end between two versions of one name.
			slices.SortFunc(parents, func(a, b *storedEntry) int { return cmp.Compare(b.deletion, a.deletion) })
			if !yield(name, parents) {
				return
			}
			for _, cursor := range cursors {
				queueCursor(cursor, name+"\x01")
			}
		}
	}
}

// childCursor is the position of scanChildNames in one directory.
type childCursor struct {
	directory              *storedEntry
	entryNames, trashNames nameBuffer
}

// nameBuffer has names that were read ahead, because a seek costs as much as reading dozens of rows.
type nameBuffer struct {
	names []string
	// readCount doubles with each read, so that at most half of the rows are read in vain.
	readCount  int
	isComplete bool
}

// findNextName returns directory's first name in table from lowestName on, or "". lowestName must not fall.
func findNextName[Row any](
	reader state.Reader, table state.Table[Row], directory uint64, buffer *nameBuffer, lowestName string,
) string {
	const maxReadCount = 64
	for len(buffer.names) > 0 && buffer.names[0] < lowestName {
		buffer.names = buffer.names[1:]
	}
	if len(buffer.names) == 0 && !buffer.isComplete {
		buffer.readCount = min(max(2*buffer.readCount, 1), maxReadCount)
		for key := range table.Scan(reader, newEntryKey(directory, lowestName), state.NewKey(directory+1)) {
			if buffer.names = append(buffer.names, decodeLocation(key).Name); len(buffer.names) == buffer.readCount {
				break
			}
		}
		buffer.isComplete = len(buffer.names) < buffer.readCount
	}
	if len(buffer.names) == 0 {
		return ""
	}
	return buffer.names[0]
}
