package cowstore

import (
	"io"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/client/content"
	"github.com/timbrel-animation/cowstore/internal/client/session"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// File is the next version of a file, under construction in a Transaction. Writes are buffered and uploaded in the
// background, in bounded memory at any file size. A File needs no Close: it ends with its transaction.
//
// Write, ReadFrom and Seek share an offset, initially 0, and must not run concurrently. The other methods are safe for
// concurrent use.
type File struct {
	transaction *Transaction
	offset      int64

	// Transaction.mutex guards the remaining fields. Commit reads them without it, because only Commit changes them
	// outside stateOpen.
	options operationOptions
	// base is nil for a file that starts a new family.
	base        *session.Pin
	writer      *content.Writer
	committed   *Reader
	isDiscarded bool
	// purgedBase supplies the attributes of a file that Adopt has started without its base.
	purgedBase *protocol.FileInfo
	// destination is what the current Commit knows about the path of a clone with Force.
	destination destinationState
	// guardedRename is the operation whose SourceVersion RequireRenamedVersion has set.
	guardedRename *protocol.Rename
}

// WriteAt implements io.WriterAt, at any offset. A gap past the end of the file reads as zeros and occupies no space.
func (f *File) WriteAt(p []byte, offset int64) (count int, err error) {
	// A write that waits for earlier uploads is work in progress, also after the transaction's reservation has expired.
	permit := f.transaction.client.limiter.ForceAcquire()
	defer permit.Release()
	err = f.useWriter(func(writer *content.Writer) (err error) {
		count, err = writer.WriteAt(f.transaction.ctx, p, offset)
		return err
	})
	return count, err
}

// Write implements io.Writer.
func (f *File) Write(p []byte) (int, error) {
	count, err := f.WriteAt(p, f.offset)
	f.offset += int64(count)
	return count, err
}

// ReadFrom implements io.ReaderFrom. It uploads blocks in parallel.
func (f *File) ReadFrom(r io.Reader) (count int64, err error) {
	err = f.useWriter(func(writer *content.Writer) (err error) {
		count, err = writer.WriteFrom(f.transaction.ctx, r, f.offset)
		return err
	})
	f.offset += count
	return count, err
}

// Seek implements io.Seeker.
func (f *File) Seek(offset int64, whence int) (int64, error) {
	return moveOffset(&f.offset, offset, whence, f.Size())
}

// Truncate changes the size of the file. An extension reads as zeros and occupies no space.
func (f *File) Truncate(size int64) error {
	return f.useWriter(func(writer *content.Writer) error { return writer.Truncate(f.transaction.ctx, size) })
}

// WriteZeros is WriteAt for length zeros. It turns whole blocks into holes, without reading or uploading them.
func (f *File) WriteZeros(offset, length int64) error {
	return f.useWriter(func(writer *content.Writer) error { return writer.WriteZeros(f.transaction.ctx, offset, length) })
}

// Flush uploads the buffered writes, which frees their memory. It publishes nothing, and Commit does not require it.
func (f *File) Flush() error {
	_, err := f.flushRoot()
	return err
}

// ReadAt implements io.ReaderAt. It sees the file's uncommitted writes, and works until the transaction has finished.
func (f *File) ReadAt(p []byte, offset int64) (int, error) {
	writer, base := f.getContent()
	count, err := writer.ReadAt(f.transaction.ctx, p, offset)
	return count, f.transaction.lease.ExplainError(f.transaction.ctx, base, err)
}

// Size returns the length of the file in bytes, including its uncommitted writes.
func (f *File) Size() int64 {
	writer, _ := f.getContent()
	return writer.Size()
}

// BlockSize returns the unit in which merges detect conflicts, and the most efficient length of a write.
func (f *File) BlockSize() int {
	if _, base := f.getContent(); base != nil {
		return int(base.File.Root.BlockSize)
	}
	return f.transaction.lease.BlockSize
}

// Base describes the version that the file derives from. It returns false for a file created from nothing.
func (f *File) Base() (FileInfo, bool) {
	if _, base := f.getContent(); base != nil {
		return decodeFileInfo(base.File), true
	}
	return FileInfo{}, false
}

// IsModified flushes the file and reports whether its content differs from that of its base. A file without a base
// counts as modified.
func (f *File) IsModified() (bool, error) {
	root, err := f.flushRoot()
	writer, base := f.getContent()
	if err != nil || base == nil {
		return true, err
	}
	return writer.DiffersFromBase(f.transaction.ctx, root)
}

// SaveAs changes the path and the precondition under which the file is committed, for example to keep the work after a
// conflict. By default path must not exist. It cancels Merge, Rebase and SaveAsDeleted; the other earlier options still
// apply.
func (f *File) SaveAs(path string, options ...OperationOption) error {
	parsed, err := parseOperationOptions("SaveAs", path, fileKinds, options)
	if err != nil {
		return err
	}
	return f.modify(func() { f.changeDestination(parsed) })
}

// changeDestination requires the transaction's mutex.
func (f *File) changeDestination(options operationOptions) {
	options.kinds |= f.options.kinds & kindKeepOpen
	options.isClone = f.options.isClone
	options.attributeEdits = slices.Concat(f.options.attributeEdits, options.attributeEdits)
	f.options = options
	f.cancelRemoval()
	f.cancelRenameGuard()
}

// findRemoval returns the operation that SaveAsDeleted has added, if any. It requires the transaction's mutex.
func (f *File) findRemoval() *protocol.Operation {
	for _, operation := range f.transaction.operations {
		if operation.removedFile == f {
			return operation.encoded
		}
	}
	return nil
}

// cancelRemoval deletes the operation that SaveAsDeleted has added. It requires the transaction's mutex.
func (f *File) cancelRemoval() {
	t := f.transaction
	t.operations = slices.DeleteFunc(t.operations, func(o operation) bool { return o.removedFile == f })
}

// Discard removes the file from its transaction, if that is open. CommitResult.Files then has no entry for it.
func (f *File) Discard() {
	_ = f.modify(func() {
		f.isDiscarded = true
		f.releaseResources()
		f.cancelRemoval()
		f.cancelRenameGuard()
		f.transaction.operations = slices.DeleteFunc(f.transaction.operations, func(o operation) bool { return o.file == f })
	})
}

// Committed returns the Reader that Commit opened for a file with the KeepOpen option, and otherwise nil. The caller
// closes it. The context given to Begin governs its reads.
func (f *File) Committed() *Reader {
	f.transaction.mutex.Lock()
	defer f.transaction.mutex.Unlock()
	return f.committed
}

func (f *File) flushRoot() (root *protocol.Root, err error) {
	err = f.useWriter(func(writer *content.Writer) (err error) {
		root, err = writer.Flush(f.transaction.ctx)
		return err
	})
	return root, err
}

func (f *File) hasBase() bool { return f.base != nil }

func (f *File) getContent() (*content.Writer, *session.Pin) {
	f.transaction.mutex.Lock()
	defer f.transaction.mutex.Unlock()
	return f.writer, f.base
}

// modify runs change with the transaction's mutex held, provided that the file accepts changes.
func (f *File) modify(change func()) error {
	return f.transaction.modify(func() error {
		if f.isDiscarded {
			return errFileDiscarded
		}
		change()
		return nil
	})
}

// useWriter runs write, provided that the file accepts changes. It checks that again afterwards, so that a write which
// a concurrent Commit may have missed is never acknowledged.
func (f *File) useWriter(write func(*content.Writer) error) error {
	var writer *content.Writer
	var base *session.Pin
	if err := f.modify(func() { writer, base = f.writer, f.base }); err != nil {
		return err
	}
	if err := write(writer); err != nil {
		return f.transaction.lease.ExplainError(f.transaction.ctx, base, err)
	}
	var wasRebased bool
	if err := f.modify(func() { wasRebased = f.writer != writer }); err != nil || !wasRebased {
		return err
	}
	return errTransactionClosed
}

func (f *File) releaseResources() {
	f.writer.Close()
	f.base.Release()
}
