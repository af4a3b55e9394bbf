package segment

// maxSpareCount bounds the empty segments that are kept for reuse.
const maxSpareCount = 16

// spare is the file of an empty segment. Recovery unlinks it, because the index no longer has its ID.
type spare struct {
	id     ID
	length int64
}

// Recycle keeps an empty segment's file for Create to overwrite, or unlinks it if there are enough spares. The stale records
// stay invalid, because a header's checksum includes the segment ID.
func (d *Directory) Recycle(id ID, length int64) error {
	d.mutex.Lock()
	isKept := len(d.spares) < maxSpareCount
	if isKept {
		d.evictReader(id)
		d.spares = append(d.spares, spare{id, length})
	}
	d.mutex.Unlock()
	if isKept {
		return nil
	}
	return d.Remove(id)
}

// takeSpare returns the zero spare if there is none.
func (d *Directory) takeSpare() (taken spare) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if last := len(d.spares) - 1; last >= 0 {
		taken, d.spares = d.spares[last], d.spares[:last]
	}
	return taken
}

// RemoveSpares returns the space of all spares to the file system.
func (d *Directory) RemoveSpares() error {
	for taken := d.takeSpare(); taken.id != 0; taken = d.takeSpare() {
		if err := d.Remove(taken.id); err != nil {
			return err
		}
	}
	return nil
}
