package marks

import (
	"slices"

	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// maxUpdateKeyCount bounds the size of a CacheUpdate. A commit that changes more revokes its owner's copies too.
const maxUpdateKeyCount = 32

// declineMarkedChanges reports the unmarked keys too. The leader then refuses to mark them, so that a commit to many
// directories does not meet a new mark at each attempt.
func declineMarkedChanges(tx *state.Tx, request, response any) error {
	commit, _ := request.(*catalogpb.Commit)
	owner := commit.GetRequest().GetCacheOwner()
	if owner == 0 && markIndex.IsEmpty(tx) {
		return nil
	}
	const usualKeyCount = 16
	keys := access.AppendChangedKeys(namespace.AppendChangedKeys(make([]uint64, 0, usualKeyCount), tx), tx)
	// A repeated attempt writes nothing, and its missing update tells the owner that it has lost one.
	hasUpdate := owner != 0 && len(keys) > 0 && len(keys) <= maxUpdateKeyCount
	var directories []uint64
	for _, key := range keys {
		directory, isContent := protocol.DecodeContentKey(key)
		if isContent && hasUpdate {
			directories = append(directories, directory)
		}
		if isContent && (!hasUpdate || !slices.Contains([]uint64{0, owner}, findOwner(tx, directory))) {
			keys = append(keys, protocol.NewOwnedKey(directory))
		}
	}
	if slices.ContainsFunc(keys, func(key uint64) bool { return markIndex.Get(tx, key) != 0 }) {
		return &state.DeclinedError{Keys: sortUniquely(keys)}
	}
	if hasUpdate {
		// The stored result has been written, so it lacks the update.
		response.(*protocol.CommitResult).CacheUpdate = &protocol.CacheUpdate{
			Revision: tx.Revision(), ChangedDirectories: sortUniquely(directories),
			Changes: namespace.ListEntryChanges(tx, func(directory uint64) bool { return findOwner(tx, directory) == owner }),
		}
	}
	return nil
}

// findOwner returns that of the directory's owned mark, or 0.
func findOwner(tx *state.Tx, directory uint64) uint64 {
	key := protocol.NewOwnedKey(directory)
	if markIndex.Get(tx, key) == 0 {
		return 0
	}
	return markTable.Get(tx, state.NewKey(key)).Owner
}

func sortUniquely(numbers []uint64) []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(numbers)))
}
