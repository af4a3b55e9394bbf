package namespace

import (
	"cmp"
	"context"
	"iter"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// maxListedPinCount bounds the pins of one response, but for those of its last lease.
const maxListedPinCount = 1 << 20

// RegisterSurveyHandlers adds the methods with which an administrator examines all versions, whatever their paths.
func (s *Service) RegisterSurveyHandlers(mux *rpc.Mux) {
	handleQuery(mux, s.options.Database, protocol.ListVersionRoots, ListVersionRoots)
	handleQuery(mux, s.options.Database, protocol.GetVersionDescriptions, describeVersions)
	handleQuery(mux, s.options.Database, protocol.ListPins, listPins)
}

func handleQuery[Request, Response any](
	mux *rpc.Mux, database *state.Database, method rpc.Method[Request, Response],
	read func(state.Reader, *Request) (*Response, error),
) {
	rpc.Handle(mux, method, func(ctx context.Context, request *Request) (*Response, error) {
		return state.Query(ctx, database, func(reader state.Reader) (*Response, error) { return read(reader, request) })
	})
}

// ListVersionRoots answers protocol.ListVersionRoots.
func ListVersionRoots(
	reader state.Reader, request *protocol.ListVersionRootsRequest,
) (*protocol.VersionRootPage, error) {
	page, rowCount := &protocol.VersionRootPage{}, 0
	for _, id := range request.Transactions {
		if transaction := block.TransactionID(id); !loadClosedSet(reader, transaction.Lease()).Contains(transaction) {
			page.OpenTransactions = append(page.OpenTransactions, id)
		}
	}
	for root := range scanRequestedRoots(reader, request) {
		if rowCount++; rowCount > protocol.MaxSurveyedVersionCount {
			page.Next = &protocol.VersionKey{Family: uint64(root.Family), Version: root.Version}
			break
		}
		if root.PurgedRevision == 0 {
			page.Versions = append(page.Versions, &protocol.VersionRoot{Version: root.Version, Root: root.Root})
		}
	}
	return page, nil
}

func scanRequestedRoots(reader state.Reader, request *protocol.ListVersionRootsRequest) iter.Seq[VersionRoot] {
	from := VersionKey{Family: block.FamilyID(request.From.GetFamily()), Version: request.From.GetVersion()}
	if len(request.Families) == 0 {
		return ScanVersions(reader, from)
	}
	return func(yield func(VersionRoot) bool) {
		scanFamily, closeScanner := NewFamilyScanner(reader)
		defer closeScanner()
		for _, family := range request.Families {
			if block.FamilyID(family) < from.Family {
				continue
			} else if block.FamilyID(family) > from.Family {
				from = VersionKey{Family: block.FamilyID(family)}
			}
			for root := range scanFamily(from) {
				if !yield(root) {
					return
				}
			}
		}
	}
}

func describeVersions(
	reader state.Reader, request *protocol.DescribeVersionsRequest,
) (*protocol.VersionDescriptionList, error) {
	if err := limits.Check("number of versions", len(request.Versions), protocol.MaxDescribedVersionCount); err != nil {
		return nil, err
	}
	list := &protocol.VersionDescriptionList{}
	for _, version := range request.Versions {
		row := versions.Get(reader, state.NewKey(version))
		if row == nil {
			continue
		}
		description := &protocol.VersionDescription{
			Version: version, State: protocol.VersionState_VERSION_STATE_RETAINED, Path: row.Path,
			Size: int64(getRoot(reader, row.Family, version).Size),
		}
		names, isComplete := findInodeNames(reader, row.Inode, limits.MaxPathDepth)
		if isComplete {
			description.Path = limits.JoinPath(names)
		}
		switch {
		case row.PurgeDeferred:
			description.State = protocol.VersionState_VERSION_STATE_PINNED
		case row.IsHeld:
			description.State = protocol.VersionState_VERSION_STATE_SNAPSHOT
			description.Path = cmp.Or(row.Path, description.Path)
		// A deleted inode keeps its parent pointer, so only the way down shows that it is still linked.
		case row.SupersededEpoch == 0 && isComplete && resolveNames(reader, names).file.GetVersion() == version:
			description.State = protocol.VersionState_VERSION_STATE_CURRENT
		}
		list.Versions = append(list.Versions, description)
	}
	return list, nil
}

func listPins(reader state.Reader, request *protocol.ListPinsRequest) (*protocol.PinList, error) {
	list, pinCount := &protocol.PinList{}, 0
	for _, lease := range request.Leases {
		if err := limits.Check("number of pins", pinCount, maxListedPinCount); err != nil {
			return nil, err
		}
		pinned := pins.Get(reader, state.NewKey(lease)).GetVersions()
		if request.MaxCount > 0 {
			pinned = pinned[:min(len(pinned), int(request.MaxCount))]
		}
		list.Pins, pinCount = append(list.Pins, &protocol.PinList_Pins{Versions: pinned}), pinCount+len(pinned)
	}
	return list, nil
}
