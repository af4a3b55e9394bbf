package state

import (
	"bytes"
	"context"
	"runtime"
	"slices"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

const (
	// A range has about the rows of one file, and its worker may encode all of them ahead of the consumer.
	maxChunksPerRange = 2 * maxFileSize / streamBufferSize
	coresPerScanner   = 4
	maxScannerCount   = 6
)

// chunkBuffers holds *encodedChunk.
var chunkBuffers = sync.Pool{New: func() any { return &encodedChunk{rows: make([]byte, 0, streamBufferSize)} }}

// encodedChunk has consecutive rows, as encoded by appendRow. err follows them, and ends the scan.
type encodedChunk struct {
	rows []byte
	err  error
}

// encodeRows passes all rows of v to consume, in order and in chunks, which are valid until it returns. It scans
// several ranges at a time, because iterating Pebble takes several times as long as hashing and sending its rows.
func (v *view) encodeRows(consume func(rows []byte) error) error {
	ctx, cancel := context.WithCancel(context.Background())
	var scanners sync.WaitGroup
	defer scanners.Wait()
	defer cancel()
	bounds := v.base.files.listBounds()
	scannerCount := min(max(runtime.GOMAXPROCS(0)/coresPerScanner, 1), maxScannerCount)
	var started []chan *encodedChunk
	for len(bounds) > 1 || len(started) > 0 {
		for ; len(bounds) > 1 && len(started) < scannerCount; bounds = bounds[1:] {
			chunks, lower, upper := make(chan *encodedChunk, maxChunksPerRange), bounds[0], bounds[1]
			started = append(started, chunks)
			scanners.Go(func() { v.encodeRange(ctx, lower, upper, chunks) })
		}
		for chunk := range started[0] {
			if chunk.err != nil {
				return chunk.err
			}
			if err := consume(chunk.rows); err != nil {
				return err
			}
			chunk.rows = chunk.rows[:0]
			chunkBuffers.Put(chunk)
		}
		started = started[1:]
	}
	return nil
}

// encodeRange verifies the rows in [lower, upper), and closes chunks after the last one or when ctx ends.
func (v *view) encodeRange(ctx context.Context, lower, upper []byte, chunks chan<- *encodedChunk) {
	defer close(chunks)
	chunk := chunkBuffers.Get().(*encodedChunk)
	sendChunk := func() bool {
		select {
		case chunks <- chunk:
			return ctx.Err() == nil
		case <-ctx.Done():
			return false
		}
	}
	for key, value := range v.scan(lower, upper) {
		if chunk.err = verifyStreamedRow(key, value); chunk.err != nil {
			break
		}
		if len(chunk.rows)+rowHeaderSize+len(key)+len(value) > streamBufferSize {
			if !sendChunk() {
				return
			}
			chunk = chunkBuffers.Get().(*encodedChunk)
		}
		chunk.rows = appendRow(chunk.rows, key, value)
	}
	sendChunk()
}

func verifyStreamedRow(key, value []byte) error {
	if _, ok := verifyRow(key[1:], value); !ok {
		return errcode.Corrupt.Errorf("write catalog snapshot: %w", damagedRowError{key[0]})
	}
	return nil
}

// listBounds returns ascending keys from the lowest possible one to keySpaceEnd. No file starts between two of them.
func (s *sstableSet) listBounds() [][]byte {
	bounds := [][]byte{[]byte(headerKey), keySpaceEnd}
	for _, file := range slices.Concat(s.runs...) {
		bounds = append(bounds, file.start)
	}
	slices.SortFunc(bounds, bytes.Compare)
	return slices.CompactFunc(bounds, bytes.Equal)
}
