package protocol

import "github.com/timbrel-animation/cowstore/internal/base/protocodec"

// MaxSerialChangeCount bounds the changes of a MergeRequest that has a SerialPatch.
const MaxSerialChangeCount = 16

// isSerialPatch takes an encoded MergeRequest.
func isSerialPatch(body []byte) bool {
	const serialField = 11 // in commits.proto
	for number := range protocodec.ScanFields(body) {
		if number == serialField {
			return true
		}
	}
	return false
}
