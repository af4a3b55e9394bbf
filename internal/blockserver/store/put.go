package store

import (
	"context"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/diskqueue"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/index"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/record"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/segment"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// Block is a block with its content.
type Block struct {
	Family  block.FamilyID
	Pointer block.Pointer
	Data    []byte
	// ExpectsReads makes the write go through the page cache instead of around it. It is equally durable.
	ExpectsReads bool

	// trailers is the result of record.ComputeTrailers.
	trailers []byte
}

// Key returns the block's key in the index.
func (b Block) Key() block.Key { return block.Key{Family: b.Family, ID: b.Pointer.ID} }

// writeKind says why a record is written, and so which rule admits it.
type writeKind uint8

const (
	// writePut is an upload from a client.
	writePut writeKind = iota
	// writeFill is a copy from a peer.
	writeFill
	// writeMove is a copy out of a segment that is being compacted.
	writeMove
	// writeReplay is a record of any other kind that recovery found.
	writeReplay
)

var writeClasses = [...]diskqueue.Class{
	writePut: diskqueue.Put, writeFill: diskqueue.Repair,
	writeMove: diskqueue.Background, writeReplay: diskqueue.Background,
}

// GetWriteCost returns the cost of a durable write of size bytes. The second seek is to the file system's journal.
func GetWriteCost(size int64) diskqueue.Cost { return diskqueue.Cost{Seeks: 2, Bytes: size} }

// writeRequest is a set of blocks that one caller appends to the log.
type writeRequest struct {
	kind   writeKind
	blocks []Block
	// generation is the generation that a put names.
	generation uint64
	// source is the segment that a move empties. It is sealed first.
	source segment.ID
	// ticket is nil unless the caller has reserved the disk.
	ticket *diskqueue.Ticket

	// The group's leader sets the results.
	indexedCount int
	err          error
}

func countRecordBytes(blocks []Block) (size int64) {
	for _, b := range blocks {
		size += record.HeaderSize + int64(len(b.Data))
	}
	return size
}

// Put durably stores blocks of one partition. It is idempotent and does not retain the blocks' Data.
//
// It returns errcode.StaleRoute unless the store is a member at generation (R5), errcode.Conflict for a second content
// under one ID (R1), errcode.Aborted for a dead block (R11), errcode.Corrupt for a wrong CRC, and errcode.NoSpace.
func (l *writeLog) Put(partition block.PartitionID, generation uint64, blocks []Block) error {
	return l.PutReserved(context.Background(), nil, partition, generation, blocks)
}

// ReservePut admits a put of size bytes, or returns a *diskqueue.Refusal. It never blocks. The caller releases the
// ticket, whether or not it passes it to PutReserved.
func (l *writeLog) ReservePut(user string, size int64) (*diskqueue.Ticket, error) {
	return l.disk.queue.Admit(diskqueue.Request{Class: diskqueue.Put, User: user, Cost: GetWriteCost(size)})
}

// PutReserved is Put with a ticket from ReservePut. It writes nothing if ctx ends before the ticket's turn.
func (l *writeLog) PutReserved(
	ctx context.Context, ticket *diskqueue.Ticket, partition block.PartitionID, generation uint64, blocks []Block,
) error {
	request := &writeRequest{kind: writePut, blocks: blocks, generation: generation, ticket: ticket}
	return l.writeBlocks(ctx, partition, request)
}

// Fill durably stores those of blocks that still have a missing row when they are indexed (R12), and returns their
// number. The blocks belong to one partition, of which the store is a member.
func (l *writeLog) Fill(blocks []Block) (filledCount int, err error) {
	if len(blocks) == 0 {
		return 0, l.disk.Err()
	}
	request := &writeRequest{kind: writeFill, blocks: blocks}
	err = l.writeBlocks(context.Background(), blocks[0].Pointer.ID.Partition, request)
	return request.indexedCount, err
}

func (l *writeLog) writeBlocks(ctx context.Context, partition block.PartitionID, request *writeRequest) (err error) {
	request.blocks = slices.Clone(request.blocks)
	for i, b := range request.blocks {
		if b.Pointer.ID.Partition != partition || b.Pointer.IsHole() || len(b.Data) == 0 || len(b.Data) > block.MaxSize {
			return errcode.InvalidArgument.Errorf("block %s with length=%d is not a valid block of partition %d",
				b.Key(), len(b.Data), partition)
		}
		if request.blocks[i].trailers, err = record.ComputeTrailers(b.Pointer, b.Data); err != nil {
			return err
		}
	}
	return l.disk.runOperation(func() error {
		err := l.submitWrite(ctx, request)
		for _, b := range request.blocks {
			if err == nil && b.ExpectsReads {
				err = l.reader.cacheBlock(b)
			}
		}
		return err
	})
}

// admitBlock decides whether a record of b may replace row. A block that is not admitted and has no error is no longer
// needed. The caller holds tables.mutex.
func (t *tables) admitBlock(request *writeRequest, b Block, row index.Row) (bool, error) {
	key := b.Key()
	switch request.kind {
	case writeMove:
		return row.Segment == request.source && row.Pointer == b.Pointer, nil
	case writeReplay:
		if t.replicas[key.Partition] == nil {
			return false, nil
		}
	case writePut, writeFill:
		if err := t.checkMembership(request, key.Partition); err != nil {
			return false, err
		}
	}
	isContentKnown := !row.Pointer.IsHole()
	switch {
	case isContentKnown && row.Pointer != b.Pointer:
		return false, errcode.Conflict.Errorf("block %s already has another content", key)
	case request.kind == writeFill:
		return t.needsFill(key, row), nil
	case isContentKnown, request.kind == writeReplay && row.Status == index.Missing:
		return true, nil
	}
	// This also keeps a client from choosing the content of a committed block that the store is missing.
	if state := t.replicas[key.Partition].state; state.Covers(key) {
		return false, errcode.Aborted.Errorf("the transaction of block %s is closed in swept_cycle=%d", key, state.Cycle)
	}
	return true, nil
}

// needsFill reports whether row, the row of key, is missing or a suspect. The caller holds tables.mutex.
func (t *tables) needsFill(key block.Key, row index.Row) bool {
	return row.Status == index.Missing || t.replicas[key.Partition].suspects[key]
}

// CheckRoute returns the errcode.StaleRoute with which a put would now fail, or nil.
func (l *writeLog) CheckRoute(partition block.PartitionID, generation uint64) error {
	l.tables.mutex.Lock()
	defer l.tables.mutex.Unlock()
	return l.tables.checkMembership(&writeRequest{kind: writePut, generation: generation}, partition)
}

func (t *tables) checkMembership(request *writeRequest, partition block.PartitionID) error {
	if r := t.replicas[partition]; r == nil || r.creatingEdit > t.durableEditCount {
		return t.disk.newNoReplicaError(errcode.StaleRoute, partition)
	}
	role := t.roles[partition]
	if !role.isMember {
		return errcode.StaleRoute.Errorf("store %016x is not a member of partition %d at generation=%d",
			uint64(t.disk.ID()), partition, role.generation)
	}
	if request.kind == writePut && request.generation != role.generation {
		return errcode.StaleRoute.Errorf("partition %d has generation=%d, but the put names generation=%d",
			partition, role.generation, request.generation)
	}
	return nil
}

// indexBlock references the durable record of b at location, if admitBlock admits it.
func (e *edit) indexBlock(rows *rowCache, request *writeRequest, b Block, location index.Location) (bool, error) {
	oldRow := rows.getRow(b.Key())
	isAdmitted, err := e.tables.admitBlock(request, b, oldRow)
	if isAdmitted {
		e.tables.assertReplaceable(request.kind, b, oldRow)
		newRow := index.Row{Status: index.Present, Pointer: b.Pointer, Location: location}
		rows.staged[b.Key()] = newRow
		e.indexRecord(b.Key(), oldRow, newRow)
	}
	return isAdmitted, err
}
