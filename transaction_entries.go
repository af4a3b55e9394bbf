package cowstore

import (
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// The operations in this file involve no file data. The catalog evaluates them, so Commit reports their failures, such
// as a missing source.

// Copy makes path an unmodified clone of the file or symbolic link at source. Unlike Clone it needs no lookup, and it
// sees the transaction's earlier operations. By default path must not exist.
func (t *Transaction) Copy(source, path string, options ...OperationOption) error {
	source, parsed, err := parseSourceOperation("Copy", source, path, options)
	if err != nil {
		return err
	}
	encoded := parsed.encode(nil)
	encoded.Kind = &protocol.Operation_Clone{
		Clone: &protocol.CloneFile{SourcePath: source, SourceVersion: uint64(parsed.sourceVersion)},
	}
	return t.addOperation(operation{encoded: encoded})
}

// Rename moves the entry at source to path, which by default must not exist. Renaming over a file, with Force or
// IfVersion, adds one version to that file's history.
func (t *Transaction) Rename(source, path string, options ...OperationOption) error {
	source, parsed, err := parseSourceOperation("Rename", source, path, options)
	if err != nil {
		return err
	}
	encoded := parsed.encode(nil)
	encoded.Kind = &protocol.Operation_Rename{
		Rename: &protocol.Rename{SourcePath: source, SourceVersion: uint64(parsed.sourceVersion)},
	}
	return t.addOperation(operation{encoded: encoded})
}

// Remove deletes a file, a symbolic link or an empty directory, or with Recursive a whole directory. Restore can undo
// it until the retention period has passed.
func (t *Transaction) Remove(path string, options ...OperationOption) error {
	parsed, err := parseUnconditionalOperation("Remove", path, kindRecursive, options)
	if err != nil {
		return err
	}
	encoded := parsed.encode(nil)
	removal := &protocol.Remove{Recursive: parsed.has(kindRecursive)}
	if t.lease.Level >= feature.Level3 {
		removal.ClientTime = uint64(t.client.options.scheduler.Now().Milliseconds()) + 1
	}
	encoded.Kind = &protocol.Operation_Remove{Remove: removal}
	return t.addOperation(operation{encoded: encoded})
}

// Restore makes a retained version current again, as a new version. Without SourceVersion it takes the last version of
// a deleted entry, or the previous version of an existing file. A deleted directory needs Recursive. It returns with
// the entries that the same client removed below it beforehand, back to a pause of 10 seconds.
func (t *Transaction) Restore(path string, options ...OperationOption) error {
	parsed, err := parseUnconditionalOperation("Restore", path, kindSourceVersion|kindRecursive, options)
	if err != nil {
		return err
	}
	encoded := parsed.encode(nil)
	encoded.Kind = &protocol.Operation_Restore{
		Restore: &protocol.Restore{Version: uint64(parsed.sourceVersion), Recursive: parsed.has(kindRecursive)},
	}
	return t.addOperation(operation{encoded: encoded})
}

// SetAttributes changes the mode, modification time or extended attributes of an entry, without adding a version.
func (t *Transaction) SetAttributes(path string, options ...OperationOption) error {
	parsed, err := parseUnconditionalOperation("SetAttributes", path, kindAttribute, options)
	if err != nil {
		return err
	}
	encoded := parsed.encode(nil)
	encoded.Kind = &protocol.Operation_SetAttributes{SetAttributes: &protocol.Empty{}}
	return t.addOperation(operation{encoded: encoded})
}

// Mkdir creates a directory and its missing parents. With Force it accepts an existing directory.
func (t *Transaction) Mkdir(path string, options ...OperationOption) error {
	parsed, err := parseOperationOptions("Mkdir", path, entryKinds, options)
	if err != nil {
		return err
	}
	encoded := parsed.encode(nil)
	encoded.Kind = &protocol.Operation_MakeDirectory{MakeDirectory: &protocol.Empty{}}
	return t.addOperation(operation{encoded: encoded})
}

// Symlink creates a symbolic link to target at path, which by default must not exist.
func (t *Transaction) Symlink(target, path string, options ...OperationOption) error {
	parsed, err := parseOperationOptions("Symlink", path, entryKinds, options)
	if err != nil {
		return err
	}
	encoded := parsed.encode(nil)
	encoded.Kind = &protocol.Operation_MakeSymlink{MakeSymlink: &protocol.MakeSymlink{Target: target}}
	return t.addOperation(operation{encoded: encoded})
}

// parseSourceOperation parses an operation that has a source path, which it returns cleaned.
func parseSourceOperation(method, source, path string, options []OperationOption) (string, operationOptions, error) {
	source, err := limits.CleanEntryPath(source)
	if err != nil {
		return "", operationOptions{}, err
	}
	parsed, err := parseOperationOptions(method, path, entryKinds|kindSourceVersion, options)
	return source, parsed, err
}

// parseUnconditionalOperation parses an operation that by default accepts any version, and cannot require absence.
func parseUnconditionalOperation(
	method, path string, accepted optionKind, options []OperationOption,
) (operationOptions, error) {
	parsed, err := parseOperationOptions(method, path, accepted|kindPrecondition, options)
	if err == nil && parsed.has(kindPrecondition) && parsed.requiresAbsence() {
		err = errcode.InvalidArgument.Errorf("%s %q: option IfAbsent does not apply", method, path)
	}
	return parsed, err
}
