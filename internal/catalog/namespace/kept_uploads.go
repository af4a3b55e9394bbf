package namespace

import (
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
)

// GetKeptBytes returns the bytes of user's uploads that a quota refused, and that are kept as deleted entries.
func GetKeptBytes(reader state.Reader, user string) uint64 {
	return keptUploads.Get(reader, state.NewKey().AppendText(user)).GetLogicalBytes()
}

func updateKeptBytes(tx *state.Tx, user string, oldBytes, newBytes uint64) {
	if oldBytes == newBytes {
		return
	}
	key := state.NewKey().AppendText(user)
	if total := GetKeptBytes(tx, user) - oldBytes + newBytes; total != 0 {
		keptUploads.Put(tx, key, &catalogpb.Usage{LogicalBytes: total})
	} else {
		keptUploads.Delete(tx, key)
	}
}
