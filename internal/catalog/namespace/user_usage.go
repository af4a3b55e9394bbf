package namespace

import (
	"cmp"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// An inode's metadata is charged to its owner from its first change at feature level 2, which sets its ChangedTime,
// until it is purged.

func getUserUsage(reader state.Reader, user string) *catalogpb.UserUsage {
	if row := userUsage.Get(reader, state.Key(user)); row != nil {
		return row
	}
	return &catalogpb.UserUsage{}
}

// updateUserUsage returns the updated row.
func updateUserUsage(tx *state.Tx, user string, update func(*catalogpb.UserUsage)) *catalogpb.UserUsage {
	row := getUserUsage(tx, user)
	if update(row); row.SizeVT() > 0 {
		userUsage.Put(tx, state.Key(user), row)
	} else {
		userUsage.Delete(tx, state.Key(user))
	}
	return row
}

// GetKeptBytes returns the bytes of user's uploads that a quota refused, and that are kept as deleted entries.
func GetKeptBytes(reader state.Reader, user string) uint64 {
	return getUserUsage(reader, user).KeptBytes
}

func updateKeptBytes(tx *state.Tx, user string, oldBytes, newBytes uint64) {
	if oldBytes != newBytes {
		updateUserUsage(tx, user, func(row *catalogpb.UserUsage) { row.KeptBytes += newBytes - oldBytes })
	}
}

func chargeLease(tx *state.Tx, user string) error {
	row := updateUserUsage(tx, user, func(row *catalogpb.UserUsage) { row.LeaseCount++ })
	if limit := GetSettings(tx).UserLeaseLimit; row.LeaseCount > limit {
		return errcode.LimitExceeded.Errorf("user %q already has user_lease_limit=%d leases: close some clients, or ask "+
			"an administrator to run `cowstore lease end` or to raise that setting", user, limit)
	}
	return nil
}

func refundLease(tx *state.Tx, user string) {
	updateUserUsage(tx, user, func(row *catalogpb.UserUsage) { row.LeaseCount-- })
}

// metadataCharge is one command's change to the metadata of one owner.
type metadataCharge struct {
	owner      string
	addedBytes int64
	// adoptedBytes cause no refusal, because a removal adds them: inodes from feature level 1, and large past entries.
	adoptedBytes uint64
}

func (e *editor) findCharge(owner string) *metadataCharge {
	index := slices.IndexFunc(e.charges, func(charge metadataCharge) bool { return charge.owner == owner })
	if index < 0 {
		index, e.charges = len(e.charges), append(e.charges, metadataCharge{owner: owner})
	}
	return &e.charges[index]
}

func (e *editor) setExtendedAttributes(file *protocol.FileInfo, attributes []*protocol.ExtendedAttribute) {
	previousBytes := measureMetadata(file)
	file.ExtendedAttributes = attributes
	if file.ChangedTime != 0 {
		e.findCharge(file.Owner).addedBytes += int64(measureMetadata(file) - previousBytes)
	}
}

// settleUsage stores the charges, and checks them and the quotas.
func (e *editor) settleUsage() error {
	switch {
	case e.historyBytes == 0:
	case e.hasOtherThanRemovals:
		e.findCharge(e.caller.User).addedBytes += int64(e.historyBytes)
	default:
		e.findCharge(e.caller.User).adoptedBytes += e.historyBytes
	}
	for _, charge := range e.charges {
		row := updateUserUsage(e.tx, charge.owner, func(row *catalogpb.UserUsage) {
			row.MetadataBytes += uint64(charge.addedBytes) + charge.adoptedBytes
		})
		if err := checkUserMetadata(e.tx, charge.owner, row.MetadataBytes); err != nil && charge.addedBytes > 0 {
			return err
		}
	}
	return cmp.Or(e.checkHistoryLimit(), e.quotas.checkUsage(e.tx))
}

func checkUserMetadata(reader state.Reader, user string, metadataBytes uint64) error {
	if limit := GetSettings(reader).UserMetadataLimit; metadataBytes > limit {
		return errcode.QuotaExceeded.Errorf("user %q would own %d bytes of metadata, and the setting user_metadata_limit "+
			"is %d: until its retention ends, each entry counts %d bytes plus its extended attributes, and each change %d",
			user, metadataBytes, limit, entryOverhead, changeOverhead)
	}
	return nil
}

func refundMetadata(tx *state.Tx, purged *protocol.FileInfo) {
	if purged.ChangedTime != 0 {
		refundMetadataBytes(tx, purged.Owner, measureMetadata(purged))
	}
}

func refundMetadataBytes(tx *state.Tx, user string, size uint64) {
	updateUserUsage(tx, user, func(row *catalogpb.UserUsage) { row.MetadataBytes -= min(row.MetadataBytes, size) })
}
