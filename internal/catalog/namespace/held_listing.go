package namespace

import (
	"bytes"
	"context"
	"iter"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A page token of ListHeldVersions is one of these prefixes, and then the next key of releaseQueue or of heldVersions.
const (
	queuedTokenPrefix   = "q"
	assignedTokenPrefix = "a"
)

// listHeldVersions reads the held versions of the whole cluster.
func (s *Service) listHeldVersions(ctx context.Context, request *protocol.ListRequest) (*protocol.ListResponse, error) {
	root, err := limits.CleanPath(request.Path)
	if err != nil {
		return nil, err
	}
	return state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.ListResponse, error) {
		var page listPage
		examinedCount := 0
		for token, version := range scanHeldVersions(reader, request.PageToken) {
			row := versions.Get(reader, state.NewKey(version))
			examinedCount++
			if examinedCount > maxExaminedChangeCount ||
				row != nil && limits.ContainsPath(root, row.Path) && !page.addFile(row.Path,
					&protocol.FileInfo{Inode: row.Inode, Version: version, Root: getRoot(reader, row.Family, version)}) {
				return &protocol.ListResponse{Files: page.files, NextPageToken: token}, nil
			}
		}
		return &protocol.ListResponse{Files: page.files}, nil
	})
}

// scanHeldVersions yields each examined row's page token, with its held version or 0. It reads releaseQueue first,
// because versions move from there to heldVersions between pages.
func scanHeldVersions(reader state.Reader, token []byte) iter.Seq2[[]byte, uint64] {
	return func(yield func([]byte, uint64) bool) {
		assignedStart, isQueueScanned := bytes.CutPrefix(token, []byte(assignedTokenPrefix))
		if !isQueueScanned {
			assignedStart = nil
		}
		if search := newHolderSearch(reader); search != nil && !isQueueScanned {
			for key, task := range releaseQueue.tasks.Scan(reader, bytes.TrimPrefix(token, []byte(queuedTokenPrefix)), nil) {
				if !yield(slices.Concat([]byte(queuedTokenPrefix), key), findQueuedVersion(reader, search, key, task)) {
					return
				}
			}
		}
		for key, held := range heldVersions.Scan(reader, assignedStart, nil) {
			if held.NewestVersion == 0 && !yield(slices.Concat([]byte(assignedTokenPrefix), key), ^key.Uint64(1)) {
				return
			}
		}
	}
}

// findQueuedVersion returns the version that a task of releaseQueue will assign to a snapshot for the first time, or 0.
func findQueuedVersion(reader state.Reader, search *holderSearch, key state.Key, task *catalogpb.Task) uint64 {
	version := key.Uint64(1)
	if task.Kind == catalogpb.Task_SEARCH_HOLDER && task.HeldRow.Kind == catalogpb.HeldRow_VERSION {
		version = state.Key(task.HeldRow.Key).Uint64(0)
	} else if task.Kind != catalogpb.Task_PURGE_RETIRED_VERSION {
		return 0
	}
	row := versions.Get(reader, state.NewKey(version))
	if row == nil || row.PurgeDeferred || heldVersions.Has(reader, newHeldVersionKey(row.Inode, version)) {
		return 0
	}
	for held := newHeldVersionRow(version, row, row.EndRevision); !search.isExcluded(held); {
		if search.findHolder(held) != 0 {
			return version
		}
	}
	return 0
}
