package protocol

import "github.com/timbrel-animation/cowstore/internal/base/rpc"

// IsEssential reports whether publishing, reading, reclamation or repair needs method. No request to such a method
// justifies errcode.Internal, so that error is the fault of the node that returns it.
func IsEssential(method *rpc.Descriptor) bool {
	switch method {
	case OpenLease.Descriptor, RenewLease.Descriptor, Lookup.Descriptor, Commit.Descriptor, Merge.Descriptor,
		FoldPatches.Descriptor, WaitForTurn.Descriptor, GetRoutes.Descriptor, GetWritablePartitions.Descriptor,
		SendServerHeartbeat.Descriptor, ListRoutes.Descriptor, ListRevocations.Descriptor, AuthorizeUpload.Descriptor,
		PollGC.Descriptor, ScanShard.Descriptor, GetSweepPlan.Descriptor, ReadNodes.Descriptor, DeliverChunk.Descriptor,
		SendKeepaliveSummary.Descriptor,
		PutBlocks.Descriptor, ReservePut.Descriptor, GetBlock.Descriptor, ListPartition.Descriptor, CopyBlocks.Descriptor:
		return true
	}
	return false
}
