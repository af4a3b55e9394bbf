package state

// ReferenceIndex counts, for each number, the rows of a table that list it. It is not stored: the applier derives it
// from the table at its first use. From then on, every command that changes the table must call Add before its write.
type ReferenceIndex[Row any] struct {
	table          Table[Row]
	listReferences func(*Row) []uint64
}

// NewReferenceIndex declares the only index of table.
func NewReferenceIndex[Row any](table Table[Row], listReferences func(*Row) []uint64) ReferenceIndex[Row] {
	return ReferenceIndex[Row]{table, listReferences}
}

// Get returns the count of number.
func (i ReferenceIndex[Row]) Get(tx *Tx, number uint64) int32 { return i.loadCounts(tx)[number] }

// Add changes the count of number by difference, and returns the new count.
func (i ReferenceIndex[Row]) Add(tx *Tx, number uint64, difference int32) int32 {
	counts := i.loadCounts(tx)
	tx.undoLog = append(tx.undoLog, undoRecord{counts: counts, number: number, difference: difference})
	return counts.add(number, difference)
}

func (i ReferenceIndex[Row]) loadCounts(tx *Tx) referenceCounts {
	counts := tx.references[i.table.prefix]
	if counts != nil {
		return counts
	}
	counts = referenceCounts{}
	for _, row := range i.table.Scan(tx, nil, nil) {
		for _, number := range i.listReferences(row) {
			counts[number]++
		}
	}
	tx.references[i.table.prefix] = counts
	return counts
}

type referenceCounts map[uint64]int32

func (c referenceCounts) add(number uint64, difference int32) int32 {
	count := c[number] + difference
	if count == 0 {
		delete(c, number)
	} else {
		c[number] = count
	}
	return count
}
