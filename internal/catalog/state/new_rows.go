package state

// GetNew is Get for a row that no earlier command can have written. It saves the search of Pebble for an absent row.
func (t Table[Row]) GetNew(tx *Tx, key Key) *Row {
	storedKey := t.encodeKey(key)
	found, _ := tx.output.findWrite(hashKey(storedKey), storedKey, allWrites)
	if !found.exists {
		return nil
	}
	return t.decodeRow(tx, key, found.value, new(Row))
}
