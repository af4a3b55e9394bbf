package namespace

import (
	"context"
	"encoding/binary"
	"iter"
	"slices"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sorted"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// ListVersions returns one page of the current and retained file versions at or below a path, deleted files included,
// in depth-first order. The page token is the next version followed by its path. A page may be empty.
func (s *Service) ListVersions(ctx context.Context, request *protocol.ListRequest) (*protocol.ListResponse, error) {
	return state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.ListResponse, error) {
		path, err := resolvePath(reader, request.Path)
		if err != nil {
			return nil, err
		}
		walk := versionWalk{reader: reader}
		if len(request.PageToken) > 0 {
			err = walk.decodeToken(request.PageToken)
		} else if len(slices.Collect(scanPathInodes(reader, path.names))) == 0 {
			err = path.newNotFoundError()
		}
		if err != nil {
			return nil, err
		}
		token := walk.visitPath(path.names)
		return &protocol.ListResponse{Files: walk.page.files, NextPageToken: token}, nil
	})
}

// versionWalk fills one page, starting at firstVersion of the path firstNames.
type versionWalk struct {
	reader       state.Reader
	firstNames   []string
	firstVersion uint64
	page         listPage
	pathCount    int
}

func encodeWalkToken(path *resolvedPath, version uint64) []byte {
	return append(binary.AppendUvarint(nil, version), path.String()...)
}

func (w *versionWalk) decodeToken(token []byte) error {
	version, length := binary.Uvarint(token)
	if length <= 0 {
		return errcode.InvalidArgument.Errorf("page token of %d bytes is malformed", len(token))
	}
	// Renaming a directory can make a path longer than limits.SplitPath accepts.
	w.firstVersion, w.firstNames = version, strings.Split(string(token[length:]), "/")[1:]
	return nil
}

// visitPath adds the versions at and below a path. It returns the next page's token if the page is full.
func (w *versionWalk) visitPath(names []string) []byte {
	path := &resolvedPath{names: names}
	var firstVersion uint64
	var firstChild string
	if len(names) < len(w.firstNames) && slices.Equal(names, w.firstNames[:len(names)]) {
		firstChild = w.firstNames[len(names)]
	} else if slices.Equal(names, w.firstNames) {
		firstVersion = w.firstVersion
	}
	if firstChild == "" {
		if token := w.addHistory(path, firstVersion); token != nil {
			return token
		}
	}
	for name := range scanChildNames(w.reader, names, firstChild) {
		if token := w.visitPath(append(slices.Clip(names), name)); token != nil {
			return token
		}
	}
	return nil
}

func (w *versionWalk) addHistory(path *resolvedPath, firstVersion uint64) []byte {
	w.pathCount++
	if w.pathCount > pageEntryCount {
		return encodeWalkToken(path, 0)
	}
	for _, file := range scanHistory(w.reader, path, firstVersion) {
		if file.Type == fileType && !w.page.addFile(limits.JoinPath(path.names), file) {
			return encodeWalkToken(path, file.Version)
		}
	}
	return nil
}

// scanChildNames yields, from firstName on, each name that exists or is in the trash in any directory that is or was
// at the path.
func scanChildNames(reader state.Reader, names []string, firstName string) iter.Seq[string] {
	return func(yield func(string) bool) {
		var sources []sorted.Source[string]
		for parent := range scanPathInodes(reader, names) {
			if parent.file.Type != directoryType {
				continue
			}
			nextEntry, stopEntries := iter.Pull(scanNames(reader, entries, parent.file.Inode, firstName))
			defer stopEntries()
			nextDeleted, stopDeleted := iter.Pull(scanNames(reader, trash, parent.file.Inode, firstName))
			defer stopDeleted()
			sources = append(sources, nextEntry, nextDeleted)
		}
		sorted.Union(sources, strings.Compare)(yield)
	}
}

func scanNames[Row any](
	reader state.Reader, table state.Table[Row], directory uint64, firstName string,
) iter.Seq[string] {
	return func(yield func(string) bool) {
		for key := range table.Scan(reader, newEntryKey(directory, firstName), state.NewKey(directory+1)) {
			if name, _, _ := strings.Cut(key.Text(1), "\x00"); !yield(name) {
				return
			}
		}
	}
}
