package namespace

import (
	"cmp"
	"context"
	"encoding/binary"
	"iter"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	pageEntryCount = limits.MaxPageLength
	// pageTextSize bounds the bytes of a page's paths and symlink targets, which keeps it below the message size limit.
	pageTextSize = 2 << 20
)

// Lookup returns the current version of a path, or one of its retained versions.
func (s *Service) Lookup(ctx context.Context, request *protocol.LookupRequest) (*protocol.LookupResponse, error) {
	return state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.LookupResponse, error) {
		history := newPeerHistory(ctx, reader)
		permissions := history.permissions
		if request.View != nil {
			return lookUpInView(reader, permissions, request)
		}
		resolve := resolveVisiblePath
		if request.Version != 0 {
			// A directory that is only visible may have replaced a file.
			resolve = resolveHistoryPath
		}
		text := request.Path
		if request.MovedFile != nil {
			text = cmp.Or(findMovedFile(reader, request.MovedFile), text)
		}
		path, err := resolve(reader, permissions, text)
		if err != nil {
			return nil, err
		}
		file := &protocol.FileInfo{}
		if !request.IsWriteAccessOnly {
			if file, err = history.findVersion(path, request.Version); err != nil {
				return nil, err
			}
		}
		file.Path, file.WriteAccess = path.String(), findWriteAccess(reader, permissions, path)
		file.StartRevision = 0
		response := &protocol.LookupResponse{File: file, LatestVersion: lastID.Get(reader)}
		if request.IncludesLastRename {
			response.LastRename = s.findLastRename(reader, file.Inode)
		}
		return response, nil
	})
}

// ListDirectory returns one page of a directory, sorted by name. The page token is the next name.
func (s *Service) ListDirectory(ctx context.Context, request *protocol.ListRequest) (*protocol.ListResponse, error) {
	if err := limits.Check("number of names to list", len(request.Names), limits.MaxPageLength); err != nil {
		return nil, err
	}
	return state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.ListResponse, error) {
		if request.IncludesDeleted {
			return newPeerHistory(ctx, reader).listDirectory(request)
		}
		permissions := access.LoadPermissions(reader, rpc.GetPeer(ctx))
		if request.View != nil {
			return listViewDirectory(reader, permissions, request)
		}
		directory, err := resolveDirectory(reader, permissions, request.Path)
		if err != nil {
			return nil, err
		}
		prefix := strings.TrimSuffix(directory.String(), "/") + "/"
		var page listPage
		for name, file := range selectEntries(reader, directory.file.Inode, request) {
			file.OmitsExtendedAttributes = len(file.ExtendedAttributes) > 0
			isFull := request.MaxLength != 0 && len(page.files) == int(request.MaxLength)
			isListed := permissions.IsListable(prefix+name, file.Type == directoryType)
			if isListed && (isFull || !page.addFile(prefix+name, file)) {
				return &protocol.ListResponse{Files: page.files, NextPageToken: []byte(name)}, nil
			}
		}
		return &protocol.ListResponse{Files: page.files}, nil
	})
}

func selectEntries(
	reader state.Reader, directory uint64, request *protocol.ListRequest,
) iter.Seq2[string, *protocol.FileInfo] {
	if len(request.Names) == 0 {
		return scanDirectory(reader, directory, string(request.PageToken))
	}
	return func(yield func(string, *protocol.FileInfo) bool) {
		for _, name := range request.Names {
			if file := entries.Get(reader, newEntryKey(directory, name)); file != nil && !yield(name, file) {
				return
			}
		}
	}
}

// ListHistory returns one page of a path's current and retained versions, newest first. The page token is the next
// version; if that has been retired meanwhile, so have the older ones, and the page is empty.
func (s *Service) ListHistory(ctx context.Context, request *protocol.ListRequest) (*protocol.ListResponse, error) {
	return state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.ListResponse, error) {
		permissions := access.LoadPermissions(reader, rpc.GetPeer(ctx))
		path, err := resolveHistoryPath(reader, permissions, request.Path)
		if err != nil {
			return nil, err
		}
		firstVersion, _ := binary.Uvarint(request.PageToken)
		var page listPage
		for _, file := range newPeerHistory(ctx, reader).scanPath(path, firstVersion) {
			if !page.addFile(path.String(), file) {
				return &protocol.ListResponse{Files: page.files, NextPageToken: binary.AppendUvarint(nil, file.Version)}, nil
			}
		}
		if len(page.files) == 0 && firstVersion == 0 {
			return nil, newVersionNotFoundError(path, 0)
		}
		if len(page.files) == 0 && isVersionRetained(reader, firstVersion) {
			return nil, errcode.NotFound.Errorf("%q was renamed while its history was listed", path)
		}
		return &protocol.ListResponse{Files: page.files}, nil
	})
}

// resolveHistoryPath resolves a readable path. One above the limits, which v0.1.0 allowed, must have a version.
func resolveHistoryPath(reader state.Reader, permissions access.Permissions, text string) (*resolvedPath, error) {
	path, err := resolveCallerPath(reader, permissions, text)
	if path == nil {
		return nil, err
	}
	if grantError := permissions.CheckPath(readLevel, path.String()); err == nil || grantError != nil {
		return path, grantError
	}
	for range (history{reader: reader, permissions: permissions, budget: &workBudget{}}).scanPath(path, 0) {
		return path, nil
	}
	return nil, err
}

type listPage struct {
	files    []*protocol.FileInfo
	textSize int
}

// addFile returns false, without adding file, if the page is full.
func (p *listPage) addFile(path string, file *protocol.FileInfo) bool {
	if len(p.files) >= pageEntryCount || p.textSize >= pageTextSize {
		return false
	}
	p.files = append(p.files, summarizeFile(path, file))
	p.textSize += len(path) + len(file.SymlinkTarget)
	return true
}
