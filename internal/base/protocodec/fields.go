package protocodec

import (
	"iter"

	"google.golang.org/protobuf/encoding/protowire"
)

// ScanFields yields each field's number and its encoding after the tag, up to the first malformed one.
func ScanFields(message []byte) iter.Seq2[protowire.Number, []byte] {
	return func(yield func(protowire.Number, []byte) bool) {
		for {
			number, _, size := protowire.ConsumeField(message)
			if size < 0 || !yield(number, message[protowire.SizeTag(number):size]) {
				return
			}
			message = message[size:]
		}
	}
}
