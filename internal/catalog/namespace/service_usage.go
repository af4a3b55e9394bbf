package namespace

import (
	"context"
	"encoding/binary"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func (s *Service) listTreeVersions(ctx context.Context, request *protocol.ListRequest) (*protocol.ListResponse, error) {
	path, err := limits.CleanPath(request.Path)
	if err != nil {
		return nil, err
	}
	return state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.ListResponse, error) {
		walk := versionWalk{history: newPeerHistory(ctx, reader), search: newHolderSearch(reader)}
		if err := walk.permissions.CheckTree(readLevel, path); err != nil {
			return nil, err
		}
		return walk.readPage(request)
	})
}

// holdsVersion reports whether a snapshot contains a version that was current until endRevision. s may be nil.
func (s *holderSearch) holdsVersion(version uint64, row *catalogpb.Version, endRevision uint64) bool {
	for held := newHeldVersionRow(version, row, endRevision); !s.isExcluded(held); {
		if s.findHolder(held) != 0 {
			return true
		}
	}
	return false
}

// holdsVersionAtLastPath reports whether a snapshot has a version that has ended at row.Path, as grants see it.
func (s *holderSearch) holdsVersionAtLastPath(version uint64, row *catalogpb.Version) bool {
	for _, searchesReaders := range []bool{false, true} {
		held := newHeldVersionRow(version, row, row.EndRevision)
		held.SearchesReaders = searchesReaders
		holder := snapshots.Get(s.reader, state.NewKey(s.findHolder(held)))
		if holder != nil && holder.Path == findSnapshotPath(s.reader, holder.Directory) {
			return true
		}
	}
	return false
}

func (s *Service) listFamilyVersions(
	ctx context.Context, request *protocol.ListRequest,
) (*protocol.ListResponse, error) {
	start := VersionKey{Family: block.FamilyID(request.Family)}
	start.Version, _ = binary.Uvarint(request.PageToken)
	return state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.ListResponse, error) {
		permissions := access.LoadPermissions(reader, rpc.GetPeer(ctx))
		page, rowCount, search := &protocol.ListResponse{}, 0, newHolderSearch(reader)
		for root := range ScanVersions(reader, start) {
			if root.Family != start.Family {
				break
			}
			if rowCount++; rowCount > pageEntryCount {
				page.NextPageToken = binary.AppendUvarint(nil, root.Version)
				break
			}
			row := versions.Get(reader, state.NewKey(root.Version))
			isRetained := isRowRetained(reader, row)
			if row == nil || row.PurgeDeferred || !isRetained && !search.holdsVersion(root.Version, row, row.EndRevision) {
				continue
			}
			// A root is the capability to read its version.
			isReadable := row.Path == "" || permissions.Allows(readLevel, row.Path)
			if isRetained {
				isReadable = isReadable && !isVersionForbidden(reader, permissions, root.Version)
			} else if !readsTree(permissions, "/") {
				isReadable = isReadable && row.Path != "" && search.holdsVersionAtLastPath(root.Version, row)
			}
			if !isReadable {
				return nil, errcode.PermissionDenied.Errorf(
					"a file may share blocks with a version that you may not read, so an administrator has to measure it")
			}
			page.Files = append(page.Files, &protocol.FileInfo{Version: root.Version, Root: root.Root})
		}
		return page, nil
	})
}
