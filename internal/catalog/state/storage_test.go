package state

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Views of many ages share the row cache, while buffers fill, roll back and move to Pebble.
func TestViewsKeepTheirRevisionWhileCommandsApply(t *testing.T) {
	type heldView struct {
		*view
		expected map[uint64]uint64
	}
	for _, segmentSize := range []int{0, 1 << 10} {
		machine, random := openMachine(t, vfs.NewMem()), rand.New(rand.NewPCG(1, 2))
		machine.storage.cacheSize = 2 * segmentSize
		require.NoError(t, machine.storage.changeDirectly(func() error { return nil }))
		views := make(chan heldView, 16)
		var readers sync.WaitGroup
		for range 4 {
			readers.Go(func() {
				for held := range views {
					rows := map[uint64]uint64{}
					for key := range uint64(30) {
						if found := numbers.Get(held, NewKey(key)); found != nil {
							rows[key] = found.Value
						}
					}
					assert.Equal(t, held.expected, rows)
					assert.Equal(t, held.expected, readNumbers(held))
					if held.Revision()%200 == 0 {
						assert.NoError(t, machine.Sync())
					}
					held.release()
				}
			})
		}
		model, delayed := map[uint64]uint64{}, map[int]heldView{}
		for index := range uint64(2000) {
			machine.Rewrite(index+1, func(tx *Tx) { mutateRandomly(t, tx, model, random) })
			views <- heldView{machine.storage.acquireView(), maps.Clone(model)}
			slot := random.IntN(10)
			if old, ok := delayed[slot]; ok {
				views <- old
			}
			delayed[slot] = heldView{machine.storage.acquireView(), maps.Clone(model)}
		}
		for _, old := range delayed {
			views <- old
		}
		close(views)
		readers.Wait()
	}
}

func TestRowCacheSeparatesKeysWithEqualHashes(t *testing.T) {
	cache, hash := newRowCache(1<<20), hashKey([]byte("other"))
	for _, key := range []string{"first", "second"} {
		require.False(t, cache.segments.Load().hasRecord(hash, []byte(key)))
		cache.insertRow(hash, []byte(key), row{[]byte(key), true}, 0)
	}
	for _, key := range []string{"first", "second"} {
		require.Equal(t, key, string(cache.getRow(nil, 0, hash, []byte(key), true).value))
	}
}

func TestSnapshotsOfAWriteBufferKeepValuesOfEverySize(t *testing.T) {
	buffer, key, random := newWriteBuffer(0, 0), []byte("key"), rand.New(rand.NewPCG(1, 2))
	expected := map[position][]byte{}
	for index := range 300 {
		value := bytes.Repeat([]byte{byte(index)}, random.IntN(4*chunkSize>>random.IntN(16)))
		if buffer.addWrite(key, row{value, true}); index%3 != 0 {
			expected[buffer.takeSnapshot()] = value
		}
	}
	for end, value := range expected {
		found, _ := buffer.findWrite(hashKey(key), key, end)
		require.Equal(t, row{value, true}, found)
	}
}

func TestReadDoesNotWaitForAnInsertionIntoTheRowCache(t *testing.T) {
	machine := openMachine(t, vfs.NewMem())
	machine.Rewrite(1, func(tx *Tx) { numbers.Put(tx, NewKey(7), &number{Value: 8}) })
	require.NoError(t, machine.Sync())
	snapshot := machine.storage.acquireView()
	defer snapshot.release()
	snapshot.base.cache.writerMutex.Lock()
	defer snapshot.base.cache.writerMutex.Unlock()
	require.EqualValues(t, 8, numbers.Get(snapshot, NewKey(7)).Value)
}
