package mount

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/timbrel-animation/cowstore/internal/mount/save"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/mount/spool"
)

// minConcurrentSpoolSize is the length of a write whose copy takes longer than waking another thread.
const minConcurrentSpoolSize = 512 << 10

// draft is the uncommitted content of an inode, whose mutex guards it.
//
// A file can reuse only the blocks of a base that is chosen before its first upload (R2). The draft of an empty file is
// therefore staged: it stays in memory until there is enough of it to find a similar file.
type draft struct {
	volume *volume
	inode  *kernelInode
	size   int64
	spool  spool.Spool

	// file and transaction are nil while the draft is staged.
	staged      stagingBuffer
	transaction *cowstore.Transaction
	file        *cowstore.File
	// clonedVersion is nonzero while file is an unmodified clone of that version, of which size bytes have been copied.
	clonedVersion cowstore.Version
	// hasLostTransaction means that a commit has ended transaction, and file still has the content.
	hasLostTransaction bool
	replacement        replacement

	// isUnresolved means that the outcome of transaction's commit is unknown. The draft does not change meanwhile.
	isUnresolved bool

	baseVersion cowstore.Version
	// baseModifiedTime includes a touch that followed the open of the inode's reader.
	baseModifiedTime time.Time
	changes          changeSet
	// flushedAppendSize is the size of the appends at the last wait of limitAppendBacklog.
	flushedAppendSize int64
	// requiredLocks fence the next commit.
	requiredLocks []*cowstore.Lock
	// attributeChanges are committed together with the content.
	attributeChanges []cowstore.OperationOption
	// attributeEdits have their effect on an entry.
	attributeEdits []attributeEdit
	// writeLog is the value of writeLogAttribute in the next commit, or nil.
	writeLog []byte
}

// newDraft returns a draft with the content of n.
func (p *publisher) newDraft(n *kernelInode) (*draft, error) {
	if n.reader == nil && n.info.Size > 0 {
		// The last handle is released, so the draft would have zeros instead.
		return nil, save.ErrAbandoned
	}
	blockSize, err := p.client.GetBlockSize(p.fileCtx)
	d := &draft{volume: p.volume, inode: n, size: n.info.Size, baseVersion: n.info.Version}
	d.staged = stagingBuffer{budget: p.stagingBudget, blockSize: blockSize}
	d.changes.baseSize, d.baseModifiedTime = d.size, n.info.ModifiedTime
	base := n.info
	base.Path = p.inodes.getPath(n)
	if d.spool = p.spools.NewSpool(base); n.save.IsUnlinked() {
		d.spool.Unlink()
	}
	if err == nil && d.size > 0 {
		err = d.beginFile(n.reader)
	}
	if err != nil {
		return nil, err
	}
	return d, nil
}

// beginFile replaces the draft's file with a clone of base, or with an empty file if base is nil.
func (d *draft) beginFile(base *cowstore.Reader) error {
	path := d.volume.inodes.getCatalogPath(d.inode)
	return d.replaceFile(func(transaction *cowstore.Transaction) (*cowstore.File, error) {
		if base == nil {
			return transaction.Create(d.volume.fileCtx, path, cowstore.KeepOpen())
		}
		return transaction.CloneReader(base, path, cowstore.KeepOpen())
	})
}

// replaceFile replaces the draft's file with the one that addFile adds to a new transaction. A failure changes nothing.
func (d *draft) replaceFile(addFile func(*cowstore.Transaction) (*cowstore.File, error)) error {
	transaction, err := d.volume.beginTransaction(d.inode)
	if err != nil {
		return err
	}
	file, err := addFile(transaction)
	if err != nil {
		transaction.Abort()
		return err
	}
	if d.transaction != nil {
		d.transaction.Abort()
	}
	d.transaction = transaction
	d.file = file
	d.hasLostTransaction, d.replacement = false, replacement{}
	return nil
}

// prepareFile makes file hold exactly the draft's content, in a transaction that can commit.
func (d *draft) prepareFile() error {
	if d.file == nil {
		return d.endStaging(contentSample{})
	}
	if err := d.renewTransaction(); err != nil || d.clonedVersion == 0 {
		return err
	}
	if err := d.file.Truncate(d.size); err != nil {
		return err
	}
	d.clonedVersion = 0
	return nil
}

// renewTransaction moves file to a new transaction if its own has ended, as it does while a workstation is suspended.
func (d *draft) renewTransaction() error {
	if !d.hasLostTransaction {
		if err := d.transaction.CheckLease(d.volume.fileCtx); !errors.Is(err, cowstore.ErrLeaseExpired) {
			return err
		}
	}
	if err := d.resolveCommit(); err != nil {
		return err
	}
	return d.replaceFile(func(transaction *cowstore.Transaction) (*cowstore.File, error) {
		return transaction.Adopt(d.volume.fileCtx, d.file)
	})
}

