package namespace

import (
	"github.com/timbrel-animation/cowstore/internal/catalog/audit"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// auditChange records that caller's action has committed, with file as its result.
func auditChange(tx *state.Tx, caller *catalogpb.Caller, action, sourcePath string, file *protocol.FileInfo) {
	audit.AppendRecord(tx, newAuditRecord(caller, action, sourcePath, file))
}

func newAuditRecord(
	caller *catalogpb.Caller, action, sourcePath string, file *protocol.FileInfo,
) *protocol.AuditRecord {
	return &protocol.AuditRecord{
		Time: caller.Time, User: caller.User, Action: action, Path: file.Path, Version: file.Version, Detail: sourcePath,
	}
}

func describeOperation(operation *protocol.Operation) (action, sourcePath string) {
	switch kind := operation.Kind.(type) {
	case *protocol.Operation_Clone:
		return "clone", cleanPath(kind.Clone.SourcePath)
	case *protocol.Operation_Rename:
		return "rename", cleanPath(kind.Rename.SourcePath)
	case *protocol.Operation_Remove:
		return "remove", ""
	case *protocol.Operation_Restore:
		return "restore", ""
	case *protocol.Operation_MakeDirectory:
		return "make_directory", ""
	case *protocol.Operation_MakeSymlink:
		return "make_symlink", ""
	case *protocol.Operation_SetAttributes:
		return "set_attributes", ""
	}
	return "write", ""
}
