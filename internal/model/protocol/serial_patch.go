package protocol

import "github.com/timbrel-animation/cowstore/internal/base/protocodec"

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
