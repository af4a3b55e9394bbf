// Package protocol defines the messages and RPC methods that clients and servers share.
//
// Method IDs are part of the wire format. Each subject has a range: 1-9 blocks, 10-49 leases, files and
// commits, 50-59 cluster, 60-89 placement and repair, 90-119 garbage collection, 120-139 consensus, 140-169 access
// control and backups. The methods of feature level 3 have these ranges:
//
//	300-319  forwarding and watches of proxies
//	320-329  administration of proxies
//	330-349  block requests through proxies
//	350-369  liveness and work of block servers
//	370-399  consensus and the catalog's state
//	400-439  change log, snapshots and namespace history
//	440-459  caches of mounts
//	460-499  stores, maintenance, verification and space
//	500-509  mirrors
//	510-529  upgrade, recovery and access control
package protocol

import (
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
)

// A busy client has a connection to every block server. After a power loss, its retry budget would let it replace only
// one of them a second.
func init() { GetBlock.RepeatsAfterReset = true }

// Methods of a block server.
var (
	// PutBlocks returns once the blocks are durable in the store.
	PutBlocks = rpc.NewMethod[PutBlocksRequest, PutBlocksResponse](1, "PutBlocks", rpc.RoleUser, rpc.KindCatalog)
	// ReservePut admits a PutBlocks before its payload is sent. ID 215 is the transport's cancellation.
	ReservePut = rpc.NewMethod[PutBlocksRequest, PutReservation](216, "ReservePut", rpc.RoleUser, rpc.KindCatalog)
	// ReleasePut ends a reservation that will not be used.
	ReleasePut = rpc.NewMethod[PutReservation, Empty](217, "ReleasePut", rpc.RoleUser, rpc.KindCatalog)
	// ForwardPayload delivers the payload of a reservation. Only the client's own PutBlocks stores it.
	ForwardPayload = rpc.NewMethod[PutReservation, Empty](218, "ForwardPayload", rpc.RoleServer, rpc.KindBlockServer)
	// GetBlock returns errcode.NotFound only from a replica that has synced the partition. The caller verifies the
	// content, and reports a mismatch with CheckBlock.
	GetBlock = rpc.NewMethod[GetBlockRequest, GetBlockResponse](2, "GetBlock", rpc.RoleUser, rpc.KindCatalog)
	// GetRelayedBlock is GetBlock for the relay that a member has named.
	GetRelayedBlock = rpc.NewMethod[RelayRequest, GetBlockResponse](235, "GetRelayedBlock", rpc.RoleUser, rpc.KindCatalog)
	// CopyRelayedBlock gives a relay the whole block of which its reader may read a part.
	CopyRelayedBlock = rpc.NewMethod[RelayRequest, CopyRelayedBlockResponse](
		236, "CopyRelayedBlock", rpc.RoleServer, rpc.KindBlockServer)
	// CheckBlock verifies the stored content against its CRC without returning it. A damaged copy is queued for repair.
	CheckBlock = rpc.NewMethod[GetBlockRequest, Empty](3, "CheckBlock", rpc.RoleUser, rpc.KindCatalog)
	// DeriveRanges narrows and joins capabilities without reading the block. It fails if the copy is known to be damaged.
	DeriveRanges = rpc.NewMethod[GetBlockRequest, DeriveRangesResponse](200, "DeriveRanges", rpc.RoleUser, rpc.KindCatalog)
	// ComputeSignatures reads spans of a block as GetBlock does, and returns a checksum for each chunk of them.
	ComputeSignatures = rpc.NewMethod[ComputeSignaturesRequest, ComputeSignaturesResponse](
		230, "ComputeSignatures", rpc.RoleUser)
	// Ping does nothing. Clients use it to learn that a server is responsive again.
	Ping = rpc.NewMethod[Empty, Empty](4, "Ping", rpc.RoleUser, rpc.AllKinds...)
	// ListKnownCatalogs returns the addresses at which the server looks for the catalog.
	ListKnownCatalogs = rpc.NewMethod[Empty, CatalogReplicaList](243, "ListKnownCatalogs", rpc.RoleUser)
	// GetUncommittedBytes returns what the server holds for open transactions.
	GetUncommittedBytes = rpc.NewMethod[Empty, UncommittedBytes](16, "GetUncommittedBytes", rpc.RoleAdmin)
)

