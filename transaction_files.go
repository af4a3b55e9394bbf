package cowstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/client/content"
	"github.com/timbrel-animation/cowstore/internal/client/session"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// Create starts an empty file, without a round trip. By default path must not exist.
func (t *Transaction) Create(ctx context.Context, path string, options ...OperationOption) (*File, error) {
	parsed, err := parseOperationOptions("Create", path, fileKinds, options)
	if err := errors.Join(err, ctx.Err()); err != nil {
		return nil, err
	}
	return t.addNewFile(parsed)
}

// Edit opens the current version of path for changes in place. By default the commit fails with ErrConflict if another
// commit changes the file first; see Merge and Rebase.
func (t *Transaction) Edit(ctx context.Context, path string, options ...OperationOption) (*File, error) {
	parsed, err := parseOperationOptions("Edit", path, editKinds, options)
	if err != nil {
		return nil, err
	}
	if parsed.has(kindMerge) && parsed.expectedVersion != 0 {
		base, err := t.client.pinVersion(t.joinOperation(ctx), path, parsed.expectedVersion)
		if err == nil {
			return t.addDerivedFile(parsed, base)
		}
		// A base that is no longer retained is a conflict, which the current version describes.
		if !errors.Is(err, errcode.NotFound) {
			return nil, err
		}
	}
	base, err := t.pinCurrentVersion(ctx, &parsed)
	if err != nil {
		return nil, err
	}
	return t.addDerivedFile(parsed, base)
}

// Replace starts an empty file that becomes the next version of path. Bytes that the current version has, at any
// offset, are not uploaded. If path does not exist, Replace creates it. By default the commit fails with
// ErrConflict if another commit changes path first.
func (t *Transaction) Replace(ctx context.Context, path string, options ...OperationOption) (*File, error) {
	parsed, err := parseOperationOptions("Replace", path, fileKinds, options)
	if err != nil {
		return nil, err
	}
	base, err := t.pinCurrentVersion(ctx, &parsed)
	if errors.Is(err, errcode.NotFound) {
		err = checkPrecondition(parsed, nil)
	}
	if err != nil {
		return nil, err
	}
	if base == nil || base.File.Type == protocol.FileType_FILE_TYPE_SYMLINK {
		base.Release()
		return t.addNewFile(parsed)
	}
	file, err := t.addDerivedFile(parsed, base)
	if err != nil {
		return nil, err
	}
	if err := file.Truncate(0); err != nil {
		file.Discard()
		return nil, err
	}
	return file, nil
}

// Clone starts a file at path with the content of source, copying nothing. By default path must not exist, and gets the
// mode and extended attributes of source. The clone survives the deletion of its source, also before the commit.
func (t *Transaction) Clone(ctx context.Context, source, path string, options ...OperationOption) (*File, error) {
	parsed, err := parseOperationOptions("Clone", path, fileKinds|kindSourceVersion, options)
	if err != nil {
		return nil, err
	}
	base, err := t.client.pinVersion(t.joinOperation(ctx), source, parsed.sourceVersion)
	if err != nil {
		return nil, err
	}
	parsed.isClone = true
	return t.addDerivedFile(parsed, base)
}

// CloneReader is Clone for a version that the same Client has open, and needs no round trip unless that is from a
// View. source may be closed afterwards. With Merge or Rebase it is an Edit of path whose base is that version.
func (t *Transaction) CloneReader(source *Reader, path string, options ...OperationOption) (*File, error) {
	parsed, err := parseOperationOptions("CloneReader", path, editKinds, options)
	if err != nil {
		return nil, err
	}
	if source.client != t.client {
		return nil, errcode.InvalidArgument.Errorf("CloneReader %q: source belongs to another Client", path)
	}
	if source.isClosed.Load() {
		return nil, errReaderClosed
	}
	if version := Version(source.pin.File.Version); parsed.has(kindMerge | kindRebase) {
		if parsed.has(kindPrecondition) && parsed.expectedVersion != version {
			return nil, errcode.InvalidArgument.Errorf(
				"CloneReader %q: with Merge or Rebase, the precondition is the source's version %d", path, version)
		}
		parsed.expectedVersion = version
	}
	if source.isFromView {
		if err := t.client.session.SendPins(t.ctx); err != nil {
			return nil, err
		}
	}
	parsed.isClone = true
	return t.addDerivedFile(parsed, t.client.session.PinVersion(source.pin.File))
}

