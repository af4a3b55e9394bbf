package state

import (
	"bytes"
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// absenceWeight is how many reads of present rows lose what a filter gains on one absent row
	// (journal/catalog-point-reads.md).
	absenceWeight   = 3
	maxAbsenceScore = 64
)

// pointReader reads single rows from Pebble. Pebble's Get ignores the Bloom filters of the last level, where most rows
// are. An iterator can use them, but is slower for a row that exists. So it serves the tables whose reads often miss.
type pointReader struct {
	// absenceScores is indexed by prefix. A lost update is harmless.
	absenceScores [256]atomic.Int32
}

func (r *pointReader) readValue(source pebble.Reader, key []byte) (value []byte, exists bool) {
	score := r.absenceScores[key[0]].Load()
	if score > maxAbsenceScore/2 {
		value, exists = seekValue(source, string(key))
	} else {
		value, exists = getValue(source, string(key))
	}
	next := max(score-1, 0)
	if !exists {
		next = min(score+absenceWeight, maxAbsenceScore)
	}
	if next != score {
		r.absenceScores[key[0]].Store(next)
	}
	return value, exists
}

// seekValue relies on the default comparer, for which a key's prefix is the whole key.
func seekValue(source pebble.Reader, key string) (value []byte, exists bool) {
	iterator, err := source.NewIter(&pebble.IterOptions{UseL6Filters: true})
	checkStorage(err)
	if exists = iterator.SeekPrefixGE([]byte(key)); exists {
		value, err = iterator.ValueAndErr()
		value = bytes.Clone(value)
	}
	// Close reports a read error, which would otherwise look like an absent row.
	checkStorage(errors.Join(err, iterator.Close()))
	return value, exists
}

func getValue(source pebble.Reader, key string) ([]byte, bool) {
	value, closer, err := source.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false
	}
	checkStorage(err)
	value = bytes.Clone(value)
	checkStorage(closer.Close())
	return value, true
}
