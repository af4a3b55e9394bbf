package namespace

import (
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// recordRename follows a committed operation that has written file. Below feature level 3, no row tells a rename from a
// change of attributes.
func recordRename(tx *state.Tx, operation *protocol.Operation, file *protocol.FileInfo) {
	if operation.GetRename() != nil && file.Type == fileType && state.GetLevel(tx) < feature.Level3 {
		tx.RecordEvent(file.Inode, 0)
	}
}

func (s *Service) findLastRename(reader state.Reader, inode uint64) *protocol.RenameRecord {
	event, completeAfter := s.options.Database.FindEvent(inode)
	if first := firstChangeRevision.Get(reader); first != 0 {
		completeAfter = min(completeAfter, first-1)
	}
	storedRevision := locations.Get(reader, state.NewKey(inode)).GetRenamedRevision()
	return &protocol.RenameRecord{Revision: max(event.Revision, storedRevision), CompleteAfter: completeAfter}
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
