package namespace

import (
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// findPastEntry returns the entry that key had at revision, or nil. The revision must be within the change log.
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
