package store

import (
	"cmp"
	"context"
	"errors"

	"github.com/timbrel-animation/cowstore/internal/blockserver/diskqueue"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/index"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// pendingRecord is an admitted block of a group.
type pendingRecord struct {
	Block
	request  *writeRequest
	location index.Location
}

// submitWrite returns once request has been refused, or is durable and indexed. Requests that arrive during a write
// form the next group, and one of their callers writes it.
func (l *writeLog) submitWrite(ctx context.Context, request *writeRequest) (err error) {
	ticket := request.ticket
	if ticket == nil {
		cost := GetWriteCost(countRecordBytes(request.blocks))
		if ticket, err = l.disk.queue.Admit(diskqueue.Request{Class: writeClasses[request.kind], Cost: cost}); err != nil {
			return err
		}
	}
	defer ticket.Release()
	writes, err := ticket.WaitToWrite(ctx, request)
	if len(writes) > 0 {
		l.leadGroup(writes)
	}
	return cmp.Or(err, request.err)
}

// leadGroup performs writes and sets their results.
func (l *writeLog) leadGroup(writes []any) {
	l.disk.writes.recordStart()
	defer l.disk.writes.recordFinish()
	err := l.revision.syncNewEra()
	groups := map[*logHead][]*writeRequest{}
	for _, write := range writes {
		request := write.(*writeRequest)
		selected := l.selectHead(request)
		groups[selected] = append(groups[selected], request)
		for _, head := range l.listHeads() {
			if head.active != nil && head.active.id == request.source {
				err = errors.Join(err, l.sealSegment(head))
			}
		}
	}
	for _, head := range l.listHeads() {
		groupErr := err
		if err == nil && len(groups[head]) > 0 {
			groupErr = l.writeGroup(head, groups[head])
		}
		for _, request := range groups[head] {
			request.err = cmp.Or(request.err, groupErr)
		}
	}
}

// writeGroup tests each block twice. The test before the write keeps refused blocks out of the segment, where a rebuild
// would find them. The test after it decides, because a sweep or a new generation may have come in between.
func (l *writeLog) writeGroup(head *logHead, group []*writeRequest) error {
	var keys []block.Key
	for _, request := range group {
		for _, b := range request.blocks {
			keys = append(keys, b.Key())
		}
	}
	rows, err := l.tables.watchRows(keys)
	if err != nil {
		return err
	}
	defer rows.stopWatching()
	records := l.admitGroup(rows, group)
	if len(records) == 0 {
		return nil
	}
	records, end, err := l.appendRecords(head, records)
	if err != nil {
		return err
	}
	return l.tables.applyEdit(func(e *edit) {
		clear(rows.staged)
		for _, pending := range records {
			request := pending.request
			isIndexed, err := e.indexBlock(rows, request, pending.Block, pending.location)
			request.err = cmp.Or(request.err, err)
			if isIndexed {
				request.indexedCount++
				l.disk.counters.countWrite(request.kind, int64(len(pending.Data)))
			}
		}
		e.skipTo(head.active, end)
	})
}

// admitGroup returns the records to write. It sets the error of each refused request, and returns none of that
// request's records.
func (l *writeLog) admitGroup(rows *rowCache, group []*writeRequest) (records []pendingRecord) {
	availableBytes := l.disk.measureAvailableBytes()
	l.tables.mutex.Lock()
	defer l.tables.mutex.Unlock()
	var admittedBytes int64
	for _, request := range group {
		admitted, err := l.admitRequest(rows, request)
		size := countRecordBytes(admitted)
		if free := max(l.tables.countFreeBytes(request.kind, availableBytes)-admittedBytes, 0); size > free {
			err = l.tables.refuseWrite(request.kind, size, free)
		}
		if request.err = err; err != nil {
			continue
		}
		admittedBytes += size
		for _, b := range admitted {
			records = append(records, pendingRecord{Block: b, request: request})
		}
	}
	return records
}

func (l *writeLog) admitRequest(rows *rowCache, request *writeRequest) ([]Block, error) {
	admitted := make([]Block, 0, len(request.blocks))
	for _, b := range request.blocks {
		row := rows.getRow(b.Key())
		isAdmitted, err := l.tables.admitBlock(request, b, row)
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
