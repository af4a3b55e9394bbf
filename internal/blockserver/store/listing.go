package store

import (
	"encoding/binary"
	"slices"

	"lukechampine.com/blake3"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/index"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
)

// Row is one entry of a replica's listing.
type Row struct {
	Key       block.Key
	IsMissing bool
	// IsSuspect means that a missing row still has a record, which a later read may find intact.
	IsSuspect bool
}

// RowFilter selects the rows of a listing.
type RowFilter uint8

// The row filters.
const (
	AllRows RowFilter = iota
	MissingRows
	// UncoveredRows are the rows that the sweep state does not cover, which ComputeDigest leaves out.
	UncoveredRows
)

// Page is part of a listing. Replica and Rows come from one snapshot.
type Page struct {
	Replica Replica
	Rows    []Row
	HasMore bool
}

// readSnapshot calls read with a replica's description and its rows at one instant.
func (t *tables) readSnapshot(partition block.PartitionID, read func(Replica, *index.Cursor)) error {
	t.mutex.Lock()
	r := t.replicas[partition]
	if r == nil {
		t.mutex.Unlock()
		return t.disk.newNoReplicaError(errcode.NotFound, partition)
	}
	description := t.describeReplica(r)
	cursor, err := t.disk.index.NewCursor(partition)
	t.mutex.Unlock()
	if err != nil {
		return err
	}
	read(description, cursor)
	return cursor.Close()
}

// ListRows returns up to limit rows with keys above after, in ascending order.
//
// Within one Replica.Incarnation only dead rows disappear. The first page's sweep state and the rows of all pages are
// therefore a valid input to R11, even if sweeps ran in between.
func (m *replicaMaintainer) ListRows(
	partition block.PartitionID, filter RowFilter, after block.Key, limit int,
) (Page, error) {
	if limit <= 0 {
		return Page{}, errcode.InvalidArgument.Errorf("limit=%d of a listing is not positive", limit)
	}
	var page Page
	err := m.disk.runOperation(func() error {
		return m.tables.readSnapshot(partition, func(replica Replica, cursor *index.Cursor) {
			page.Replica = replica
			if filter == MissingRows && replica.MissingCount == 0 {
				return
			}
			for cursor.SeekAfter(after); cursor.IsValid; cursor.Next() {
				isSuspect := replica.MissingCount > 0 && m.tables.isSuspect(cursor.Key)
				row := Row{Key: cursor.Key, IsMissing: isSuspect || cursor.Row.Status == index.Missing, IsSuspect: isSuspect}
				if filter == MissingRows && !row.IsMissing || filter == UncoveredRows && replica.SweepState.Covers(row.Key) {
					continue
				}
				page.HasMore = len(page.Rows) == limit
				if page.HasMore {
					return
				}
				page.Rows = append(page.Rows, row)
			}
		})
	})
	return page, err
}

// ComputeDigest hashes the keys of the rows, missing or not, that the returned replica's sweep state covers. Puts do
// not change it, so replicas that agree have equal digests at equal swept cycles.
func (m *replicaMaintainer) ComputeDigest(
	partition block.PartitionID,
) (replica Replica, digest block.Digest, err error) {
	hasher := blake3.New(32, nil)
	err = m.disk.runOperation(func() error {
		return m.tables.readSnapshot(partition, func(snapshot Replica, cursor *index.Cursor) {
			replica = snapshot
			var encoded []byte
			for cursor.Seek(block.Key{}); cursor.IsValid; cursor.Next() {
				if key := cursor.Key; replica.SweepState.Covers(key) {
					encoded = binary.BigEndian.AppendUint64(encoded[:0], uint64(key.Family))
					encoded = binary.BigEndian.AppendUint64(encoded, uint64(key.Transaction))
					encoded = binary.BigEndian.AppendUint32(encoded, key.Sequence)
					_, _ = hasher.Write(encoded)
				}
			}
		})
	})
	return replica, block.Digest(hasher.Sum(nil)), err
}

// AddMissing atomically and durably adds a missing row for each of keys that has no row and is not dead here (R11).
// The caller has left out the keys that are dead on a peer.
//
// If the store has no replica of partition, the same step creates one with joinState and a row for every key. Without
// a joinState that case returns errcode.NotFound.
func (m *replicaMaintainer) AddMissing(
	partition block.PartitionID, keys []block.Key, joinState *frontier.SweepState,
) (addedCount int, err error) {
	for _, key := range keys {
		if key.Partition != partition {
			return 0, errcode.InvalidArgument.Errorf("block %s is not in partition %d", key, partition)
		}
	}
	keys = slices.Compact(slices.SortedFunc(slices.Values(keys), block.Key.Compare))
	err = m.runMaintenance(func() error {
		replica, exists := m.tables.GetReplica(partition)
		if !exists && joinState == nil {
			return m.disk.newNoReplicaError(errcode.NotFound, partition)
		}
		err := m.scanThenEdit(partition, func(cursor *index.Cursor) error {
			keys = slices.DeleteFunc(keys, func(key block.Key) bool {
				if replica.SweepState.Covers(key) {
					return true
				}
				cursor.Seek(key)
				return cursor.IsValid && cursor.Key == key
			})
			return nil
		}, func(e *edit, scan *partitionScan) {
			if !exists {
				e.addReplica(partition, *joinState)
			}
			keys = scan.removeInsertedKeys(keys)
			e.addMissingRows(keys)
		})
		if err != nil || exists && len(keys) == 0 {
			return err
		}
		addedCount = len(keys)
		return m.tables.flushForRepair()
	})
	return addedCount, err
}
