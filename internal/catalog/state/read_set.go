package state

import (
	"bytes"
	"iter"
	"slices"
)

// readSet is what a preparation has read from its snapshot. Another state that has the same content there would give
// the preparation the same writes and the same result.
type readSet struct {
	// snapshot lacks writes, which are the preparation's own.
	snapshot *view
	writes   *writeBuffer
	// rows has a record for each key in addresses. Its number is 0 if only the row's existence was read.
	rows      recordTable
	addresses []position
	// projections has a function for each projected row, which reports whether a state gives the same result.
	projections map[projectionKey]func(current *view) bool
	ranges      []scannedRange
}

type projectionKey struct {
	projection any
	key        string
}

// scannedRange has the rows of the snapshot in [lower, upper), as encoded by appendRow.
type scannedRange struct{ lower, upper, rows []byte }

func newReadSet(snapshot *view, writes *writeBuffer) *readSet {
	reads := &readSet{snapshot: snapshot, writes: writes, projections: map[projectionKey]func(*view) bool{}}
	reads.rows.initialize(0)
	return reads
}

// readRow is view.get. Unless dependsOnValue, the caller uses only exists.
func (r *readSet) readRow(key []byte, dependsOnValue bool) (value []byte, exists bool) {
	hash := hashKey(key)
	found, isWritten := r.writes.findWrite(hash, key, allWrites)
	if isWritten {
		return found.value, found.exists
	}
	slot, address := r.rows.findSlot(hash, key)
	if address != 0 {
		if _, recorded, number := r.rows.readRecord(address); number != 0 || !dependsOnValue {
			return recorded.value, recorded.exists
		}
	}
	found.value, found.exists = r.snapshot.get(key)
	var number uint64
	if dependsOnValue {
		number = 1
	}
	address = r.rows.appendRecord(key, found, number)
	r.rows.setSlot(slot, hash, address)
	r.addresses = append(r.addresses, address)
	return found.value, found.exists
}

// recordScan yields rows, which are those in [lower, upper), and records the part of that range which its caller reads.
func (r *readSet) recordScan(rows iter.Seq2[[]byte, []byte], lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		scanned := scannedRange{lower: slices.Clone(lower), upper: slices.Clone(upper)}
		for key, value := range rows {
			if !yield(key, value) {
				scanned.upper = append(slices.Clone(key), 0)
				break
			}
		}
		scanned.rows = scanned.encodeRows(r.snapshot)
		r.ranges = append(r.ranges, scanned)
	}
}

func (s scannedRange) encodeRows(source *view) (encoded []byte) {
	for key, value := range source.scan(s.lower, s.upper) {
		encoded = appendRow(encoded, key, value)
	}
	return encoded
}

// matchesState reports whether each read has the same result in current. It does not use the snapshot.
func (r *readSet) matchesState(current *view) bool {
	for _, address := range r.addresses {
		key, recorded, number := r.rows.readRecord(address)
		value, exists := current.get(key)
		if exists != recorded.exists || number != 0 && !bytes.Equal(value, recorded.value) {
			return false
		}
	}
	for _, isUnchanged := range r.projections {
		if !isUnchanged(current) {
			return false
		}
	}
	return !slices.ContainsFunc(r.ranges, func(scanned scannedRange) bool {
		return !bytes.Equal(scanned.rows, scanned.encodeRows(current))
	})
}

// Projection reads one part of a table's rows. A preparation that uses it stays valid if only other parts change.
type Projection[Row any, Part comparable] struct {
	Table Table[Row]
	// Project gets the result of Table.GetEncoded, which is empty for an absent row.
	Project func(encoded []byte) Part
}

// Get returns the part of the row at key.
func (p *Projection[Row, Part]) Get(reader Reader, key Key) Part {
	if reads := reader.getView().reads; reads != nil {
		return p.recordRead(reads, reader, slices.Clone(key))
	}
	return p.readPart(reader, key)
}

func (p *Projection[Row, Part]) readPart(reader Reader, key Key) Part {
	encoded, _ := p.Table.GetEncoded(reader, key)
	return p.Project(encoded)
}

func (p *Projection[Row, Part]) recordRead(reads *readSet, reader Reader, key Key) Part {
	storedKey := p.Table.encodeKey(key)
	if _, isWritten := reads.writes.findWrite(hashKey(storedKey), storedKey, allWrites); isWritten {
		return p.readPart(reader, key)
	}
	part := p.readPart(reads.snapshot, key)
	reads.projections[projectionKey{p, string(key)}] = func(current *view) bool { return p.readPart(current, key) == part }
	return part
}
