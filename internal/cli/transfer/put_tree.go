package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/timbrel-animation/cowstore"
)

// ErrPartialUpload accompanies the error of a PutTree that may have committed some of its batches.
var ErrPartialUpload = errors.New("part of the tree may be committed")

// PutTree copies the tree at localRoot to root, skipping identical files. A file that exists with other content is
// replaced if force is set; otherwise PutTree fails with a conflict before it commits anything.
func (c *Copier) PutTree(ctx context.Context, localRoot, root string, force bool) (Summary, error) {
	ctx, err := c.beginTreeTransfer(ctx)
	if err != nil {
		return Summary{}, err
	}
	var plan listing
	defer plan.closeSpools()
	if err := cmp.Or(c.planUpload(ctx, &plan, localRoot, root, force), plan.leaveDirectories("")); err != nil {
		return Summary{}, err
	}
	// Grants may allow writes in a part of the tree, so only a quota refuses the whole of it.
	if err := c.client.CheckWriteAccess(ctx, root, plan.addedBytes); errors.Is(err, cowstore.ErrQuotaExceeded) {
		return Summary{}, err
	}
	if !c.IsDryRun {
		c.progress.AddTotal(plan.summary.CopiedBytes)
		err = c.commitBatches(ctx, &plan)
	}
	return plan.summary, err
}

// commitBatches commits the batches that create directories in order, then those with files concurrently, and last
// those that set the modification times of directories.
func (c *Copier) commitBatches(ctx context.Context, plan *listing) error {
	var mayHaveCommitted atomic.Bool
	var lastDirectoryBatch chan struct{}
	var runningBatches []chan struct{}
	entries := readEntries(&plan.preorder, &plan.files, &plan.postorder)
	err := forEachBatch(ctx, entries, maxBatchEntries, func(batch []*entry) batchTask {
		previous, succeeded := lastDirectoryBatch, make(chan struct{})
		if batch[0].Info.Type == cowstore.TypeDirectory {
			lastDirectoryBatch = succeeded
		}
		earlierBatches := slices.DeleteFunc(slices.Clone(runningBatches), hasSucceeded)
		runningBatches = append(slices.Clone(earlierBatches), succeeded)
		return func(ctx context.Context) error {
			if err := waitForBatch(ctx, previous); err != nil {
				return err
			}
			_, err := c.client.Update(ctx, func(transaction *cowstore.Transaction) error {
				return c.stageBatch(ctx, plan, transaction, batch, earlierBatches)
			})
			if err == nil || errors.Is(err, cowstore.ErrOutcomeUnknown) {
				mayHaveCommitted.Store(true)
			}
			if err == nil {
				close(succeeded)
			}
			return err
		}
	})
	if err != nil && mayHaveCommitted.Load() {
		return fmt.Errorf("%w: %w", ErrPartialUpload, err)
	}
	return err
}

// stageBatch adds the directories at the start of batch in order, and then uploads its files concurrently. The
// directories at its end wait for earlierBatches, which may change their entries.
func (c *Copier) stageBatch(
	ctx context.Context, plan *listing, transaction *cowstore.Transaction, batch []*entry, earlierBatches []chan struct{},
) error {
	index := slices.IndexFunc(batch, func(staged *entry) bool { return staged.HasChangedEntries })
	if index < 0 {
		return c.stageEntries(ctx, plan, transaction, batch)
	}
	if err := c.stageEntries(ctx, plan, transaction, batch[:index]); err != nil {
		return err
	}
	for _, earlier := range earlierBatches {
		if err := waitForBatch(ctx, earlier); err != nil {
			return err
		}
	}
	return c.stageEntries(ctx, plan, transaction, batch[index:])
}

func (c *Copier) stageEntries(
	ctx context.Context, plan *listing, transaction *cowstore.Transaction, batch []*entry,
) error {
	for ; len(batch) > 0 && batch[0].Info.Type == cowstore.TypeDirectory; batch = batch[1:] {
		if err := stageDirectory(transaction, batch[0]); err != nil {
			return err
		}
	}
	_, err := c.tryEachFile(ctx, plan, batch, func(file *entry) error { return c.stageFile(ctx, transaction, file) })
	plan.summaryMutex.Lock()
	defer plan.summaryMutex.Unlock()
	for _, file := range batch {
		if file.hasFailed {
			plan.summary.CopiedFiles--
			plan.summary.CopiedBytes -= file.Info.Size
		}
	}
	return err
}

// listOptions returns the options of an operation that gives the destination the source's attributes.
func (e *entry) listOptions(preconditions ...cowstore.OperationOption) []cowstore.OperationOption {
	return append(preconditions, cowstore.WithMode(e.Info.Mode), cowstore.WithModifiedTime(e.Info.ModifiedTime))
}

func stageDirectory(transaction *cowstore.Transaction, directory *entry) error {
	if directory.IsIdentical {
		return stageAttributes(transaction, directory)
	}
	return transaction.Mkdir(directory.Info.Path, directory.listOptions(cowstore.Force())...)
}

func stageAttributes(transaction *cowstore.Transaction, staged *entry) error {
	return transaction.SetAttributes(staged.Info.Path, staged.listOptions()...)
}

func (c *Copier) stageFile(ctx context.Context, transaction *cowstore.Transaction, staged *entry) error {
	if staged.IsIdentical {
		return stageAttributes(transaction, staged)
	}
	openFile, precondition := transaction.Create, cowstore.IfAbsent()
	if staged.Exists {
		openFile, precondition = transaction.Replace, cowstore.Force()
	}
	if staged.Info.Type == cowstore.TypeSymlink {
		return transaction.Symlink(staged.Info.SymlinkTarget, staged.Info.Path, staged.listOptions(precondition)...)
	}
	// Since the listing, the file may have been changed, or replaced by a symlink or a FIFO.
	source, err := os.OpenFile(staged.LocalPath, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		// A file server has a lease on the file, which a blocking open recalls.
		source, err = os.OpenFile(staged.LocalPath, os.O_RDONLY|syscall.O_NOFOLLOW, 0)
	}
	if err != nil {
		return err
	}
	defer source.Close()
	snapshot, err := takeSnapshot(source)
	if err != nil {
		return err
	}
	file, err := openFile(ctx, staged.Info.Path, snapshot.listOptions(precondition)...)
	if err != nil {
		return err
	}
	if err := c.uploadContent(file, snapshot); err != nil {
		file.Discard()
		return err
	}
	return file.Flush()
}
