package namespace

import (
	"context"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func applyRenewLease(tx *state.Tx, command *catalogpb.RenewLease) (*protocol.RenewLeaseResponse, error) {
	request := command.Request
	renewed, err := loadOwnLease(tx, command.Caller.User, block.LeaseID(request.Lease))
	if err != nil {
		return nil, err
	}
	if err := renewed.checkLive(); err != nil {
		return nil, err
	}
	grant := renewed.newGrant(tx)
	observedEpoch := min(request.ObservedEpoch, grant.Epoch)
	if observedEpoch+countLeaseEpochs(tx) < grant.Epoch {
		grant.ObservedEpochTooOld = true
		return &protocol.RenewLeaseResponse{Grant: grant}, nil
	}
	requestedPins := sortPins(request)
	if request.Sequence > renewed.Sequence {
		renewed.Sequence = request.Sequence
		// Purges have relied on the earlier value, so it never falls.
		renewed.ObservedEpoch = max(renewed.ObservedEpoch, observedEpoch)
		if state.GetLevel(tx) < feature.Level2 {
			command.RefusedPins = findRefusedPins(tx, command)
		}
		replacePins(tx, renewed.id, subtractSorted(requestedPins, command.RefusedPins))
		renewed.dropResults(tx, request)
		renewed.extend(tx)
	}
	heldPins := pins.Get(tx, renewed.getKey()).GetVersions()
	return &protocol.RenewLeaseResponse{Grant: grant, RejectedPins: subtractSorted(requestedPins, heldPins)}, nil
}

func sortPins(request *protocol.RenewLeaseRequest) []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(request.PinnedVersions)))
}

// findRefusedPins returns the new pins on versions that do not exist or that the caller may not read. A pin that the
// lease holds outlasts its grant.
func findRefusedPins(reader state.Reader, command *catalogpb.RenewLease) []uint64 {
	permissions := loadCallerPermissions(reader, command.Caller)
	if permissions.IsAdmin() {
		return nil
	}
	heldPins := pins.Get(reader, state.NewKey(command.Request.Lease)).GetVersions()
	return slices.DeleteFunc(subtractSorted(sortPins(command.Request), heldPins), func(version uint64) bool {
		if versions.Has(reader, state.NewKey(version)) {
			return !isVersionForbidden(reader, permissions, version)
		}
		row := snapshots.Get(reader, state.NewKey(version))
		return row != nil && permissions.IsVisible(row.Path)
	})
}

// screenPins sets command.RefusedPins. It follows the path of each new pin, which is too long for the state machine.
// A pin arrives minutes after its open, so the root's checksum replaces a grant that no longer covers it.
func (s *Service) screenPins(ctx context.Context, command *catalogpb.RenewLease) error {
	request := command.Request
	pinChecksums := request.PinChecksums
	request.PinChecksums = nil
	if len(request.PinnedVersions) == 0 {
		return nil
	}
	screen := func(reader state.Reader) error {
		refusedPins := findRefusedPins(reader, command)
		var openedVersions []uint64
		for index, version := range request.PinnedVersions[:min(len(request.PinnedVersions), len(pinChecksums))] {
			if _, isRefused := slices.BinarySearch(refusedPins, version); !isRefused {
				continue
			}
			if root := GetVersionRoot(reader, version); root != nil && root.ComputeChecksum() == pinChecksums[index] {
				openedVersions = append(openedVersions, version)
			}
		}
		slices.Sort(openedVersions)
		command.RefusedPins = subtractSorted(refusedPins, openedVersions)
		return nil
	}
	err := s.options.Database.ReadLocal(screen)
	if len(command.RefusedPins) > 0 {
		// The local state may lack a recent version or grant.
		err = s.options.Database.Read(ctx, screen)
	}
	return err
}

// dropResults closes the abandoned transactions and deletes the results that the client no longer needs.
func (l *lease) dropResults(tx *state.Tx, request *protocol.RenewLeaseRequest) {
	l.closeTransactions(request.AbandonedTransactions...)
	for _, transaction := range request.AbandonedTransactions {
		// A client may abandon a transaction without knowing that it committed. That result stays resolvable.
		if key := state.NewKey(transaction); results.Get(tx, key).GetResult().GetRefusal() != nil {
			results.Delete(tx, key)
		}
	}
	closed := l.getClosedSet()
	for _, transaction := range request.ReceivedTransactions {
		// While its transaction is open, a cached refusal is what stops a duplicate from committing (R7).
		if closed.Contains(block.TransactionID(transaction)) {
			results.Delete(tx, state.NewKey(transaction))
		}
	}
}
