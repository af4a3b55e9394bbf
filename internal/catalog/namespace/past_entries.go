package namespace

import (
	"iter"

	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// findPastEntry returns the entry that key had at revision, or nil. See scanPastDirectory for the revision.
func findPastEntry(reader state.Reader, key state.Key, revision uint64) *protocol.FileInfo {
	if file := entries.Get(reader, key); file != nil && file.StartRevision <= revision {
		return file
	}
	for _, file := range pastEntries.Scan(reader, newPastEntryKey(key, revision+1), key.AppendText("\x01")) {
		if file.StartRevision <= revision {
			return file
		}
		break
	}
	return nil
}

// findPastDescendant follows names from directory as of revision. It returns nil if that path did not exist.
func findPastDescendant(
	reader state.Reader, directory uint64, names []string, revision uint64,
) (parent uint64, file *protocol.FileInfo) {
	for _, name := range names {
		if file = findPastEntry(reader, newEntryKey(directory, name), revision); file == nil {
			return 0, nil
		}
		parent, directory = directory, file.Inode
	}
	return parent, file
}

// scanPastDirectory yields the entries that directory had at revision, in name order from firstName on. It yields nil
// for names that it skips, so that the caller can bound the work. The revision must be within the change log, or that
// of a snapshot at or above the directory.
func scanPastDirectory(
	reader state.Reader, directory uint64, firstName string, revision uint64,
) iter.Seq2[string, *protocol.FileInfo] {
	return func(yield func(string, *protocol.FileInfo) bool) {
		for name, pair := range scanEntryHistory(reader, directory, firstName, revision) {
			if !yield(name, pair.first) {
				return
			}
		}
	}
}

// scanEntryHistory is scanPastDirectory that pairs each result with the current entry. The two are one pointer if the
// entry has not changed.
func scanEntryHistory(
	reader state.Reader, directory uint64, firstName string, revision uint64,
) iter.Seq2[string, entryPair] {
	return func(yield func(string, entryPair) bool) {
		for name, pair := range scanEntryPairs(
			scanEndedEntries(reader, directory, firstName, revision), scanDirectory(reader, directory, firstName)) {
			if pair.second != nil && pair.second.StartRevision <= revision {
				pair.first = pair.second
			}
			if !yield(name, pair) {
				return
			}
		}
	}
}

// scanEndedEntries is scanPastDirectory for the past entries alone.
func scanEndedEntries(
	reader state.Reader, directory uint64, firstName string, revision uint64,
) iter.Seq2[string, *protocol.FileInfo] {
	// A name may have any number of past entries, and a seek costs as much as reading about this many.
	const maxScannedCount = 4
	return func(yield func(string, *protocol.FileInfo) bool) {
		for lower := newEntryKey(directory, firstName); lower != nil; {
			var name string
			var scannedCount int
			var isYielded bool
			start := lower
			lower = nil
			for key, file := range pastEntries.Scan(reader, start, state.NewKey(directory+1)) {
				if next := decodeLocation(key).Name; next != name {
					if name != "" && !isYielded && !yield(name, nil) {
						return
					}
					name, scannedCount, isYielded = next, 0, false
				}
				if !isYielded && key[len(key)-8:].Uint64(0) > revision {
					if isYielded = true; file.StartRevision > revision {
						file = nil
					}
					if !yield(name, file) {
						return
					}
				}
				if scannedCount++; scannedCount == maxScannedCount {
					if lower = newEntryKey(directory, name+"\x01"); !isYielded {
						lower = newPastEntryKey(newEntryKey(directory, name), revision+1)
					}
					break
				}
			}
		}
	}
}

// entryPair has the entries of one name from two sources. Each may be nil.
type entryPair struct{ first, second *protocol.FileInfo }

// scanEntryPairs merges two scans that are ordered by name.
func scanEntryPairs(first, second iter.Seq2[string, *protocol.FileInfo]) iter.Seq2[string, entryPair] {
	return func(yield func(string, entryPair) bool) {
		next, stop := iter.Pull2(first)
		defer stop()
		pendingName, pending, isPending := next()
		for name, file := range second {
			for ; isPending && pendingName < name; pendingName, pending, isPending = next() {
				if !yield(pendingName, entryPair{first: pending}) {
					return
				}
			}
			pair := entryPair{second: file}
			if isPending && pendingName == name {
				pair.first = pending
				pendingName, pending, isPending = next()
			}
			if !yield(name, pair) {
				return
			}
		}
		for isPending && yield(pendingName, entryPair{first: pending}) {
			pendingName, pending, isPending = next()
		}
	}
}
