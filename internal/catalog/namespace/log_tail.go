package namespace

import (
	"iter"
	"slices"
	"sort"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// maxTailCost bounds the records of a logTail. It is over a second of the log at 6,000 commits a second.
const maxTailCost = 4 * pageEntryCount

// decodedRecord is shared between requests, so nothing modifies it.
type decodedRecord struct {
	position uint64
	changes  []*protocol.Change
	// keys has the results of protocol.ScanChangeKeys for each change.
	keys [][]uint32
}

func decodeRecord(position uint64, changes []*protocol.Change) decodedRecord {
	record := decodedRecord{position, changes, make([][]uint32, len(changes))}
	for index, change := range changes {
		record.keys[index] = slices.Collect(protocol.ScanChangeKeys(change))
	}
	return record
}

func (r decodedRecord) measureCost() int {
	return 1 + len(r.changes) + measureText(r.changes)/(pageTextSize/pageEntryCount)
}

// logTail keeps the newest records of the change log decoded, because every proxy with a feed reads each of them twice.
// A record's changes never change. The zero value is empty.
type logTail struct {
	mutex sync.Mutex
	// records are all of those in (after, end].
	records    []decodedRecord
	after, end uint64
	cost       int
}

// scanRecords yields the records in (after, end], none of which has been purged in reader.
func (t *logTail) scanRecords(reader state.Reader, after, end uint64) iter.Seq[decodedRecord] {
	return func(yield func(decodedRecord) bool) {
		for after < end {
			records, isCovered := t.loadRecords(reader, after, end)
			if !isCovered {
				for position, changes := range scanRecords(reader, after, end) {
					if !yield(decodeRecord(position, changes)) {
						return
					}
				}
			}
			if len(records) == 0 {
				return
			}
			for _, record := range records {
				if after = record.position; after > end || !yield(record) {
					return
				}
			}
		}
	}
}

// loadRecords returns the first records after a position, unless that precedes the tail. It returns none only if there
// is none up to end.
func (t *logTail) loadRecords(reader state.Reader, after, end uint64) (_ []decodedRecord, isCovered bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if after < t.after {
		return nil, false
	}
	if after > t.end {
		t.records, t.after, t.end, t.cost = nil, after, after, 0
	}
	first := sort.Search(len(t.records), func(index int) bool { return t.records[index].position > after })
	if first < len(t.records) || t.end >= end {
		return t.records[first:], true
	}
	for ; t.cost > maxTailCost; t.records, first = t.records[1:], first-1 {
		t.after, t.cost = t.records[0].position, t.cost-t.records[0].measureCost()
	}
	addedCost := 0
	for position, changes := range scanRecords(reader, after, end) {
		record := decodeRecord(position, changes)
		t.records, t.end, t.cost = append(t.records, record), position, t.cost+record.measureCost()
		if addedCost += record.measureCost(); addedCost >= pageEntryCount {
			return t.records[first:], true
		}
	}
	t.end = end
	return t.records[first:], true
}
