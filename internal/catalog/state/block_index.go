package state

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// blockIndex finds the data block of a key in one file. It has no pointer for each block, and a search reads few cache
// lines. A block's separator is at least its last key, and below the next block's first key.
type blockIndex struct {
	// prefix is shared by all separators but the last, which Pebble shortens.
	prefix []byte
	// abbreviations has the 8 bytes after prefix of each of those, and samples every sampleInterval-th abbreviation.
	abbreviations, samples []uint64
	blocks                 []indexedBlock
	// suffixes has the separators without prefix.
	suffixes []byte
}

const sampleInterval = 32

type indexedBlock struct {
	offset            uint64
	length, suffixEnd uint32
}

func newBlockIndex(separators [][]byte, handles []block.HandleWithProperties) blockIndex {
	if len(handles) == 0 {
		return blockIndex{}
	}
	separators = separators[:len(separators)-1]
	index := blockIndex{abbreviations: make([]uint64, len(separators)), blocks: make([]indexedBlock, len(handles))}
	if len(separators) > 0 {
		index.prefix = bytes.Clone(separators[0])
		for !bytes.HasPrefix(separators[len(separators)-1], index.prefix) {
			index.prefix = index.prefix[:len(index.prefix)-1]
		}
	}
	for number, handle := range handles {
		if number < len(separators) {
			suffix := separators[number][len(index.prefix):]
			index.suffixes, index.abbreviations[number] = append(index.suffixes, suffix...), abbreviateKey(suffix)
			if number%sampleInterval == sampleInterval-1 {
				index.samples = append(index.samples, index.abbreviations[number])
			}
		}
		index.blocks[number] = indexedBlock{handle.Offset, uint32(handle.Length), uint32(len(index.suffixes))}
	}
	return index
}

// abbreviateKey preserves the order of keys, but not their inequality.
func abbreviateKey(key []byte) uint64 {
	var padded [8]byte
	copy(padded[:], key)
	return binary.BigEndian.Uint64(padded[:])
}

// findBlock returns the only block that may have key. exists is false if the file has no block.
func (i *blockIndex) findBlock(key []byte) (number int, exists bool) {
	suffix, hasPrefix := bytes.CutPrefix(key, i.prefix)
	if !hasPrefix {
		if bytes.Compare(key, i.prefix) > 0 {
			number = len(i.abbreviations)
		}
		return number, len(i.blocks) > 0
	}
	abbreviation := abbreviateKey(suffix)
	sample, _ := slices.BinarySearch(i.samples, abbreviation)
	first := sample * sampleInterval
	candidates := i.abbreviations[first:min(first+sampleInterval, len(i.abbreviations))]
	number, isTied := slices.BinarySearch(candidates, abbreviation)
	if number += first; isTied {
		tiedCount := sort.Search(len(i.abbreviations)-number, func(offset int) bool {
			return i.abbreviations[number+offset] > abbreviation
		})
		number += sort.Search(tiedCount, func(offset int) bool {
			return bytes.Compare(i.getSuffix(number+offset), suffix) >= 0
		})
	}
	return number, len(i.blocks) > 0
}

func (i *blockIndex) getSuffix(number int) []byte {
	var start uint32
	if number > 0 {
		start = i.blocks[number-1].suffixEnd
	}
	return i.suffixes[start:i.blocks[number].suffixEnd]
}

func (i *blockIndex) getHandle(number int) block.Handle {
	return block.Handle{Offset: i.blocks[number].offset, Length: uint64(i.blocks[number].length)}
}
