package placement

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/placement/policy"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// The rates are means over rateBucketCount periods of rateBucketDuration.
const rateBucketCount, rateBucketDuration = 20, 250 * time.Millisecond

var (
	repairControlTable     = state.NewTable[protocol.RepairControl](107)
	repairControlKey       = state.NewKey(0)
	configureRepairCommand = state.NewIdempotentCommand[protocol.RepairControl, protocol.Empty](105, "ConfigureRepair")
)

// repairControl is the comparable form of a protocol.RepairControl.
type repairControl struct {
	isPaused       bool
	bytesPerSecond int64
}

func getRepairControl(reader state.Reader) repairControl {
	row := repairControlTable.Get(reader, repairControlKey)
	return repairControl{row.GetPaused(), row.GetBytesPerSecond()}
}

func (c repairControl) encode() *protocol.RepairControl {
	return &protocol.RepairControl{Paused: &c.isPaused, BytesPerSecond: &c.bytesPerSecond}
}

// applyConfigureRepair raises the map version, so that clusterMap.refresh reads the row.
func applyConfigureRepair(tx *state.Tx, command *protocol.RepairControl) (*protocol.Empty, error) {
	if command.GetBytesPerSecond() < 0 {
		return nil, errcode.InvalidArgument.Errorf("bytes_per_second=%d must not be negative", command.GetBytesPerSecond())
	}
	row := getRepairControl(tx).encode()
	proto.Merge(row, command)
	repairControlTable.Put(tx, repairControlKey, row)
	mapVersionCounter.Increment(tx)
	return &protocol.Empty{}, nil
}

func (s *Service) handleConfigureRepair(ctx context.Context, request *protocol.RepairControl) (*protocol.Empty, error) {
	if err := s.options.Database.RequireLevel(ctx, feature.Level3, "pausing or limiting repair"); err != nil {
		return nil, err
	}
	defer s.changed.Notify()
	return configureRepairCommand.Propose(ctx, s.options.Database, request)
}

// getStoreRepairLimit divides the cluster's limit among the stores that are being filled. The result is not part of the
// view, because those stores report each step in a heartbeat, and the others do not need it.
func (s *Service) getStoreRepairLimit() int64 {
	if limit := s.clusterMap.repairControl.bytesPerSecond; limit > 0 {
		return max(limit/int64(max(s.backlog.FillingStoreCount, 1)), 1)
	}
	return 0
}

// copyKind is why a member copies blocks.
type copyKind int

const (
	repairCopy copyKind = iota
	drainCopy
	rebalanceCopy
	copyKindCount
)

// classifyCopy treats a move as repair once its former member no longer counts as a copy.
func (p *partitionEntry) classifyCopy(member *replicaEntry) copyKind {
	if slices.Index(p.members, member) != block.ReplicaCount-1 {
		return repairCopy
	}
	for index, former := range p.formerMembers {
		switch row := p.row.FormerMembers[index]; {
		case !row.IsComplete || isReleased(row):
		case former.store.isActive():
			return rebalanceCopy
		default:
			return drainCopy
		}
	}
	return repairCopy
}

// copyBacklog is the bytes that the cluster map requires to be copied.
type copyBacklog struct {
	remainingBytes [copyKindCount]int64
	postponedBytes int64
}

func (b *copyBacklog) addPartition(partition *partitionEntry, snapshot *policy.Partition) {
	b.remainingBytes[repairCopy] += int64(block.ReplicaCount-len(snapshot.Members)) * snapshot.Bytes
	for index, member := range snapshot.Members {
		switch replica := partition.members[index]; {
		case member.Store.Liveness == policy.Down:
			b.postponedBytes += snapshot.Bytes
		case member.Store.IsDraining:
			b.remainingBytes[drainCopy] += snapshot.Bytes
		case member.IsFilling():
			b.remainingBytes[partition.classifyCopy(replica)] +=
				max(snapshot.Bytes-replica.report.GetLiveBytes(), member.MissingCount)
		}
	}
}

// copyMeter sums the bytes that the servers have recently reported as copied.
type copyMeter [rateBucketCount]struct {
	period    int64
	byteCount [copyKindCount]int64
}

func (m *copyMeter) addBytes(now time.Duration, kind copyKind, byteCount int64) {
	period := int64(now / rateBucketDuration)
	bucket := &m[uint64(period)%rateBucketCount]
	if bucket.period != period {
		bucket.period, bucket.byteCount = period, [copyKindCount]int64{}
	}
	bucket.byteCount[kind] += byteCount
}

func (m *copyMeter) computeBytesPerSecond(now time.Duration, kind copyKind) int64 {
	var byteCount int64
	for _, bucket := range m {
		if int64(now/rateBucketDuration)-bucket.period < rateBucketCount {
			byteCount += bucket.byteCount[kind]
		}
	}
	return int64(float64(byteCount) / (rateBucketCount * rateBucketDuration).Seconds())
}

// recordCopiedBytes precedes setReport for a report that continues a session.
func (s *Service) recordCopiedBytes(store *storeEntry, report *protocol.PartitionReport) {
	replica, partition := store.getReplica(report.Partition), s.clusterMap.getPartition(report.Partition)
	if byteCount := report.CopiedBytes - replica.report.GetCopiedBytes(); byteCount > 0 && partition != nil {
		s.copies.addBytes(s.options.Scheduler.Now(), partition.classifyCopy(replica), byteCount)
	}
}

// GetRepairStatus describes repair, drains and rebalancing on the leader.
func (s *Service) GetRepairStatus(reader state.Reader) *protocol.RepairStatus {
	defer s.lockMap(reader)()
	backlog := s.getSummary().copyBacklog
	backlog.remainingBytes[rebalanceCopy] += s.backlog.ImbalanceBytes
	describeProgress := func(kind copyKind) *protocol.CopyProgress {
		return &protocol.CopyProgress{
			RemainingBytes: backlog.remainingBytes[kind],
			BytesPerSecond: s.copies.computeBytesPerSecond(s.options.Scheduler.Now(), kind),
		}
	}
	return &protocol.RepairStatus{
		Control: s.clusterMap.repairControl.encode(), PostponedBytes: backlog.postponedBytes,
		Repair: describeProgress(repairCopy), Drain: describeProgress(drainCopy), Rebalance: describeProgress(rebalanceCopy),
	}
}

func (s *Service) handleGetRepairStatus(ctx context.Context, _ *protocol.Empty) (*protocol.RepairStatus, error) {
	err := s.WaitForServers(ctx)
	status, readError := state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.RepairStatus, error) {
		return s.GetRepairStatus(reader), nil
	})
	return status, cmp.Or(err, readError)
}
