package access

import (
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// AppendChangedKeys appends the cache keys of the users that the command of tx has added, changed or revoked.
func AppendChangedKeys(keys []uint64, tx *state.Tx) []uint64 {
	for change := range users.ScanChanges(tx) {
		keys = append(keys, protocol.NewUserKey(string(change.Key)))
	}
	return keys
}