// endStaging chooses the base by the staged bytes or, if those are fewer, by the write that could not be staged.
func (d *draft) endStaging(sample contentSample) error {
	if len(d.staged.content) >= len(sample.content) {
		sample = contentSample{content: d.staged.content}
	}
	var base *cowstore.Reader
	if d.size >= minSharedSize && !d.inode.save.IsUnlinked() {
		if base = (&baseFinder{d.volume, d, sample}).findBase(); base != nil {
			defer base.Close()
		}
	}
	if base == nil && d.changes.baseSize > 0 {
		base = d.inode.reader
	}
	if err := d.beginFile(base); err != nil {
		return err
	}
	err := d.file.Truncate(0)
	if err == nil {
		_, err = d.file.WriteAt(d.staged.content, 0)
	}
	if err != nil {
		d.transaction.Abort()
		d.transaction, d.file = nil, nil
		return err
	}
	d.staged.release()
	return d.file.Truncate(d.size)
}

// ReadAt implements io.ReaderAt. It changes nothing, so a read lock suffices.
func (d *draft) ReadAt(p []byte, offset int64) (int, error) {
	var content io.ReaderAt = &d.staged
	if d.file != nil {
		content = d.file
	}
	return io.NewSectionReader(content, 0, d.size).ReadAt(p, offset)
}

func (d *draft) writeAt(p []byte, offset int64) error {
	if offset+int64(len(p)) > limits.MaxFileSize {
		return syscall.EFBIG
	}
	d.restageReplacement()
	d.recordWrite(offset, int64(len(p)))
	return d.storeBytes(p, offset)
}

// copyRange writes the range bytes of source at offset.
func (d *draft) copyRange(source io.ReaderAt, bytes cowstore.Range, offset int64) error {
	for copied := int64(0); copied < bytes.Length; copied += maxRequestSize {
		buffer := make([]byte, min(bytes.Length-copied, maxRequestSize))
		if _, err := io.ReadFull(io.NewSectionReader(source, bytes.Offset+copied, bytes.Length), buffer); err != nil {
			return err
		}
		if err := d.writeAt(buffer, offset+copied); err != nil {
			return err
		}
	}
	return nil
}

// appendRanges appends the ranges of source.
func (d *draft) appendRanges(source io.ReaderAt, ranges []cowstore.Range) error {
	for _, appended := range ranges {
		if err := d.copyRange(source, appended, d.size); err != nil {
			return err
		}
		d.changes.addAppend(d.size-appended.Length, appended.Length)
	}
	return nil
}

// storeBytes is writeAt for a caller that has recorded the change.
func (d *draft) storeBytes(p []byte, offset int64) error {
	end := offset + int64(len(p))
	if len(p) < minConcurrentSpoolSize {
		d.spool.WriteAt(p, offset)
	} else {
		// Nothing below uses the spool.
		var spooling sync.WaitGroup
		spooling.Go(func() { d.spool.WriteAt(p, offset) })
		defer spooling.Wait()
	}
	if d.file == nil {
		d.size = max(d.size, end)
		if d.staged.tryWrite(p, offset) {
			return nil
		}
		if err := d.endStaging(contentSample{offset, p}); err != nil {
			return err
		}
	}
	if err := d.prepareFile(); err != nil {
		return err
	}
	d.size = max(d.size, end)
	_, err := d.file.WriteAt(p, offset)
	return err
}

// restageReplacement stages a file that has only been emptied, if it may be about to receive a copy of another.
func (d *draft) restageReplacement() {
	if d.file != nil && d.size == 0 && len(d.changes.ranges) == 0 && d.changes.baseSize > 0 && !d.hasLostTransaction &&
		d.inode.reader != nil && len(d.volume.listLaterReads(d.inode)) > 0 {
		d.transaction.Abort()
		d.transaction, d.file = nil, nil
	}
}

// zeroRange requires that end is within the file.
func (d *draft) zeroRange(start, end int64) error {
	if start >= end {
		return nil
	}
	d.recordWrite(start, end-start)
	d.spool.WriteZeros(start, end-start)
	if d.file == nil {
		d.staged.zeroRange(start, end)
		return nil
	}
	if err := d.prepareFile(); err != nil {
		return err
	}
	return d.file.WriteZeros(start, end-start)
}

func (d *draft) recordWrite(offset, length int64) {
	if d.spool.IsUnused() {
		// A new file has no path yet when its draft is created.
		d.spool.SetPath(d.volume.inodes.getPath(d.inode))
	}
	d.changes.addWrite(offset, length)
}

func (d *draft) truncate(size int64) error {
	if size > limits.MaxFileSize {
		return syscall.EFBIG
	}
	d.spool.Truncate(size)
	d.changes.addTruncation(d.baseVersion, d.size, size)
	if d.file == nil {
		d.staged.truncate(size)
		d.size = size
		return nil
	}
	if err := d.prepareFile(); err != nil {
		return err
	}
	d.size = size
	return d.file.Truncate(size)
}

