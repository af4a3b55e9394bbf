package surveyclient

import (
	"context"
	"iter"
	"slices"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// ListRootPages yields the pages of request, which it modifies.
func ListRootPages(
	ctx context.Context, catalog *catalogclient.Client, request *protocol.ListVersionRootsRequest,
) iter.Seq2[*protocol.VersionRootPage, error] {
	return func(yield func(*protocol.VersionRootPage, error) bool) {
		for {
			page, err := catalogclient.CallFollower(ctx, catalog, protocol.ListVersionRoots, request)
			if !yield(page, err) || page.GetNext() == nil {
				return
			}
			request.From, request.Transactions = page.Next, nil
		}
	}
}

// DescribeVersions omits the versions that are purged.
func DescribeVersions(
	ctx context.Context, catalog *catalogclient.Client, versions []uint64,
) (map[uint64]*protocol.VersionDescription, error) {
	descriptions := map[uint64]*protocol.VersionDescription{}
	for batch := range slices.Chunk(versions, protocol.MaxDescribedVersionCount) {
		list, err := catalogclient.CallFollower(ctx, catalog, protocol.GetVersionDescriptions,
			&protocol.DescribeVersionsRequest{Versions: batch})
		if err != nil {
			return nil, err
		}
		for _, description := range list.Versions {
			descriptions[description.Version] = description
		}
	}
	return descriptions, nil
}

// FormatVersionState returns "current", "retained", "snapshot" or "pinned".
func FormatVersionState(state protocol.VersionState) string {
	return strings.ToLower(strings.TrimPrefix(state.String(), "VERSION_STATE_"))
}
