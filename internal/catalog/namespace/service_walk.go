package namespace

import (
	"cmp"
	"context"
	"encoding/binary"
	"iter"
	"slices"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// ListVersions returns one page of the current and retained file versions at or below a path, deleted files included,
// in depth-first order. The page token is the next version followed by its path. A page may be empty.
func (s *Service) ListVersions(ctx context.Context, request *protocol.ListRequest) (*protocol.ListResponse, error) {
	return state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.ListResponse, error) {
		walk := versionWalk{history: newPeerHistory(ctx, reader)}
		return walk.readPage(request)
	})
}

// versionWalk fills one page. Its time and memory are linear in the size of the page and the depth of the tree.
type versionWalk struct {
	history
	// names is the path that is being visited.
	names     []string
	page      listPage
	pathCount int
	// observeFile, if set, is called for each file whose newest version is in the page.
	observeFile func(*storedEntry)
	// search, if set, sets the IsInSnapshot of each version.
	search *holderSearch
}

func (w *versionWalk) readPage(request *protocol.ListRequest) (*protocol.ListResponse, error) {
	path, err := resolvePath(w.reader, request.Path)
	if err != nil {
		return nil, err
	}
	w.names, w.omitsAttributes = path.names, true
	inodes := slices.Collect(w.scanInodes(path.names))
	var start walkPosition
	if len(request.PageToken) > 0 {
		start, err = decodeWalkToken(request.PageToken, len(path.names))
	} else if len(inodes) == 0 {
		err = path.newNotFoundError()
	}
	if err != nil {
		return nil, err
	}
	token := w.visitPath(slices.Values(inodes), start)
	return &protocol.ListResponse{Files: w.page.files, NextPageToken: token}, nil
}

// walkPosition is a version of a relative path. The zero value is the newest version of the path itself.
type walkPosition struct {
	names   []string
	version uint64
}

func encodeWalkToken(names []string, version uint64) []byte {
	return append(binary.AppendUvarint(nil, version), limits.JoinPath(names)...)
}

// decodeWalkToken returns the position of token relative to its ancestor at depth.
func decodeWalkToken(token []byte, depth int) (walkPosition, error) {
	version, length := binary.Uvarint(token)
	names := strings.FieldsFunc(string(token[max(length, 0):]), func(character rune) bool { return character == '/' })
	if length <= 0 || len(names) < depth {
		return walkPosition{}, errcode.InvalidArgument.Errorf("page token of %d bytes is malformed", len(token))
	}
	return walkPosition{names: names[depth:], version: version}, nil
}

// visitPath adds the versions at and below the inodes of one path, from start on. It returns the next page's token if
// the page is full.
func (w *versionWalk) visitPath(inodes iter.Seq[*storedEntry], start walkPosition) []byte {
	var firstChild string
	if len(start.names) > 0 {
		firstChild = start.names[0]
	} else if token := w.addVersions(inodes, start.version); token != nil {
		return token
	}
	for name, parents := range scanChildNames(w.reader, collectDirectories(inodes), firstChild) {
		var childStart walkPosition
		if name == firstChild {
			childStart = walkPosition{names: start.names[1:], version: start.version}
		}
		w.names = append(w.names, name)
		if token := w.visitPath(w.scanWalkedChildren(parents, name), childStart); token != nil {
			return token
		}
		w.names = w.names[:len(w.names)-1]
	}
	return nil
}

// scanWalkedChildren replaces a deleted directory below limits.MaxListedDepth by all the files in it.
func (w *versionWalk) scanWalkedChildren(parents []*storedEntry, name string) iter.Seq[*storedEntry] {
	isTooDeep := len(w.names) > limits.MaxListedDepth
	return func(yield func(*storedEntry) bool) {
		for entry := range scanChildren(w.reader, parents, name) {
			if isTooDeep && entry.trashRow != nil {
				if !w.visitFiles(entry, yield) {
					return
				}
			} else if !yield(entry) {
				return
			}
		}
	}
}

// visitFiles visits the files at or below root, until visit returns false. It does not recurse.
func (w *versionWalk) visitFiles(root *storedEntry, visit func(*storedEntry) bool) bool {
	for queue := []*storedEntry{root}; len(queue) > 0; queue = queue[1:] {
		entry := queue[0]
		if entry.file.Type != directoryType {
			if !visit(entry) {
				return false
			}
			continue
		}
		for name, parents := range scanChildNames(w.reader, []*storedEntry{entry}, "") {
			for child := range scanChildren(w.reader, parents, name) {
				child.parent, child.file.ExtendedAttributes = nil, nil // The queue must not retain these.
				queue = append(queue, child)
			}
		}
	}
	return true
}

func (w *versionWalk) addVersions(inodes iter.Seq[*storedEntry], firstVersion uint64) []byte {
	w.pathCount++
	if w.pathCount > pageEntryCount {
		return encodeWalkToken(w.names, 0)
	}
	for entry, file := range w.scanVersions(inodes, firstVersion) {
		if file.Type != fileType {
			continue
		}
		if w.search != nil {
			row := versions.Get(w.reader, state.NewKey(file.Version))
			deletion, _ := entry.findDeletion()
			end := cmp.Or(row.EndRevision, deletion.GetDeletedRevision(), w.reader.Revision()+1)
			file.IsInSnapshot = w.search.holdsVersion(file.Version, row, end)
		}
		if !w.page.addFile(limits.JoinPath(w.names), file) {
			return encodeWalkToken(w.names, file.Version)
		}
		if w.observeFile != nil && file.Version == entry.file.Version {
			w.observeFile(entry)
		}
	}
	return nil
}