// clonePrefix makes the first size bytes of source the draft's content. The rest of source stays in file, hidden,
// because a large copy arrives as a series of growing prefixes.
func (d *draft) clonePrefix(source *cowstore.Reader, size int64) error {
	if version := source.Info().Version; d.clonedVersion != version {
		if err := d.beginFile(source); err != nil {
			return err
		}
		d.clonedVersion = version
		d.staged.release()
	}
	d.size = size
	d.changes.addWrite(0, size)
	d.spool.ReplaceBase(source.Info(), size)
	return nil
}

// commit publishes the draft at path, which must be at the inode's version, and opens the new version.
func (d *draft) commit(path string) (*cowstore.Reader, error) {
	reader, err := d.tryCommit(path)
	if d.hasLostTransaction && isTransactionClosed(err) {
		return d.tryCommit(path)
	}
	return reader, err
}

func (d *draft) tryCommit(path string) (*cowstore.Reader, error) {
	destination, err := d.prepareDestination(path)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(d.volume.fileCtx)
	defer cancel()
	if d.inode.save.IsCancelable() {
		if d.inode.requests.cancelCommit.Store(&cancel); d.inode.save.IsAbandoned() {
			return nil, save.ErrAbandoned
		}
	}
	if d.writeLog, err = d.encodeWriteLog(); isTransient(err) {
		return nil, err
	}
	err = cmp.Or(d.file.SaveAs(destination, d.listOptions()...), d.transaction.RequireLocks(d.requiredLocks...))
	if err != nil {
		return nil, err
	}
	_, err = d.transaction.Commit(ctx)
	isUnknown := errors.Is(err, cowstore.ErrOutcomeUnknown)
	d.hasLostTransaction = isUnknown || isTransactionClosed(err)
	if errors.Is(err, context.Canceled) && !isTransient(err) && d.volume.fileCtx.Err() == nil {
		d.hasLostTransaction = true
		return nil, save.ErrAbandoned
	}
	if !isUnknown {
		return d.file.Committed(), err
	}
	result, err := d.volume.client.Resolve(d.volume.fileCtx, d.transaction.ID())
	if d.isUnresolved = errors.Is(err, cowstore.ErrOutcomeUnknown); err != nil {
		return nil, err
	}
	d.recordResolvedCommit(result)
	reader, err := d.volume.client.OpenVersion(d.volume.fileCtx, path, d.baseVersion)
	if err != nil && !isTransient(err) && d.inode.save.HasOnlyAppends() {
		// Other appends have superseded the version, so the draft's empty remainder moves to the newest one.
		return nil, cowstore.ErrConflict
	}
	return reader, err
}

// resolveCommit learns the outcome of the last commit, if that is unknown, so that none of its changes is repeated. It
// precedes every change, commit and rebase. It accepts a nil draft.
func (d *draft) resolveCommit() error {
	if d == nil || !d.isUnresolved {
		return nil
	}
	switch result, err := d.volume.client.Resolve(d.volume.fileCtx, d.transaction.ID()); {
	case errors.Is(err, cowstore.ErrOutcomeUnknown):
		return err
	case err == nil:
		d.recordResolvedCommit(result)
	}
	d.isUnresolved = false
	return nil
}

// recordResolvedCommit makes the version in result, which has the draft's content, its base.
func (d *draft) recordResolvedCommit(result cowstore.CommitResult) {
	committed := result.Files[len(result.Files)-1]
	d.volume.recordDraftCommit(d.inode, committed)
	d.baseVersion, d.changes = committed.Version, changeSet{baseSize: d.size, followsResolvedCommit: true}
	d.inode.save.RecordResolvedCommit()
}

// listOptions returns the precondition and the attributes of the commit.
func (d *draft) listOptions() []cowstore.OperationOption {
	info := d.inode.info
	if d.inode.isReplacement() {
		info.Version = 0
	}
	options := []cowstore.OperationOption{cowstore.IfVersion(info.Version), cowstore.WithModifiedTime(info.ModifiedTime)}
	if d.writeLog != nil {
		options = append(options, cowstore.WithExtendedAttribute(writeLogAttribute, d.writeLog))
	} else if info.ExtendedAttributes[writeLogAttribute] != nil {
		options = append(options, cowstore.WithoutExtendedAttribute(writeLogAttribute))
	}
	if info.Version != 0 {
		return slices.Concat(d.attributeChanges, options)
	}
	// A new entry would otherwise inherit the attributes of its base.
	base, _ := d.file.Base()
	return append(options, listAttributeChanges(base, info)...)
}

func (d *draft) close() {
	d.spool.Close()
	d.staged.release()
	if d.transaction != nil {
		d.transaction.Abort()
	}
}
