package transfer

import (
	"context"
	"os"
	"slices"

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

// PutTree copies the tree at localRoot to root, skipping identical files. A file that exists with other content is
// replaced if force is set; otherwise PutTree fails with a conflict before it commits anything.
func (c *Copier) PutTree(ctx context.Context, localRoot, root string, force bool) (Summary, error) {
	plan, err := c.planUpload(ctx, localRoot, root, force)
	if err != nil {
		return Summary{}, err
	}
	summary := plan.buildSummary()
	c.progress.AddTotal(summary.CopiedBytes)

	if err := c.commitDirectories(ctx, slices.DeleteFunc(plan.directories, isUpToDate)); err != nil {
		return Summary{}, err
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentBatches)
	for _, batch := range splitBatches(slices.DeleteFunc(plan.files, isUpToDate)) {
		group.Go(func() error { return c.commitFiles(groupContext, batch) })
	}
	return summary, group.Wait()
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

func (c *Copier) commitDirectories(ctx context.Context, directories []*entry) error {
	for batch := range slices.Chunk(directories, maxBatchEntries) {
		_, err := c.client.Update(ctx, func(transaction *cowstore.Transaction) error {
			for _, directory := range batch {
				if err := stageDirectory(transaction, directory); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Copier) commitFiles(ctx context.Context, batch []*entry) error {
	_, err := c.client.Update(ctx, func(transaction *cowstore.Transaction) error {
		return c.forEachFile(ctx, batch, func(file *entry) error { return c.stageFile(ctx, transaction, file) })
	})
	return err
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
