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
		return versions.Has(reader, state.NewKey(version)) && !isVersionForbidden(reader, permissions, version)
	})
}

// screenPins sets command.RefusedPins. It follows the path of each new pin, which is too long for the state machine.
func (s *Service) screenPins(ctx context.Context, command *catalogpb.RenewLease) error {
	if len(command.Request.PinnedVersions) == 0 {
		return nil
	}
	screen := func(reader state.Reader) error {
		command.RefusedPins = findRefusedPins(reader, command)
		return nil
	}
	if err := s.options.Database.ReadLocal(screen); len(command.RefusedPins) == 0 {
		return err
	}
	// The local state may lack a recent version or grant.
	return s.options.Database.Read(ctx, screen)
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
	closed := decodeClosedSet(l.Lease)
	for _, transaction := range request.ReceivedTransactions {
		// While its transaction is open, a cached refusal is what stops a duplicate from committing (R7).
		if closed.Contains(block.TransactionID(transaction)) {
			results.Delete(tx, state.NewKey(transaction))
		}
	}
}

// replacePins makes a lease pin exactly those of the sorted, distinct requestedPins that are not purged.
func replacePins(tx *state.Tx, id block.LeaseID, requestedPins []uint64) {
	key := state.NewKey(uint64(id))
	previousPins := pins.Get(tx, key).GetVersions()
	if slices.Equal(previousPins, requestedPins) {
		return
	}
	for _, version := range subtractSorted(previousPins, requestedPins) {
		unpinVersion(tx, version)
	}
	var rejectedPins []uint64
	for _, version := range subtractSorted(requestedPins, previousPins) {
		if !pinVersion(tx, version) {
			rejectedPins = append(rejectedPins, version)
		}
	}
	if heldPins := subtractSorted(requestedPins, rejectedPins); len(heldPins) > 0 {
		pins.Put(tx, key, &catalogpb.Pins{Versions: heldPins})
	} else {
		pins.Delete(tx, key)
	}
}

// pinVersion returns false if the version is purged.
func pinVersion(tx *state.Tx, version uint64) bool {
	key := state.NewKey(version)
	row := versions.Get(tx, key)
	if row == nil {
		return false
	}
	row.PinCount++
	versions.Put(tx, key, row)
	return true
}

func unpinVersion(tx *state.Tx, version uint64) {
	key := state.NewKey(version)
	row := versions.Get(tx, key)
	row.PinCount--
	versions.Put(tx, key, row)
	if row.PurgeDeferred {
		// Every lease observed the retirement before the purge was deferred, and observed epochs never fall (R4).
		purgeVersion(tx, version)
	}
}

// subtractSorted returns the elements of values that are not in the sorted slice excluded.
func subtractSorted(values, excluded []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(values), func(value uint64) bool {
		_, found := slices.BinarySearch(excluded, value)
		return found
	})
}
