package lockrange

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// MinNameIdentity is the lowest identity of a name lock.
const MinNameIdentity = MinPrivateIdentity + 1<<62

// ComputeNameIdentity returns the identity of the locks on name in a directory.
func ComputeNameIdentity(directory uint64, name string) uint64 {
	hash := sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, directory), name...))
	return MinNameIdentity | binary.BigEndian.Uint64(hash[:])
}

// GetName returns the name that set locks, or "".
func GetName(set *protocol.LockSet) string {
	if len(set.Ranges) == 0 {
		return ""
	}
	return set.Ranges[0].Name
}
