package state

import (
	"bytes"
	"sync/atomic"

	"github.com/timbrel-animation/cowstore/internal/base/protocodec"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

// rowScratch takes copies of a key and a row. Passing the originals to a codec would move them to the heap.
type rowScratch[Row any] struct {
	key     Key
	message Row
}

func (t Table[Row]) acquireScratch(key Key) *rowScratch[Row] {
	scratch, ok := t.scratches.Get().(*rowScratch[Row])
	if !ok {
		scratch = &rowScratch[Row]{}
	}
	scratch.key = append(scratch.key[:0], key...)
	return scratch
}

func (t Table[Row]) releaseScratch(scratch *rowScratch[Row]) {
	var empty Row
	scratch.message = empty
	t.scratches.Put(scratch)
}

// encodeRow returns the stored form of message. It reuses the memory of buffer.
func (t Table[Row]) encodeRow(buffer []byte, level feature.Level, key Key, message *Row) []byte {
	scratch := t.acquireScratch(key)
	if message != nil {
		scratch.message = *message
	}
	buffer = encodeRow(buffer, level, scratch.key, &scratch.message)
	t.releaseScratch(scratch)
	return buffer
}

// decodeRow overwrites and returns message.
func (t Table[Row]) decodeRow(reader Reader, key Key, value []byte, message *Row) *Row {
	scratch := t.acquireScratch(key)
	if encoded, ok := verifyRow(scratch.key, value); !ok || unmarshalRow(encoded, &scratch.message) != nil {
		panic(damagedRowError{t.prefix})
	}
	if meter := reader.getView().meter; meter != nil && !meter(&scratch.message, len(value)) {
		panic(meterExhausted{})
	}
	*message = scratch.message
	t.releaseScratch(scratch)
	return message
}

func appendMessage(buffer []byte, message any) []byte {
	buffer, err := protocodec.AppendMessage(buffer, message)
	checkStorage(err)
	return buffer
}

func unmarshalRow(encoded []byte, message any) error {
	if partial, ok := message.(interface{ TrimRow(encoded []byte) []byte }); ok {
		encoded = partial.TrimRow(encoded)
	}
	return protocodec.DecodeMessage(encoded, message)
}

func decodeCommand[Request any](encoded []byte) *Request {
	request := new(Request)
	checkStorage(protocodec.DecodeMessage(encoded, request))
	return request
}

// SharedRows reads a table whose rows rarely change, and keeps the recent ones decoded.
type SharedRows[Row any] struct {
	Table Table[Row]
	// decoded is indexed by the hash of the key.
	decoded [1024]atomic.Pointer[decodedRow[Row]]
}

type decodedRow[Row any] struct {
	value   []byte
	message Row
}

// Get is Table.Get for a caller that does not modify the result.
func (s *SharedRows[Row]) Get(reader Reader, key Key) *Row {
	storedKey := s.Table.encodeKey(key)
	value, ok := reader.getView().get(storedKey)
	if !ok {
		return nil
	}
	slot := &s.decoded[hashKey(storedKey)%uint64(len(s.decoded))]
	found := slot.Load()
	if found == nil || !bytes.Equal(found.value, value) {
		found = &decodedRow[Row]{value: bytes.Clone(value)}
		s.Table.decodeRow(reader, key, value, &found.message)
		slot.Store(found)
	}
	return &found.message
}
