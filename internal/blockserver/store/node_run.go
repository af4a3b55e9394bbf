package store

import (
	"bytes"
	"context"
	"io"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/blockserver/diskqueue"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/index"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/record"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// A run has at most maxRunLength records within maxRunSize bytes, whose transfer takes an eighth of a seek.
const maxRunLength, maxRunSize = 12, 128 << 10

// ReadNodeRun reads a tree node together with the records that its put wrote just before it, which are its changed
// descendants, and caches those that are nodes. It returns the node's read-only content, or nil to leave it to Read:
// if it is in the page cache or has no such neighbours, and after any failure other than that of the disk's queue.
func (r *blockReader) ReadNodeRun(ctx context.Context, request ReadRequest) (content []byte, err error) {
	// Read meets and reports a failure of the store again.
	_ = r.disk.runOperation(func() error {
		row, findError := r.findPresentRow(request.GetKey(), &request)
		var header [record.HeaderSize]byte
		if findError != nil || r.disk.files.ReadCached(row.Segment, header[:], row.Offset) {
			return findError
		}
		if run := r.listRun(request.Family, row); len(run) > 1 {
			content, err = r.readRun(ctx, &request, run)
		}
		return nil
	})
	return content, err
}

// listRun returns last and then the rows before it.
func (r *blockReader) listRun(family block.FamilyID, last index.Row) []index.Row {
	r.disk.lookups.recordStart()
	defer r.disk.lookups.recordFinish()
	run := []index.Row{last}
	for id := last.Pointer.ID; len(run) < maxRunLength && id.Sequence > 1; {
		id.Sequence--
		row, err := r.disk.index.LoadRow(block.Key{Family: family, ID: id})
		if err != nil || row.Status != index.Present || row.Segment != last.Segment ||
			row.Offset >= run[len(run)-1].Offset || getExtent(last).End-row.Offset > maxRunSize {
			break
		}
		run = append(run, row)
	}
	return run
}

// readRun returns the content of run[0] if that is an intact node.
func (r *blockReader) readRun(ctx context.Context, request *ReadRequest, run []index.Row) (content []byte, err error) {
	start := run[len(run)-1].Offset
	size := run[0].Offset + getLayout(run[0]).GetUsedSize() - start
	ticket, err := r.disk.queue.Acquire(ctx, diskqueue.Request{
		Class: request.Class, User: request.User, MaxDelay: request.MaxDelay, RefusalDelay: request.RefusalDelay,
		Cost: diskqueue.Cost{Seeks: 1, Bytes: size},
	})
	if err != nil {
		return nil, err
	}
	stored := buffer.Get(int(size))
	defer stored.Release()
	r.disk.reads.recordStart()
	readError := r.disk.files.Read(run[0].Segment, func(file io.ReaderAt) error {
		_, err := file.ReadAt(stored.Bytes, start)
		return err
	})
	r.disk.reads.recordFinish()
	ticket.Release()
	for position := len(run) - 1; position >= 0 && readError == nil; position-- {
		row := run[position]
		content = r.cacheRecord(row, stored.Bytes[row.Offset-start:][:getLayout(row).GetUsedSize()])
	}
	if content != nil {
		r.countRead(len(content))
	}
	return content, nil
}

// cacheRecord returns nil unless stored is the intact record of a tree node. It may modify stored.
func (r *blockReader) cacheRecord(row index.Row, stored []byte) []byte {
	if !r.hasValidHeader(stored, row) {
		return nil
	}
	content, err := getLayout(row).ExtractSpans(stored, []block.Span{{Length: row.Pointer.Length}})
	if err != nil {
		return nil
	}
	if _, err := tree.DecodeNode(content); err != nil {
		return nil
	}
	content = bytes.Clone(content)
	r.nodes.mutex.Lock()
	defer r.nodes.mutex.Unlock()
	r.nodes.entries.Add(row, content, cap(content))
	return content
}