// Adopt starts a file with the path, options, base and writes of source, a File of the same Client whose transaction
// has lost its lease or, under WithResumableWrites, has failed to commit. It uploads the written blocks again. It fails
// with ErrLeaseExpired if garbage collection has freed any of them, which takes at least the grace_period setting. If
// the base was purged meanwhile, Commit is refused, unless the file was truncated to 0. After ErrOutcomeUnknown, call
// Client.Resolve before adopting a file that has Force or MergeAppends: source may have been committed.
func (t *Transaction) Adopt(ctx context.Context, source *File) (file *File, err error) {
	source.transaction.mutex.Lock()
	options := source.options
	writer := source.writer
	base, purgedBase := source.base, source.purgedBase
	removal := source.findRemoval()
	source.transaction.mutex.Unlock()
	switch {
	case source.transaction.client != t.client:
		err = errcode.InvalidArgument.Errorf("Adopt %q: source belongs to another Client", options.path)
	case base == nil:
		file, err = t.addNewFile(options)
	default:
		file, err = t.adoptBase(ctx, options, base.File, writer.IsIndependentOfBase(ctx))
	}
	if err != nil {
		return nil, err
	}
	err = file.useWriter(func(target *content.Writer) error {
		return source.transaction.lease.ExplainError(ctx, base, writer.CopyPatch(ctx, target))
	})
	if err == nil {
		err = t.modify(func() error {
			file.purgedBase = cmp.Or(file.purgedBase, purgedBase)
			if removal == nil {
				return nil
			}
			return t.appendOperation(operation{encoded: removal, removedFile: file})
		})
	}
	if err != nil {
		file.Discard()
		return nil, err
	}
	return file, nil
}

// adoptBase starts a file from base, or from nothing if base is purged and isOptional.
func (t *Transaction) adoptBase(
	ctx context.Context, options operationOptions, base *protocol.FileInfo, isOptional bool,
) (*File, error) {
	pin := t.client.session.PinVersion(base)
	if !isOptional || options.has(kindMerge|kindRebase) {
		return t.addDerivedFile(options, pin)
	}
	isPurged, err := pin.IsPurged(ctx)
	if err == nil && !isPurged {
		return t.addDerivedFile(options, pin)
	}
	if pin.Release(); err != nil {
		return nil, err
	}
	file, err := t.addNewFile(options)
	if err != nil {
		return nil, err
	}
	return file, file.modify(func() { file.purgedBase = base })
}

// pinCurrentVersion looks up the base of a change in place. That version becomes the precondition unless options has
// one, which is then checked before anything is uploaded.
func (t *Transaction) pinCurrentVersion(ctx context.Context, options *operationOptions) (*session.Pin, error) {
	current, err := t.client.pinVersion(t.joinOperation(ctx), options.path, 0)
	if err != nil {
		return nil, err
	}
	if !options.has(kindPrecondition) {
		options.expectedVersion = Version(current.File.Version)
	}
	if err := checkPrecondition(*options, current.File); err != nil {
		current.Release()
		return nil, err
	}
	return current, nil
}

// checkPrecondition anticipates the catalog's answer for the current entry, which is nil if the path does not exist.
func checkPrecondition(options operationOptions, current *protocol.FileInfo) error {
	if options.force || options.expectedVersion == Version(current.GetVersion()) {
		return nil
	}
	message := fmt.Sprintf("%q is %s, expected it to be %s",
		options.path, describeState(Version(current.GetVersion())), describeState(options.expectedVersion))
	err := newConflictError(options.path, current, message)
	if options.requiresAbsence() {
		return markAbsenceRequired(err)
	}
	return err
}

func describeState(version Version) string {
	if version == 0 {
		return "absent"
	}
	return fmt.Sprintf("at version %d", version)
}

func (t *Transaction) addNewFile(options operationOptions) (*File, error) {
	var family block.FamilyID
	err := t.modify(func() (err error) {
		family, err = t.lease.AllocateFamily()
		return err
	})
	if err != nil {
		return nil, err
	}
	return t.addFile(options, nil, tree.NewRoot(family, t.lease.BlockSize).Encode())
}

// addDerivedFile takes ownership of base.
func (t *Transaction) addDerivedFile(options operationOptions, base *session.Pin) (file *File, err error) {
	if err = checkRegularFile(base.File); err == nil {
		file, err = t.addFile(options, base, base.File.Root)
	}
	if err != nil {
		base.Release()
	}
	return file, err
}

func (t *Transaction) addFile(options operationOptions, base *session.Pin, root *protocol.Root) (*File, error) {
	writer, err := t.client.content.NewWriter(t.upload, root)
	if err != nil {
		return nil, err
	}
	writer.LimitGarbage(transactionPool{t})
	// The first patch of a clone or a copy uses the headroom: the bytes that it hides belong to the source too.
	if base != nil && base.File.Path == options.path {
		writer.KeepHeadroom(int(base.File.EditCount))
	}
	file := &File{transaction: t, options: options, base: base, writer: writer}
	if err := t.addOperation(operation{file: file}); err != nil {
		writer.Close()
		return nil, err
	}
	return file, nil
}
