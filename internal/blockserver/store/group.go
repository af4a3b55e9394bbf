package store

import (
	"cmp"
	"context"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/diskqueue"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/index"
)

// pendingRecord is an admitted block of a group.
type pendingRecord struct {
	Block
	request  *writeRequest
	location index.Location
}

// submitWrite returns once request has been refused, or is durable and indexed. Requests that arrive during a write
// form the next group, and one of their callers writes it.
func (s *Store) submitWrite(ctx context.Context, request *writeRequest) (err error) {
	ticket := request.ticket
	if ticket == nil {
		cost := GetWriteCost(countRecordBytes(request.blocks))
		if ticket, err = s.queue.Admit(diskqueue.Request{Class: writeClasses[request.kind], Cost: cost}); err != nil {
			return err
		}
	}
	defer ticket.Release()
	writes, err := ticket.WaitToWrite(ctx, request)
	if len(writes) > 0 {
		s.leadGroup(writes)
	}
	return cmp.Or(err, request.err)
}

// leadGroup performs writes and sets their results.
func (s *Store) leadGroup(writes []any) {
	s.writes.recordStart()
	defer s.writes.recordFinish()
	var group []*writeRequest
	var err error
	for _, write := range writes {
		request := write.(*writeRequest)
		group = append(group, request)
		if active := s.log.active; active != nil && active.id == request.source {
			err = s.sealActiveSegment(active.Length)
		}
	}
	if err == nil {
		err = s.writeGroup(group)
	}
	for _, request := range group {
		request.err = cmp.Or(request.err, err)
	}
}

// writeGroup tests each block twice. The test before the write keeps refused blocks out of the segment, where a rebuild
// would find them. The test after it decides, because a sweep or a new generation may have come in between.
func (s *Store) writeGroup(group []*writeRequest) error {
	rows := s.newRowCache()
	records, editCount := s.admitGroup(rows, group)
	if len(records) == 0 {
		return nil
	}
	records, end, err := s.appendRecords(records)
	if err != nil {
		return err
	}
	return s.applyEdit(func(e *edit) {
		clear(rows.staged)
		if s.editCount != editCount+1 {
			clear(rows.stored)
		}
		for _, pending := range records {
			request := pending.request
			isIndexed, err := e.indexBlock(rows, request, pending.Block, pending.location)
			request.err = cmp.Or(request.err, err)
			if isIndexed {
				request.indexedCount++
				s.counters.countWrite(request.kind, int64(len(pending.Data)))
			}
		}
		e.skipTo(s.log.active, end)
	})
}

// admitGroup returns the records to write and the edit count at which it read their rows. It sets the error of each
// refused request, and returns none of that request's records.
func (s *Store) admitGroup(rows *rowCache, group []*writeRequest) (records []pendingRecord, editCount uint64) {
	availableBytes := s.measureAvailableBytes()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var admittedBytes int64
	for _, request := range group {
		admitted, err := s.admitRequest(rows, request)
		size := countRecordBytes(admitted)
		if free := max(s.countFreeBytes(request.kind, availableBytes)-admittedBytes, 0); size > free {
			err = errcode.NoSpace.Errorf("store %016x is full: the write needs %d bytes, free_bytes=%d capacity=%d",
				uint64(s.ID()), size, free, s.limits.capacity)
		}
		if request.err = err; err != nil {
			continue
		}
		admittedBytes += size
		for _, b := range admitted {
			records = append(records, pendingRecord{Block: b, request: request})
		}
	}
	return records, s.editCount
}

func (s *Store) admitRequest(rows *rowCache, request *writeRequest) ([]Block, error) {
	admitted := make([]Block, 0, len(request.blocks))
	for _, b := range request.blocks {
		row, err := rows.getRow(b.Key())
		if err != nil {
			return nil, err
		}
		isAdmitted, err := s.admitBlock(request, b, row)
		if err != nil {
			return nil, err
		}
		if isAdmitted {
			// Only the content is staged (R1). The request may yet be refused, so no other may rely on its record.
			row.Pointer = b.Pointer
			rows.staged[b.Key()] = row
			admitted = append(admitted, b)
		}
	}
	return admitted, nil
}
