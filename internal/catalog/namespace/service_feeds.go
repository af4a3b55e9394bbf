package namespace

import (
	"cmp"
	"context"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// These methods serve package changefeed.

// maxFeedIndexCount bounds the sum of the lengths of one response's pages.
const maxFeedIndexCount = 1 << 20

// ListChangeKeys returns the keys of the next records of the log.
func (s *Service) ListChangeKeys(
	ctx context.Context, request *protocol.ListChangeKeysRequest,
) (*protocol.ChangeKeys, error) {
	after := request.GetAfterPosition()
	return state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.ChangeKeys, error) {
		if request.AfterPosition == nil {
			return &protocol.ChangeKeys{Position: protocol.GetRevisionEnd(reader.Revision())}, requireChangeLog(reader)
		}
		if err := checkPosition(reader, after); err != nil {
			return nil, err
		}
		return s.readChangeKeys(reader, after), nil
	})
}

// readChangeKeys covers at most one page of changes.
func (s *Service) readChangeKeys(reader state.Reader, after uint64) *protocol.ChangeKeys {
	result := &protocol.ChangeKeys{Position: protocol.GetRevisionEnd(reader.Revision())}
	var changeCount, textSize int
	for record := range s.logTail.scanRecords(reader, after, result.Position) {
		for _, keys := range record.keys {
			result.Keys = append(result.Keys, keys...)
		}
		changeCount, textSize = changeCount+max(len(record.changes), 1), textSize+measureText(record.changes)
		if changeCount >= pageEntryCount || textSize >= pageTextSize {
			result.Position, result.HasMore = record.position, true
			break
		}
	}
	slices.Sort(result.Keys)
	result.Keys = slices.Compact(result.Keys)
	return result
}

// ReadChangeFeeds returns the changes of each feed in a range that ListChangeKeys has returned. That call has
// taken the read barrier, so a replica that has applied the range needs none.
func (s *Service) ReadChangeFeeds(
	ctx context.Context, request *protocol.ReadChangeFeedsRequest,
) (response *protocol.ReadChangeFeedsResponse, err error) {
	isApplied := false
	read := func(reader state.Reader) error {
		if isApplied = request.EndPosition <= protocol.GetRevisionEnd(reader.Revision()); !isApplied {
			return errcode.InvalidArgument.Errorf("end_position=%d is ahead of the change log", request.EndPosition)
		}
		if err := checkPosition(reader, request.AfterPosition); err != nil {
			return err
		}
		response, err = s.readChangeFeeds(reader, request)
		return err
	}
	if err = s.options.Database.ReadLocal(read); !isApplied {
		err = s.options.Database.Read(ctx, read)
	}
	return response, err
}

// feedChange is a stored change, and whether it is the first of its commit.
type feedChange struct {
	*protocol.Change
	isFirst bool
}

func (s *Service) readChangeFeeds(
	reader state.Reader, request *protocol.ReadChangeFeedsRequest,
) (*protocol.ReadChangeFeedsResponse, error) {
	var stored []feedChange
	// Most changes concern none of the feeds, which are those of one proxy.
	storedIndexesByKey := map[uint32][]int{}
	for _, feed := range request.Feeds {
		for _, key := range protocol.ListFeedKeys(cleanPath(feed.Path)) {
			storedIndexesByKey[key] = nil
		}
	}
	for record := range s.logTail.scanRecords(reader, request.AfterPosition, request.EndPosition) {
		for index, change := range record.changes {
			for _, key := range record.keys[index] {
				if indexes, isFollowed := storedIndexesByKey[key]; isFollowed {
					storedIndexesByKey[key] = append(indexes, len(stored))
				}
			}
			stored = append(stored, feedChange{change, isFirstOfCommit(record.position, index)})
		}
		if err := limits.Check("number of changes in the range", len(stored), maxExaminedChangeCount); err != nil {
			return nil, err
		}
	}
	builder := feedResponseBuilder{response: &protocol.ReadChangeFeedsResponse{}, indexes: map[*protocol.Change]uint32{}}
	paths := newInodePaths(reader)
	var storedIndexes []int
	var visible []*protocol.Change
	for _, feed := range request.Feeds {
		filter, err := newFeedFilter(paths, feed)
		if err != nil || builder.isFull() {
			builder.response.Pages = append(builder.response.Pages, &protocol.ChangeFeedPage{IsOmitted: true})
			continue
		}
		storedIndexes, visible = storedIndexes[:0], visible[:0]
		for _, key := range protocol.ListFeedKeys(filter.root) {
			storedIndexes = append(storedIndexes, storedIndexesByKey[key]...)
		}
		slices.Sort(storedIndexes)
		for _, index := range slices.Compact(storedIndexes) {
			visible = filter.appendVisible(visible, stored[index].Change, stored[index].isFirst)
		}
		builder.addPage(visible)
	}
	return builder.response, nil
}

func newFeedFilter(paths *inodePaths, feed *protocol.ChangeFeed) (*changeFilter, error) {
	peer := rpc.Peer{Name: feed.User, Role: rpc.Role(feed.Role), CredentialID: feed.CredentialId}
	root, err := limits.CleanPath(feed.Path)
	if peer.Role > rpc.RoleAdmin {
		err = errcode.PermissionDenied.Errorf("%q is not a user", peer.Name)
	}
	if err := cmp.Or(err, access.CheckCredentials(paths.reader, peer)); err != nil {
		return nil, err
	}
	return newChangeFilter(paths, access.LoadPermissions(paths.reader, peer), root)
}

// feedResponseBuilder sends a change that several feeds share once.
type feedResponseBuilder struct {
	response             *protocol.ReadChangeFeedsResponse
	indexes              map[*protocol.Change]uint32
	indexCount, textSize int
}

func (b *feedResponseBuilder) isFull() bool {
	return b.indexCount >= maxFeedIndexCount || b.textSize >= pageTextSize ||
		len(b.response.Changes) >= maxExaminedChangeCount
}

func (b *feedResponseBuilder) addPage(changes []*protocol.Change) {
	page, firstIndex := &protocol.ChangeFeedPage{}, len(b.response.Changes)
	for _, change := range changes {
		index, isAdded := b.indexes[change]
		if !isAdded {
			index = uint32(len(b.response.Changes))
			b.indexes[change], b.response.Changes = index, append(b.response.Changes, change)
		}
		page.ChangeIndexes = append(page.ChangeIndexes, index)
	}
	b.indexCount, b.textSize = b.indexCount+len(changes), b.textSize+measureText(b.response.Changes[firstIndex:])
	b.response.Pages = append(b.response.Pages, page)
}
