package namespace

import (
	"cmp"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// applyBeginDirectoryClone creates a detached directory. Each run of an attempt has its own, so a run that a change
// of leader interrupted cannot mix its snapshot into the next one's.
func applyBeginDirectoryClone(
	tx *state.Tx, command *catalogpb.BeginDirectoryClone,
) (*catalogpb.BeginDirectoryCloneResponse, error) {
	if outcome := GetOutcome(tx, command.Caller.User, command.Attempt); !outcome.isUndecided() {
		return &catalogpb.BeginDirectoryCloneResponse{Result: outcome.Result}, outcome.Err
	}
	inode := lastID.Increment(tx)
	directoryClones.Put(tx, state.NewKey(inode), &catalogpb.DirectoryClone{
		User: command.Caller.User, Attempt: command.Attempt, ObservedEpoch: GetEpoch(tx),
	})
	return &catalogpb.BeginDirectoryCloneResponse{Inode: inode}, nil
}

func applyExtendDirectoryClone(
	tx *state.Tx, command *catalogpb.ExtendDirectoryClone,
) (*catalogpb.ExtendDirectoryCloneResponse, error) {
	if err := checkDirectoryClone(tx, command.Inode); err != nil {
		return nil, err
	}
	editor := newEditor(tx, command.Caller)
	response := &catalogpb.ExtendDirectoryCloneResponse{Inodes: make([]uint64, len(command.Entries))}
	for index, entry := range command.Entries {
		if entry.Source.Type == fileType {
			if err := checkBase(tx, entry.Source.Root, entry.Source.Version); err != nil {
				return nil, err
			}
		}
		file := editor.newInode(entry.Source)
		// Build tools compare the times of a tree's files with each other.
		file.ModifiedTime = entry.Source.ModifiedTime
		editor.copyUsage(file, entry.Source, entry.Usage, entry.LogicalBytes)
		editor.linkEntry(&catalogpb.Location{Parent: entry.Parent, Name: entry.Name}, file)
		response.Inodes[index] = file.Inode
	}
	return response, editor.finishCommand()
}

func applyFinishDirectoryClone(tx *state.Tx, command *catalogpb.FinishDirectoryClone) (*protocol.CommitResult, error) {
	result, err := decideAttempt(tx, command.Caller.User, command.Request.Attempt, nil, func() *protocol.CommitResult {
		if command.Refusal != nil {
			return command.Refusal
		}
		var directory *protocol.FileInfo
		if err := tx.Try(func() (err error) {
			directory, err = linkDirectoryClone(tx, command)
			return err
		}); err != nil {
			return newPathRefusal(tx, command.Request.Path, err)
		}
		action := "clone"
		if command.Request.ReplacesDirectory {
			action = "restore"
		}
		auditChange(tx, command.Caller, action, cleanPath(command.Request.SourcePath), directory)
		return &protocol.CommitResult{Files: []*protocol.FileInfo{directory}}
	})
	discardDirectoryClone(tx, command.Inode)
	return result, err
}

// linkDirectoryClone makes the whole detached directory visible with one entry.
func linkDirectoryClone(tx *state.Tx, command *catalogpb.FinishDirectoryClone) (*protocol.FileInfo, error) {
	request, err := authorizeDirectoryClone(tx, command.Caller, command.Request)
	if err != nil {
		return nil, err
	}
	command.Request = request
	target, err := resolveCloneTarget(tx, request)
	if err := cmp.Or(checkDirectoryClone(tx, command.Inode), err); err != nil {
		return nil, err
	}
	if request.ReplacesDirectory {
		// Every earlier time then selects the state before the rollback.
		command.Caller.Time = max(command.Caller.Time, int64(lastChangeTime.Get(tx))+1)
	}
	editor := newEditor(tx, command.Caller)
	editor.quotas.addPath(tx, request.Path, true)
	removed := getUsage(tx, target.file)
	if target.file != nil {
		editor.trashReplacedDirectory(target, removed)
	}
	if err := editor.createParents(target, nil); err != nil {
		return nil, err
	}
	directory := editor.newInode(command.Source)
	directory.Inode = command.Inode
	if request.ReplacesDirectory {
		directory.ModifiedTime = command.Source.ModifiedTime
	}
	editor.copyUsage(directory, command.Source, command.Usage, command.LogicalBytes)
	editor.linkEntry(target.getLocation(), directory)
	directoryClones.Delete(tx, state.NewKey(command.Inode))
	target.file = directory
	editor.logChange(protocol.Change_ADDED, target).IsRecursive = true
	if err := editor.recordLink(target, pathExtent{}, removed, getUsage(tx, directory)); err != nil {
		return nil, err
	}
	return summarizeFile(target.String(), directory), editor.finishCommand()
}

// copyUsage gives the clone of a directory the usage row of its source.
func (e *editor) copyUsage(clone, source *protocol.FileInfo, row *catalogpb.Usage, logicalBytes uint64) {
	if source.Type != directoryType {
		return
	}
	// Only logicalBytes is set if a v0.1.0 leader has proposed the command.
	total := decodeUsage(row)
	total.lowBytes = logicalBytes
	updateDirectory(e.tx, clone.Inode, usage{}, total, decodeExtent(row))
	if source.CommitTime == 0 {
		// The recorded extent is as incomplete as that of the source: see findSubtreeExtent.
		clone.CommitTime = 0
	}
}

// checkDirectoryClone requires that the detached directory can still be linked.
func checkDirectoryClone(reader state.Reader, inode uint64) error {
	row := directoryClones.Get(reader, state.NewKey(inode))
	if row == nil || !GetOutcome(reader, row.User, row.Attempt).isUndecided() {
		return errcode.Aborted.Errorf("directory clone was interrupted and changed nothing: run it again")
	}
	return nil
}

// discardDirectoryClone queues the purge of a directory if it is still detached.
func discardDirectoryClone(tx *state.Tx, inode uint64) {
	if key := state.NewKey(inode); directoryClones.Has(tx, key) {
		directoryClones.Delete(tx, key)
		queueDirectoryPurge(tx, inode, deletion{epoch: GetEpoch(tx)})
	}
}
