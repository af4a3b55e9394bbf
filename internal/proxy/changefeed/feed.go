package changefeed

import (
	"sort"
	"sync/atomic"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// maxKeptChangeCount bounds the changes that a feed keeps beside those of the last round, and so the size of a page.
const maxKeptChangeCount = 512

type feedKey struct {
	peer rpc.Peer
	path string
}

// feed has all changes of its key between firstPosition and the Hub's position.
type feed struct {
	key        feedKey
	encoded    *protocol.ChangeFeed
	changeKeys []uint32

	firstPosition uint64
	// changes are shared with responses, so no element is overwritten.
	changes []*protocol.Change
	// changed is closed and replaced when changes or firstPosition may give a waiting request an answer.
	changed chan struct{}

	// isChecked is set once the catalog has accepted a request for key. Until then it could refuse one that would wait.
	isChecked    atomic.Bool
	requestCount int
	wasUsed      bool
}

func newFeed(key feedKey, firstPosition uint64) *feed {
	return &feed{
		key: key, changeKeys: protocol.ListFeedKeys(key.path), firstPosition: firstPosition, changed: make(chan struct{}),
		encoded: &protocol.ChangeFeed{
			Path: key.path, User: key.peer.Name, Role: uint32(key.peer.Role), CredentialId: key.peer.CredentialID,
		},
	}
}

// listChangesAfter returns the changes of the revisions that follow the one of position.
func (f *feed) listChangesAfter(position uint64) []*protocol.Change {
	revision := protocol.GetChangeRevision(position)
	return f.changes[sort.Search(len(f.changes), func(index int) bool { return f.changes[index].Revision > revision }):]
}

// dropChanges drops the changes up to the revision of position.
func (f *feed) dropChanges(position uint64) {
	kept := f.listChangesAfter(position)
	if droppedCount := len(f.changes) - len(kept); droppedCount > 0 {
		f.firstPosition = max(f.firstPosition, protocol.GetRevisionEnd(f.changes[droppedCount-1].Revision))
		f.changes = append([]*protocol.Change(nil), kept...)
	}
}

// restartAt sends the requests that precede position to the catalog.
func (f *feed) restartAt(position uint64) {
	f.firstPosition, f.changes = position, nil
	f.notifyRequests()
}

func (f *feed) notifyRequests() {
	close(f.changed)
	f.changed = make(chan struct{})
}

// feedUpdate is one round's result for one feed. page refers to changes.
type feedUpdate struct {
	feed    *feed
	page    *protocol.ChangeFeedPage
	changes []*protocol.Change
}

func (u feedUpdate) applyUpdate(position uint64) {
	f := u.feed
	if u.page.IsOmitted {
		f.restartAt(position)
		return
	}
	if len(u.page.ChangeIndexes) == 0 {
		return
	}
	if excessCount := len(f.changes) - maxKeptChangeCount; excessCount > 0 {
		f.dropChanges(protocol.GetRevisionEnd(f.changes[excessCount-1].Revision))
	}
	for _, index := range u.page.ChangeIndexes {
		f.changes = append(f.changes, u.changes[index])
	}
	f.notifyRequests()
}
