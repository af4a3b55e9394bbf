package namespace

import (
	"iter"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
)

// queue is a table of tasks with the key (position, subject). A task is due once the queue's limit is above its
// position. No task is pushed behind one that has run, so a cursor can skip the deleted rows.
type queue struct {
	tasks  state.Table[catalogpb.Task]
	prefix byte
}

func newQueue(prefix byte) queue {
	return queue{tasks: state.NewTable[catalogpb.Task](prefix), prefix: prefix}
}

func (q queue) push(tx *state.Tx, position, subject uint64, task *catalogpb.Task) {
	q.tasks.Put(tx, state.NewKey(position, subject), task)
}

// scanDue yields the tasks whose position is below limit, in order.
func (q queue) scanDue(reader state.Reader, limit uint64) iter.Seq2[state.Key, *catalogpb.Task] {
	return q.tasks.Scan(reader, queueCursors.Get(reader, q.getCursorKey()).GetKey(), state.NewKey(limit))
}

// findOldestDue returns the position of the first task that is due.
func (q queue) findOldestDue(reader state.Reader, limit uint64) (position uint64, ok bool) {
	for key := range q.scanDue(reader, limit) {
		return key.Uint64(0), true
	}
	return 0, false
}

// drain passes the due tasks to run in order and deletes them, until run returns false for one that it
// has not finished.
func (q queue) drain(tx *state.Tx, limit uint64, run func(position, subject uint64, task *catalogpb.Task) bool) {
	var cursor []byte
	for key, task := range q.scanDue(tx, limit) {
		cursor = append(cursor[:0], key...)
		if !run(key.Uint64(0), key.Uint64(1), task) {
			// run may have recorded its progress in the task.
			q.tasks.Put(tx, key, task)
			break
		}
		q.tasks.Delete(tx, key)
	}
	if cursor != nil {
		queueCursors.Put(tx, q.getCursorKey(), &catalogpb.Cursor{Key: cursor})
	}
}

func (q queue) getCursorKey() state.Key { return state.NewKey(uint64(q.prefix)) }
