package namespace

import (
	"context"
	"encoding/binary"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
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
	if err := s.options.Database.Read(ctx, func(reader state.Reader) error {
		return access.LoadPermissions(reader, rpc.GetPeer(ctx)).CheckTree(readLevel, path)
	}); err != nil {
		return nil, err
	}
	return s.ListVersions(ctx, request)
}

func (s *Service) listFamilyVersions(
	ctx context.Context, request *protocol.ListRequest,
) (*protocol.ListResponse, error) {
	start := VersionKey{Family: block.FamilyID(request.Family)}
	start.Version, _ = binary.Uvarint(request.PageToken)
	return state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.ListResponse, error) {
		permissions := access.LoadPermissions(reader, rpc.GetPeer(ctx))
		page, rowCount := &protocol.ListResponse{}, 0
		for root := range ScanVersions(reader, start) {
			if root.Family != start.Family {
				break
			}
			if rowCount++; rowCount > pageEntryCount {
				page.NextPageToken = binary.AppendUvarint(nil, root.Version)
				break
			}
			row := versions.Get(reader, state.NewKey(root.Version))
			if !isRowRetained(reader, row) || row.PurgeDeferred {
				continue
			}
			// A root is the capability to read its version.
			if isVersionForbidden(reader, permissions, root.Version) ||
				row.Path != "" && !permissions.Allows(readLevel, row.Path) {
				return nil, errcode.PermissionDenied.Errorf(
					"a file may share blocks with a version that you may not read, so an administrator has to measure it")
			}
			page.Files = append(page.Files, &protocol.FileInfo{Version: root.Version, Root: root.Root})
		}
		return page, nil
	})
}
