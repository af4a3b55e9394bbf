package state

import (
	"maps"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// batchWriter writes one batch to Pebble while its results are delivered and the next batch applies. Durability comes
// from the log, so only reads of Pebble have to wait for it.
type batchWriter struct {
	db *pebble.DB
	// written points to a channel that is closed once db has the last batch.
	written atomic.Pointer[chan struct{}]
}

// awaitDatabase returns db once it has every batch that was submitted before the call.
func (w *batchWriter) awaitDatabase() *pebble.DB {
	if written := w.written.Load(); written != nil {
		<-*written
	}
	return w.db
}

// submitBatch starts to write rows, which must not change afterwards. The previous batch must be in db.
func (w *batchWriter) submitBatch(rows map[string]row) {
	written := make(chan struct{})
	w.written.Store(&written)
	go func() {
		w.writeBatch(rows)
		close(written)
	}()
}

func (w *batchWriter) writeBatch(rows map[string]row) {
	// The memtable searches for each key from the position of the previous one.
	keys := slices.AppendSeq(make([]string, 0, len(rows)), maps.Keys(rows))
	slices.Sort(keys)
	batch := w.db.NewBatch()
	for _, key := range keys {
		if next := rows[key]; next.exists {
			checkStorage(batch.Set([]byte(key), next.value, nil))
		} else {
			checkStorage(batch.Delete([]byte(key), nil))
		}
	}
	checkStorage(batch.Commit(pebble.NoSync))
	checkStorage(batch.Close())
}
