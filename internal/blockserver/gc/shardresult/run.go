package shardresult

import (
	"encoding/binary"
	"iter"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sorted"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/gcpb"
)

// encodeRun encodes a non-empty prefix of keys: those of the first partition, up to about sizeLimit bytes. It
// appends to the empty slice output.
func encodeRun(output []byte, keys []block.Key, sizeLimit int) *gcpb.Run {
	run := &gcpb.Run{Partition: uint32(keys[0].Partition), Keys: output}
	var previous block.Key
	for _, key := range keys {
		if key.Partition != keys[0].Partition || len(run.Keys) >= sizeLimit {
			break
		}
		run.Keys = binary.AppendUvarint(run.Keys, uint64(key.Family-previous.Family))
		run.Keys = binary.AppendUvarint(run.Keys, uint64(key.Transaction-getBaseTransaction(previous, key.Family)))
		run.Keys = binary.AppendUvarint(run.Keys, uint64(key.Sequence))
		run.KeyCount++
		previous = key
	}
	return run
}

// getBaseTransaction returns the ID to which the transaction of the key after previous is relative.
func getBaseTransaction(previous block.Key, family block.FamilyID) block.TransactionID {
	if family != previous.Family {
		return 0
	}
	return previous.Transaction
}

type runDecoder struct {
	input          []byte
	remainingCount uint32
	previous       block.Key
	isMalformed    bool
}

func (d *runDecoder) readNumber() uint64 {
	number, length := binary.Uvarint(d.input)
	if length <= 0 {
		d.isMalformed = true
		return 0
	}
	d.input = d.input[length:]
	return number
}

// readKey returns false at the end of the run, and also if it sets isMalformed.
func (d *runDecoder) readKey() (block.Key, bool) {
	if d.remainingCount == 0 {
		d.isMalformed = len(d.input) > 0
		return block.Key{}, false
	}
	key := d.previous
	key.Family += block.FamilyID(d.readNumber())
	key.Transaction = getBaseTransaction(d.previous, key.Family) + block.TransactionID(d.readNumber())
	sequence := d.readNumber()
	key.Sequence = uint32(sequence)
	if uint64(key.Sequence) != sequence || key.Compare(d.previous) <= 0 {
		d.isMalformed = true
	}
	d.previous = key
	d.remainingCount--
	return key, !d.isMalformed
}

// MergeRuns yields the distinct keys of runs in ascending order. If a run is malformed it ends with errcode.Corrupt,
// and the keys that it yielded are incomplete.
func MergeRuns(runs []*gcpb.Run) iter.Seq2[block.Key, error] {
	return func(yield func(block.Key, error) bool) {
		decoders := make([]runDecoder, len(runs))
		sources := make([]sorted.Source[block.Key], len(runs))
		for index, run := range runs {
			decoders[index] = runDecoder{input: run.Keys, remainingCount: run.KeyCount}
			decoders[index].previous.Partition = block.PartitionID(run.Partition)
			sources[index] = decoders[index].readKey
		}
		for key := range sorted.Union(sources, block.Key.Compare) {
			if !yield(key, nil) {
				return
			}
		}
		for index, run := range runs {
			if decoders[index].isMalformed {
				yield(block.Key{},
					errcode.Corrupt.Errorf("run of partition=%d with key_count=%d is malformed", run.Partition, run.KeyCount))
				return
			}
		}
	}
}
