package state

import "encoding/binary"

// GetEncoded returns the row's encoded message, which the caller must not modify, and whether the row exists.
func (t Table[Row]) GetEncoded(reader Reader, key Key) (encoded []byte, exists bool) {
	value, exists := reader.getView().get(t.encodeKey(key))
	scratch := t.acquireScratch(key)
	encoded, isIntact := verifyRow(scratch.key, value)
	t.releaseScratch(scratch)
	if !isIntact {
		panic(damagedRowError{t.prefix})
	}
	return encoded, exists
}

// PutEncoded is Put for a result of GetEncoded that is not empty. It always writes a checksum.
func (t Table[Row]) PutEncoded(tx *Tx, key Key, encoded []byte) {
	scratch := t.acquireScratch(key)
	checksum := computeRowChecksum(scratch.key, encoded)
	t.releaseScratch(scratch)
	tx.encoded = append(binary.LittleEndian.AppendUint32(append(tx.encoded[:0], checksumTag...), checksum), encoded...)
	tx.writeRow(t.encodeKey(key), row{tx.encoded, true})
}
