package namespace

import (
	"slices"

	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// readVersionBeforeRenames returns the latest version, or 0 if operations has no rename.
func readVersionBeforeRenames(reader state.Reader, operations []*protocol.Operation) uint64 {
	if !slices.ContainsFunc(operations, func(o *protocol.Operation) bool { return o.GetRename() != nil }) {
		return 0
	}
	return GetLastID(reader)
}

// recordRename follows a committed operation that has written file. An entry does not tell a rename from a change of
// attributes or, below feature level 2, from a write or from no change at all. priorVersion precedes the commit.
func recordRename(tx *state.Tx, operation *protocol.Operation, file *protocol.FileInfo, priorVersion uint64) {
	switch rename := operation.GetRename(); {
	case rename == nil || file.Type != fileType:
	case file.Version <= priorVersion || rename.SourceVersion == file.Version:
		// The file has kept its version, so it has replaced none.
		tx.RecordEvent(file.Inode, 0)
	default:
		tx.RecordEvent(file.Inode, file.Version)
	}
}

func (s *Service) findLastRename(inode uint64) *protocol.RenameRecord {
	event, completeAfter := s.options.Database.FindEvent(inode)
	return &protocol.RenameRecord{Revision: event.Revision, Version: event.Value, CompleteAfter: completeAfter}
}

// findMovedFile returns the inode path of the file with the identity of earlier, or "". A rename over another file adds
// a version to the source's family, which outlasts the source's rows. It examines one page of the later versions.
func findMovedFile(reader state.Reader, earlier *protocol.FileInfo) string {
	first, rowCount := VersionKey{Family: block.FamilyID(earlier.Root.GetFamily()), Version: earlier.Version + 1}, 0
	for root := range ScanFamily(reader, first) {
		if rowCount++; rowCount > pageEntryCount {
			break
		}
		inode := versions.Get(reader, state.NewKey(root.Version)).GetInode()
		if location := locations.Get(reader, state.NewKey(inode)); location != nil {
			file := entries.Get(reader, newEntryKey(location.Parent, location.Name))
			if file.GetInode() == inode && file.ResolveIdentity() == earlier.ResolveIdentity() {
				return limits.JoinInodePath(inode, "")
			}
		}
	}
	return ""
}