// Methods of the catalog leader.
var (
	OpenLease    = rpc.NewMethod[ClientInfo, LeaseGrant](10, "OpenLease", rpc.RoleUser, rpc.KindCatalog)
	RenewLease   = rpc.NewMethod[RenewLeaseRequest, RenewLeaseResponse](11, "RenewLease", rpc.RoleUser, rpc.KindCatalog)
	ReleaseLease = rpc.NewMethod[ReleaseLeaseRequest, Empty](12, "ReleaseLease", rpc.RoleUser, rpc.KindCatalog)
	ListLeases   = rpc.NewMethod[ListLeasesRequest, LeasePage](13, "ListLeases", rpc.RoleAdmin)
	// EndLease is ReleaseLease for the lease of any user.
	EndLease = rpc.NewMethod[ReleaseLeaseRequest, Empty](14, "EndLease", rpc.RoleAdmin)
	// ListClosedTransactions returns those of the request's transactions that are closed, and the users of the others.
	ListClosedTransactions = rpc.NewMethod[TransactionList, TransactionList](15,
		"ListClosedTransactions", rpc.RoleServer, rpc.KindBlockServer, rpc.KindRemoved)
	// GetUnusedTransactions lets a store tell an idle lease from one with an open transaction.
	GetUnusedTransactions = rpc.NewMethod[Empty, UnusedTransactions](19,
		"GetUnusedTransactions", rpc.RoleServer, rpc.KindBlockServer)

	Lookup        = rpc.NewMethod[LookupRequest, LookupResponse](20, "Lookup", rpc.RoleUser)
	ListDirectory = rpc.NewMethod[ListRequest, ListResponse](21, "ListDirectory", rpc.RoleUser)
	ListHistory   = rpc.NewMethod[ListRequest, ListResponse](22, "ListHistory", rpc.RoleUser)

	Commit             = rpc.NewMethod[CommitRequest, CommitResult](30, "Commit", rpc.RoleUser)
	Merge              = rpc.NewMethod[MergeRequest, CommitResult](31, "Merge", rpc.RoleUser)
	CloneDirectory     = rpc.NewMethod[CloneDirectoryRequest, CommitResult](32, "CloneDirectory", rpc.RoleUser)
	ResolveTransaction = rpc.NewMethod[ResolveTransactionRequest, CommitResult](33,
		"ResolveTransaction", rpc.RoleUser, rpc.KindCatalog)
	WaitForTurn = rpc.NewMethod[WaitForTurnRequest, LookupResponse](34, "WaitForTurn", rpc.RoleUser)

	GetRoutes = rpc.NewMethod[GetRoutesRequest, GetRoutesResponse](50,
		"GetRoutes", rpc.RoleUser, rpc.KindCatalog, rpc.KindProxy)
	GetWritablePartitions = rpc.NewMethod[Empty, WritablePartitions](51,
		"GetWritablePartitions", rpc.RoleUser, rpc.KindCatalog, rpc.KindUnlisted)
	GetSettings   = rpc.NewMethod[Empty, Settings](52, "GetSettings", rpc.RoleUser, rpc.UnremovedKinds...)
	SetSettings   = rpc.NewMethod[SetSettingsRequest, Settings](53, "SetSettings", rpc.RoleAdmin)
	GetStatus     = rpc.NewMethod[Empty, ClusterStatus](54, "GetStatus", rpc.RoleUser, rpc.KindUnlisted)
	GetRouteTable = rpc.NewMethod[Empty, RouteTable](56,
		"GetRouteTable", rpc.RoleUser, rpc.KindCatalog, rpc.KindBlockServer, rpc.KindProxy)
	// GetRevision returns a log index that no entry committed before the call exceeds.
	GetRevision = rpc.NewMethod[Empty, Revision](57, "GetRevision", rpc.RoleAdmin)
	// ListDamagedPartitions returns the partitions in which blocks are missing and no running member has them all.
	ListDamagedPartitions = rpc.NewMethod[Empty, PartitionList](219, "ListDamagedPartitions", rpc.RoleUser)
)

// IsServedByFollowers reports whether method is one of the leader's reads that a follower answers too,
// with the same guarantees.
func IsServedByFollowers(method *rpc.Descriptor) bool {
	switch method {
	case Lookup.Descriptor, ListDirectory.Descriptor, ListHistory.Descriptor,
		GetRoutes.Descriptor, GetRouteTable.Descriptor, ListRevocations.Descriptor, ListClosedTransactions.Descriptor,
		AuthorizeUpload.Descriptor, ReadDirectories.Descriptor, GetRestrictionMark.Descriptor,
		ListSnapshots.Descriptor, ListSnapshotSchedules.Descriptor, OpenView.Descriptor, DiffTrees.Descriptor,
		GetMirror.Descriptor, ReadMirrorEntries.Descriptor, ListMirrorChanges.Descriptor,
		ListVersionRoots.Descriptor, GetVersionDescriptions.Descriptor, ListPins.Descriptor,
		ListChanges.Descriptor, WatchChanges.Descriptor, ListChangeKeys.Descriptor, ReadChangeFeeds.Descriptor:
		return true
	}
	return false
}

// GetReplicaStatus is answered by any catalog replica from its own state. It explains why there is no leader.
var GetReplicaStatus = rpc.NewMethod[Empty, ClusterStatus](55, "GetReplicaStatus", rpc.RoleUser, rpc.UnremovedKinds...)

// ReservationPollTimeout is the longest that ReservePut waits for the memory of a deferred reservation.
const ReservationPollTimeout = 100 * time.Millisecond
