package protocol

import "iter"

// A change key is a hash that finds the changes which may concern a path. A change has the subtree key of each prefix
// of its paths. A recursive one also has the ancestor keys of its own paths, because it concerns every path below them.
// Keys are part of the stored format.
const (
	// maxKeyDepth bounds the keys of a change. A deeper path shares the keys of its ancestor at this depth.
	maxKeyDepth = 16

	// The hash is FNV-1a, which gives the hash of every prefix in one pass.
	rootKey  = 2166136261
	fnvPrime = 16777619
)

func getAncestorKey(subtreeKey uint32) uint32 { return ^subtreeKey }

// scanSubtreeKeys yields the key of each prefix of a canonical path, from the root down.
func scanSubtreeKeys(path string) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		key, depth := uint32(rootKey), 0
		for index := range len(path) {
			if path[index] == '/' {
				if depth++; !yield(key) || depth > maxKeyDepth {
					return
				}
			}
			key = (key ^ uint32(path[index])) * fnvPrime
		}
		if len(path) > len("/") {
			yield(key)
		}
	}
}

// ScanChangeKeys yields the keys of change, some of them twice.
func ScanChangeKeys(change *Change) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for _, path := range [...]string{change.Path, change.OldPath} {
			var key uint32
			for key = range scanSubtreeKeys(path) {
				if !yield(key) {
					return
				}
			}
			if path != "" && change.IsRecursive && !yield(getAncestorKey(key)) {
				return
			}
		}
	}
}

// ListFeedKeys returns the keys of which every change that concerns a canonical path has at least one. The first is the
// path's subtree key.
func ListFeedKeys(path string) []uint32 {
	keys := []uint32{rootKey}
	for key := range scanSubtreeKeys(path) {
		if keys[0] != rootKey {
			keys = append(keys, getAncestorKey(keys[0]))
		}
		keys[0] = key
	}
	return keys
}
