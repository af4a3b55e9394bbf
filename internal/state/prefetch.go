package state

import (
	"iter"
	"slices"
	"sync"
)

const (
	// Fewer commands would not repay the start of a goroutine.
	minCommandsPerPrefetcher = 4
	maxPrefetcherCount       = 8
)

// RegisterPrefetch sets a function that reads the rows which the command will probably need. Commands apply one at a
// time, so in a large state each would wait for its own reads from disk. Before a batch applies, read runs for all of
// its commands in parallel. It only fills the row cache, and cannot change any result.
func (c Command[Request, Response]) RegisterPrefetch(machine *Machine, read func(Reader, *Request)) {
	machine.prefetchHandlers[c.id] = func(reader Reader, encoded []byte) { read(reader, decodeStored[Request](encoded)) }
}

func (m *Machine) prefetchRows(commands [][]byte) {
	prefetcherCount := min(len(commands)/minCommandsPerPrefetcher, maxPrefetcherCount)
	if prefetcherCount < 2 {
		return
	}
	var group sync.WaitGroup
	var prefetchers []prefetcher
	for chunk := range slices.Chunk(commands, (len(commands)-1)/prefetcherCount+1) {
		reader := prefetcher{&m.tx, map[string]row{}}
		prefetchers = append(prefetchers, reader)
		group.Go(func() {
			for _, command := range chunk {
				if len(command) > 0 && m.prefetchHandlers[command[0]] != nil {
					m.prefetchHandlers[command[0]](reader, command[1:])
				}
			}
		})
	}
	group.Wait()
	for _, reader := range prefetchers {
		for key, loaded := range reader.loadedRows {
			m.tx.cache.put(key, loaded)
		}
	}
}

// prefetcher is a Reader of the state between two batches. It does not modify tx, which other prefetchers share.
type prefetcher struct {
	tx         *Tx
	loadedRows map[string]row
}

func (p prefetcher) Revision() uint64 { return p.tx.revision }

func (p prefetcher) get(key []byte) ([]byte, bool) {
	found, ok := p.tx.cache.peek(key)
	if !ok {
		found.value, found.exists = getValue(p.tx.stored, key)
		p.loadedRows[string(key)] = found
	}
	return found.value, found.exists
}

func (p prefetcher) scan(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return scanValues(p.tx.stored, lower, upper)
}
