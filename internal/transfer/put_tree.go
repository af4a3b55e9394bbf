package transfer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore"
)

// A batch is one commit. Its limits bound the work that an interruption loses, and keep the request below
// limits.MaxCommitSize with the longest paths and symlink targets.
const (
	maxBatchEntries      = 256
	maxBatchBytes        = 64 << 20
	maxConcurrentBatches = 4
)

// ErrPartialUpload accompanies the error of a PutTree that may have committed some of its batches.
var ErrPartialUpload = errors.New("part of the tree may be committed")

// PutTree copies the tree at localRoot to root, skipping identical files. A file that exists with other content is
// replaced if force is set; otherwise PutTree fails with a conflict before it commits anything.
func (c *Copier) PutTree(ctx context.Context, localRoot, root string, force bool) (Summary, error) {
	plan, err := c.planUpload(ctx, localRoot, root, force)
	if err != nil {
		return Summary{}, err
	}
	summary := plan.buildSummary()
	c.progress.AddTotal(summary.CopiedBytes)

	return summary, c.commitBatches(ctx, splitBatches(slices.DeleteFunc(slices.Concat(plan.directories, plan.files), isUpToDate)))
}

// commitBatches commits the batches with directories in order, and then the others concurrently.
func (c *Copier) commitBatches(ctx context.Context, batches [][]*entry) error {
	var mayHaveCommitted atomic.Bool
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentBatches)
	for _, batch := range batches {
		result := make(chan error, 1)
		group.Go(func() error {
			_, err := c.client.Update(ctx, func(transaction *cowstore.Transaction) error { return c.stageBatch(ctx, transaction, batch) })
			if err == nil || errors.Is(err, cowstore.ErrOutcomeUnknown) {
				mayHaveCommitted.Store(true)
			}
			result <- err
			return err
		})
		if batch[0].info.Type == cowstore.TypeDirectory && <-result != nil {
			break
		}
	}
	err := group.Wait()
	if err != nil && mayHaveCommitted.Load() {
		return fmt.Errorf("%w: %w", ErrPartialUpload, err)
	}
	return err
}

func isUpToDate(file *entry) bool {
	return file.isIdentical && file.existing.Mode == file.info.Mode && file.existing.ModifiedTime.Equal(file.info.ModifiedTime)
}

func splitBatches(files []*entry) [][]*entry {
	var batches [][]*entry
	start, byteCount := 0, int64(0)
	for index, file := range files {
		byteCount += file.info.Size
		if end := index + 1; end == len(files) || end-start == maxBatchEntries || byteCount >= maxBatchBytes {
			batches = append(batches, files[start:end])
			start, byteCount = end, 0
		}
	}
	return batches
}

// stageBatch adds the directories at the start of batch in order, and then uploads its files concurrently.
func (c *Copier) stageBatch(ctx context.Context, transaction *cowstore.Transaction, batch []*entry) error {
	for ; len(batch) > 0 && batch[0].info.Type == cowstore.TypeDirectory; batch = batch[1:] {
		if err := stageDirectory(transaction, batch[0]); err != nil {
			return err
		}
	}
	return c.forEachFile(ctx, batch, func(file *entry) error { return c.stageFile(ctx, transaction, file) })
}

// listOptions returns the options of an operation that gives the destination the source's attributes.
func (e *entry) listOptions(preconditions ...cowstore.OperationOption) []cowstore.OperationOption {
	return append(preconditions, cowstore.WithMode(e.info.Mode), cowstore.WithModifiedTime(e.info.ModifiedTime))
}

func stageDirectory(transaction *cowstore.Transaction, directory *entry) error {
	if directory.isIdentical {
		return stageAttributes(transaction, directory)
	}
	return transaction.Mkdir(directory.info.Path, directory.listOptions(cowstore.Force())...)
}

func stageAttributes(transaction *cowstore.Transaction, staged *entry) error {
	return transaction.SetAttributes(staged.info.Path, staged.listOptions()...)
}

func (c *Copier) stageFile(ctx context.Context, transaction *cowstore.Transaction, staged *entry) error {
	if staged.isIdentical {
		return stageAttributes(transaction, staged)
	}
	openFile, options := transaction.Create, staged.listOptions()
	if staged.existing != nil {
		openFile, options = transaction.Replace, staged.listOptions(cowstore.Force())
	}
	if staged.info.Type == cowstore.TypeSymlink {
		return transaction.Symlink(staged.info.SymlinkTarget, staged.info.Path, options...)
	}
	source, err := os.Open(staged.localPath)
	if err != nil {
		return err
	}
	defer source.Close()
	file, err := openFile(ctx, staged.info.Path, options...)
	if err != nil {
		return err
	}
	if err := c.uploadContent(file, source); err != nil {
		return err
	}
	return file.Flush()
}
