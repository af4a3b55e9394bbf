package cowstore

import (
	"cmp"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// Ownership holds the Unix owner and group that a mount with --allow-other shows and enforces. It is unrelated to the
// store's users and grants. A nil ID is not stored.
//
// A new entry gets the IDs of its directory. Rename, Restore and CloneDirectory keep them.
type Ownership struct {
	UserID  *uint32 `json:"uid,omitempty"`
	GroupID *uint32 `json:"gid,omitempty"`
}

func decodeOwnership(encoded *protocol.Ownership) Ownership {
	if encoded == nil {
		return Ownership{}
	}
	return Ownership{UserID: encoded.UserId, GroupID: encoded.GroupId}
}

// WithOwnership sets the IDs of ownership that are not nil. Setting one requires feature level 3.
func WithOwnership(ownership Ownership) OperationOption {
	if ownership == (Ownership{}) {
		return OperationOption{}
	}
	return newAttributeOption("WithOwnership", func(changes *protocol.AttributeChanges) {
		earlier := decodeOwnership(changes.Ownership)
		changes.Ownership = &protocol.Ownership{
			UserId: cmp.Or(ownership.UserID, earlier.UserID), GroupId: cmp.Or(ownership.GroupID, earlier.GroupID),
		}
	})
}

// checkOwnershipLevel refuses what a leader of v0.3.0 would ignore.
func checkOwnershipLevel(level feature.Level, operations []*protocol.Operation) error {
	hasOwnership := func(operation *protocol.Operation) bool { return operation.GetAttributes().GetOwnership() != nil }
	if level >= feature.Level3 || !slices.ContainsFunc(operations, hasOwnership) {
		return nil
	}
	return level.Require(feature.Level3, "storing a Unix owner or group")
}

// GetFeatureLevel returns the cluster's feature level, which limits the transaction's options.
func (t *Transaction) GetFeatureLevel() int { return int(t.lease.Level) }
