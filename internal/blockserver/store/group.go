package store

import (
	"cmp"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/index"
)

// maxGroupSize bounds the bytes that share one fdatasync, and so the latency of the group's first request.
const maxGroupSize = 16 << 20

// pendingRecord is an admitted block of a group.
type pendingRecord struct {
	Block
	request  *writeRequest
	location index.Location
}

// submitWrite returns once request has been refused, or is durable and indexed. Requests that arrive during a write
// form the next group, and one of their callers writes it.
func (s *Store) submitWrite(request *writeRequest) error {
	log := &s.log
	request.done = make(chan struct{})
	log.queueMutex.Lock()
	log.queue = append(log.queue, request)
	log.queueMutex.Unlock()
	for !isClosed(request.done) {
		select {
		case <-request.done:
		case log.leadership <- struct{}{}:
			if !isClosed(request.done) {
				s.leadGroup()
			}
			<-log.leadership
		}
	}
	return request.err
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// leadGroup writes the requests at the head of the queue and wakes their callers.
func (s *Store) leadGroup() {
	s.writes.recordStart()
	defer s.writes.recordFinish()
	group := s.log.takeGroup()
	finishGroup(group, s.writeGroup(group))
}

func finishGroup(group []*writeRequest, err error) {
	for _, request := range group {
		request.err = cmp.Or(request.err, err)
		close(request.done)
	}
}

func (l *writeLog) takeGroup() []*writeRequest {
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	count := 0
	for size := int64(0); count < len(l.queue) && size < maxGroupSize; count++ {
		size += countRecordBytes(l.queue[count].blocks)
	}
	group := slices.Clone(l.queue[:count])
	l.queue = slices.Delete(l.queue, 0, count)
	return group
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
