package store

import (
	"errors"
	"maps"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/index"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
)

// Replica describes the store's copy of one partition.
type Replica struct {
	Partition block.PartitionID
	// Generation, IsMember and IsSynced are zero after Open, because any start may be from an old disk.
	Generation         uint64
	IsMember, IsSynced bool
	// Incarnation changes with every Open, and when the replica is dropped and created again.
	Incarnation uint64
	// SweepState is shared and must not be modified.
	SweepState frontier.SweepState
	// BlockCount and LiveBytes exclude the missing rows, which include the suspects.
	BlockCount, MissingCount, LiveBytes int64
	// IsUnaudited holds from CreateUnauditedReplica until the first sweep or MarkAudited.
	IsUnaudited bool
}

// role is what the cluster map says about the store and one partition. It may be known before the replica exists.
type role struct {
	generation uint64
	isMember   bool
}

// replica is the store's view of one partition replica. tables.mutex guards it.
type replica struct {
	index.Replica
	bounds      transactionBounds
	partition   block.PartitionID
	incarnation uint64
	state       *sharedSweepState
	isSynced    bool
	// suspects and their total length are included in the BlockCount and LiveBytes of index.Replica.
	suspects     map[block.Key]bool
	suspectBytes int64
	// creatingEdit must be durable before the replica accepts writes: recovery drops the records of unknown partitions.
	creatingEdit uint64
	// recentFamilies includes every family with a row whose transaction was not closed in recentSinceCycle. An
	// incremental sweep skips the families that are neither marked nor recent. It is nil until the first sweep.
	recentFamilies   map[block.FamilyID]struct{}
	recentSinceCycle uint64
}

func (t *tables) registerReplica(partition block.PartitionID) *replica {
	t.lastIncarnation++
	r := &replica{
		partition: partition, incarnation: t.lastIncarnation, creatingEdit: t.editCount, suspects: map[block.Key]bool{},
	}
	t.replicas[partition] = r
	return r
}

func (t *tables) describeReplica(r *replica) Replica {
	role := t.roles[r.partition]
	return Replica{
		Partition:    r.partition,
		Generation:   role.generation,
		IsMember:     role.isMember,
		IsSynced:     r.isSynced,
		Incarnation:  r.incarnation,
		SweepState:   r.state.SweepState,
		BlockCount:   r.BlockCount - int64(len(r.suspects)),
		MissingCount: r.MissingCount + int64(len(r.suspects)),
		LiveBytes:    r.LiveBytes - r.suspectBytes,
		IsUnaudited:  r.IsUnaudited,
	}
}

func (d *disk) newNoReplicaError(code errcode.Code, partition block.PartitionID) error {
	return code.Errorf("store %016x has no replica of partition %d", uint64(d.ID()), partition)
}

// ListReplicas returns the store's replicas in order of partition.
func (t *tables) ListReplicas() []Replica {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	replicas := make([]Replica, 0, len(t.replicas))
	for _, partition := range slices.Sorted(maps.Keys(t.replicas)) {
		replicas = append(replicas, t.describeReplica(t.replicas[partition]))
	}
	return replicas
}

// GetReplica returns the store's replica of partition, if it has one.
func (t *tables) GetReplica(partition block.PartitionID) (Replica, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if r := t.replicas[partition]; r != nil {
		return t.describeReplica(r), true
	}
	return Replica{}, false
}

// CreateReplicas durably creates empty replicas of new partitions, each with its first sweep state. It leaves existing
// replicas unchanged. A store joins a partition that already has blocks with AddMissing.
func (m *replicaMaintainer) CreateReplicas(states map[block.PartitionID]frontier.SweepState) error {
	return m.createReplicas(states, false)
}

// CreateUnauditedReplica durably creates an empty replica, at cycle 0, of a partition whose blocks no peer can list.
func (m *replicaMaintainer) CreateUnauditedReplica(partition block.PartitionID) error {
	return m.createReplicas(map[block.PartitionID]frontier.SweepState{partition: {}}, true)
}

func (m *replicaMaintainer) createReplicas(states map[block.PartitionID]frontier.SweepState, isUnaudited bool) error {
	return m.runMaintenance(func() error {
		partitions := slices.DeleteFunc(slices.Sorted(maps.Keys(states)), func(partition block.PartitionID) bool {
			_, exists := m.tables.GetReplica(partition)
			return exists
		})
		if len(partitions) == 0 {
			return nil
		}
		err := m.tables.applyEdit(func(e *edit) {
			for _, partition := range partitions {
				e.addReplica(partition, states[partition])
				m.tables.replicas[partition].IsUnaudited = isUnaudited
			}
		})
		if err != nil {
			return err
		}
		return m.tables.flushForRepair()
	})
}

// MarkAudited records that a replica has a row for each block in the listing of a replica that is not unaudited.
func (m *replicaMaintainer) MarkAudited(partition block.PartitionID) error {
	return m.runMaintenance(func() error {
		if replica, _ := m.tables.GetReplica(partition); !replica.IsUnaudited {
			return nil
		}
		return errors.Join(m.tables.applyEdit(func(e *edit) {
			r := m.tables.replicas[partition]
			r.IsUnaudited, e.changedReplicas[r] = false, struct{}{}
		}), m.tables.flushForRepair())
	})
}

// SetRole adopts a partition's generation from the cluster map, unless the store knows a higher one. When it returns,
// every put of an earlier generation is either indexed or will be refused (R5).
func (m *replicaMaintainer) SetRole(partition block.PartitionID, generation uint64, isMember bool) {
	m.tables.mutex.Lock()
	defer m.tables.mutex.Unlock()
	if generation < m.tables.roles[partition].generation {
		return
	}
	m.tables.roles[partition] = role{generation: generation, isMember: isMember}
	if r := m.tables.replicas[partition]; r != nil && !isMember {
		r.isSynced = false
	}
}

// MarkSynced records that a member has compared its replica with its peers since Open, so it may answer "not found".
func (m *replicaMaintainer) MarkSynced(partition block.PartitionID) {
	m.tables.mutex.Lock()
	defer m.tables.mutex.Unlock()
	if r := m.tables.replicas[partition]; r != nil {
		r.isSynced = m.tables.roles[partition].isMember
	}
}

// DropReplica atomically and durably deletes the replica of partition, if there is one (R13). Reclaim frees its space.
func (m *replicaMaintainer) DropReplica(partition block.PartitionID) error {
	return m.runMaintenance(func() error {
		if _, exists := m.tables.GetReplica(partition); !exists {
			// An earlier call may have failed to flush.
			return m.tables.flushForRepair()
		}
		var rows []keyedRow
		err := m.scanThenEdit(partition, func(cursor *index.Cursor) error {
			for cursor.Seek(block.Key{}); cursor.IsValid; cursor.Next() {
				rows = append(rows, keyedRow{cursor.Key, cursor.Row})
			}
			return nil
		}, func(e *edit, scan *partitionScan) {
			m.assertDroppable(partition)
			for _, scanned := range append(rows, scan.insertedRows...) {
				e.replaceRow(scanned.key, scan.getCurrentRow(scanned), index.Row{})
			}
			e.deleteReplica(m.tables.replicas[partition])
		})
		if err != nil {
			return err
		}
		return m.tables.flushForRepair()
	})
}
