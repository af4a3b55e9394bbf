package state

import (
	"hash/maphash"
	"sync/atomic"
)

// maxKeptCommandSize bounds the memory of the commands that the applier has overtaken, and so never takes.
const maxKeptCommandSize = 2 << 10

// decodedCommands passes requests from the prefetch to the applier, which then need not decode them. It is indexed by
// the address of the encoding, and a collision drops a request.
type decodedCommands [4096]atomic.Pointer[decodedCommand]

type decodedCommand struct {
	encoded []byte
	request any
}

func (d *decodedCommands) findSlot(encoded []byte) *atomic.Pointer[decodedCommand] {
	return &d[maphash.Comparable(hashSeed, &encoded[0])%uint64(len(d))]
}

// keepRequest takes ownership of request, which is the unmodified result of decoding encoded.
func (d *decodedCommands) keepRequest(encoded []byte, request any) {
	if len(encoded) > 0 && len(encoded) <= maxKeptCommandSize {
		d.findSlot(encoded).Store(&decodedCommand{encoded, request})
	}
}

// takeRequest is decodeCommand.
func takeRequest[Request any](d *decodedCommands, encoded []byte) *Request {
	if len(encoded) > 0 {
		slot := d.findSlot(encoded)
		kept := slot.Load()
		if kept != nil && &kept.encoded[0] == &encoded[0] && len(kept.encoded) == len(encoded) {
			slot.Store(nil)
			return kept.request.(*Request)
		}
	}
	return decodeCommand[Request](encoded)
}
