package namespace

import (
	"slices"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

// pinCounts has the number of leases that pin each version at feature level 2. Level 1 keeps it in the version's row.
var pinCounts = state.NewReferenceIndex(pins, (*catalogpb.Pins).GetVersions)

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

// pinVersion returns false if the version is purged. The number may also be that of a snapshot.
func pinVersion(tx *state.Tx, version uint64) bool {
	exists := state.GetLevel(tx) >= feature.Level2 && pinCounts.Get(tx, version) > 0 ||
		versions.Has(tx, state.NewKey(version)) || snapshots.Has(tx, state.NewKey(version))
	if exists {
		addPinCount(tx, version, 1)
	}
	return exists
}

func unpinVersion(tx *state.Tx, version uint64) {
	if addPinCount(tx, version, -1) != 0 {
		return
	}
	if row := versions.Get(tx, state.NewKey(version)); row == nil {
		resumeSnapshotRelease(tx, version)
	} else if row.PurgeDeferred {
		// Every lease observed the retirement before the purge was deferred, and observed epochs never fall (R4).
		purgeVersion(tx, version, row)
	}
}

// addPinCount returns the new count.
func addPinCount(tx *state.Tx, version uint64, difference int32) int32 {
	if state.GetLevel(tx) >= feature.Level2 {
		return pinCounts.Add(tx, version, difference)
	}
	key := state.NewKey(version)
	row := versions.Get(tx, key)
	row.PinCount += uint32(difference)
	versions.Put(tx, key, row)
	return int32(row.PinCount)
}

func isPinned(tx *state.Tx, version uint64, row *catalogpb.Version) bool {
	if state.GetLevel(tx) >= feature.Level2 {
		return pinCounts.Get(tx, version) > 0
	}
	return row.PinCount > 0
}

// subtractSorted returns the elements of values that are not in the sorted slice excluded.
func subtractSorted(values, excluded []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(values), func(value uint64) bool {
		_, found := slices.BinarySearch(excluded, value)
		return found
	})
}
