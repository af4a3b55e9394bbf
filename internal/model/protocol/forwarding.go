package protocol

import (
	"maps"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
)

// ForwardingClass is how a proxy treats a catalog method.
type ForwardingClass uint8

// The classes. The zero value is that of a method that clients send to the catalog themselves.
const (
	// ForwardIdempotent is for a request that is safe to repeat.
	ForwardIdempotent ForwardingClass = iota + 1
	// ForwardMutation is for a request that the catalog deduplicates, and to which R7 applies.
	ForwardMutation
	// ForwardEssential is ForwardIdempotent with flow.PriorityHigh, because its loss causes more work.
	ForwardEssential
	// ForwardLongPoll is ForwardIdempotent for a request that mostly waits. It takes no credit.
	ForwardLongPoll
)

// forwardedCatalogMethods and forwardedServerMethods are all that a proxy may call on behalf of a peer. They must never
// have a method of administration, certificates, revocations, witnesses, recovery, verification, garbage collection or
// R13's confirmations: a proxy can claim to be any user or block server.
var (
	// forwardedCatalogMethods are served by every proxy, and package catalogclient sends them to one.
	forwardedCatalogMethods = map[*rpc.Descriptor]ForwardingClass{
		Lookup.Descriptor:        ForwardIdempotent,
		ListDirectory.Descriptor: ForwardIdempotent,
		ListHistory.Descriptor:   ForwardIdempotent,
		ListChanges.Descriptor:   ForwardIdempotent,

		ReadDirectories.Descriptor:    ForwardIdempotent,
		GetRestrictionMark.Descriptor: ForwardIdempotent,

		OpenView.Descriptor:              ForwardIdempotent,
		DiffTrees.Descriptor:             ForwardIdempotent,
		ListSnapshots.Descriptor:         ForwardIdempotent,
		ListSnapshotSchedules.Descriptor: ForwardIdempotent,
		CreateSnapshot.Descriptor:        ForwardMutation,
		RemoveSnapshot.Descriptor:        ForwardMutation,
		ScheduleSnapshots.Descriptor:     ForwardMutation,

		GetMirror.Descriptor:         ForwardIdempotent,
		ReadMirrorEntries.Descriptor: ForwardIdempotent,
		ListMirrorChanges.Descriptor: ForwardIdempotent,
		ClaimMirrorTasks.Descriptor:  ForwardEssential,

		Commit.Descriptor:             ForwardMutation,
		Merge.Descriptor:              ForwardMutation,
		CloneDirectory.Descriptor:     ForwardMutation,
		ResolveTransaction.Descriptor: ForwardEssential,
		WaitForTurn.Descriptor:        ForwardLongPoll,
		AwaitVerification.Descriptor:  ForwardLongPoll,

		OpenLease.Descriptor:    ForwardEssential,
		RenewLease.Descriptor:   ForwardEssential,
		ReleaseLease.Descriptor: ForwardEssential,

		ReportLocks.Descriptor: ForwardEssential,
		SetLocks.Descriptor:    ForwardEssential,
		TestLock.Descriptor:    ForwardLongPoll,
		ListLocks.Descriptor:   ForwardIdempotent,
		ReadClock.Descriptor:   ForwardIdempotent,

		GetRoutes.Descriptor:             ForwardEssential,
		GetRouteTable.Descriptor:         ForwardIdempotent,
		GetWritablePartitions.Descriptor: ForwardEssential,
		ListDamagedPartitions.Descriptor: ForwardIdempotent,
		ReportUnreachable.Descriptor:     ForwardIdempotent,
	}
	// proxyMethods are sent to a proxy as well, which answers them itself.
	proxyMethods = map[*rpc.Descriptor]ForwardingClass{
		LoadDirectories.Descriptor: ForwardIdempotent,
		RenewMountCache.Descriptor: ForwardEssential,
	}
	// forwardedServerMethods are those that the other services of a proxy call with rpc.WithOrigin.
	forwardedServerMethods = []*rpc.Descriptor{
		GetBlock.Descriptor, GetRelayedBlock.Descriptor, CheckBlock.Descriptor, DeriveRanges.Descriptor,
		PutBlocks.Descriptor, ReservePut.Descriptor, ReleasePut.Descriptor,
	}
)

func init() {
	for _, method := range slices.Concat(ListForwardedMethods(), forwardedServerMethods) {
		method.IsForwardable = true
	}
}

// FindLeaderMethod returns nil unless CallLeader accepts methodID. GetSettings confirms the leader before a mutation.
func FindLeaderMethod(methodID uint32) *rpc.Descriptor {
	for _, method := range append(ListForwardedMethods(), GetSettings.Descriptor) {
		if uint32(method.ID) == methodID {
			return method
		}
	}
	return nil
}

// GetForwardingClass returns 0 unless clients send method to the catalog through a proxy.
func GetForwardingClass(method *rpc.Descriptor) ForwardingClass {
	if class, isForwarded := forwardedCatalogMethods[method]; isForwarded {
		return class
	}
	return proxyMethods[method]
}

// ListForwardedMethods returns the methods that a proxy forwards to the catalog, in no particular order.
func ListForwardedMethods() []*rpc.Descriptor {
	return slices.Collect(maps.Keys(forwardedCatalogMethods))
}
