package spool

import (
	"encoding/binary"
	"fmt"
	"maps"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/shardresult"
)

// Record is a verified chunk in the format of a spool file.
type Record struct {
	fileName string
	content  []byte
}

// Receiver checks the order of each result's chunks, whichever spools store them. It is safe for concurrent use.
type Receiver struct {
	mutex sync.Mutex
	// verifiers has an entry, by file name, for each result of which this process has stored a chunk.
	verifiers map[string]shardresult.Verifier
}

// NewReceiver returns a Receiver that expects the first chunk of every result.
func NewReceiver() *Receiver { return &Receiver{verifiers: map[string]shardresult.Verifier{}} }

// ReceiveChunk passes the next chunk of a result to store. It ignores a duplicate and refuses a gap.
func (r *Receiver) ReceiveChunk(encoded []byte, store func(Record) error) error {
	chunk, err := shardresult.DecodeChunk(encoded)
	if err != nil {
		return err
	}
	name := fmt.Sprintf("%s.%016x%s", formatShardName(chunk.Shard.GetCycle(), chunk.Shard.GetIndex()),
		chunk.Attempt, fileSuffix)
	r.mutex.Lock()
	verifier := r.verifiers[name]
	r.mutex.Unlock()
	if chunk.Index < verifier.GetChunkCount() {
		return nil
	}
	if _, err := verifier.AddChunk(chunk); err != nil {
		return err
	}
	// A disk may hang, so the mutex is not held. A concurrent duplicate is stored twice, and a reader skips the second.
	content := append(binary.LittleEndian.AppendUint32(nil, uint32(len(encoded))), encoded...)
	if err := store(Record{name, content}); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if current := r.verifiers[name]; current.GetChunkCount() == chunk.Index {
		r.verifiers[name] = verifier
	}
	return nil
}

// RemoveCycle discards the state of a cycle's results.
func (r *Receiver) RemoveCycle(number uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.verifiers, func(name string, _ shardresult.Verifier) bool {
		cycle, _ := parseCycleNumber(name)
		return cycle == number
	})
}
