package transfer

import (
	"context"
	"io/fs"
	"os"
	"syscall"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/rlimit"
)

// downloadFiles writes the files and symlinks of plan, whose directories exist, and counts them in its summary.
func (c *Copier) downloadFiles(ctx context.Context, plan *listing) error {
	// A batch keeps its files open. Three quarters of the descriptors remain for comparisons and connections.
	maxEntries := min(maxBatchEntries, rlimit.GetDescriptorLimit()/4/maxConcurrentBatches)
	return forEachBatch(ctx, readEntries(&plan.files), maxEntries, func(batch []*entry) batchTask {
		return func(ctx context.Context) error {
			downloaded, err := c.downloadBatch(ctx, plan, batch)
			if err != nil {
				return err
			}
			plan.summaryMutex.Lock()
			defer plan.summaryMutex.Unlock()
			for _, file := range downloaded {
				plan.summary.countFile(file, c.TreeOptions)
			}
			return nil
		}
	})
}

func (c *Copier) downloadBatch(ctx context.Context, plan *listing, batch []*entry) ([]*entry, error) {
	var partials partialSet
	defer partials.discardFiles()
	downloaded, err := c.tryEachFile(ctx, plan, batch, func(file *entry) error {
		if file.Info.Type == cowstore.TypeSymlink {
			return c.writeSymlink(file)
		}
		return markUnreadable(c.downloadFile(ctx, file, &partials))
	})
	if err != nil {
		return nil, err
	}
	return downloaded, partials.publishFiles()
}

// downloadFile adds the current version of file to partials, unless the local file has its content.
func (c *Copier) downloadFile(ctx context.Context, file *entry, partials *partialSet) error {
	reader, err := c.Source.Open(ctx, file.Info.Path)
	if err != nil {
		return err
	}
	defer reader.Close()
	file.Info = reader.Info()
	if file.IsIdentical, err = c.isContentEqual(file.LocalPath, reader); err != nil {
		return err
	}
	switch local, err := os.Lstat(file.LocalPath); {
	case err == nil && local.IsDir():
		return &fs.PathError{Op: "replace", Path: file.LocalPath, Err: syscall.EISDIR}
	case c.IsDryRun:
		return nil
	case file.IsIdentical:
		c.progress.Advance(file.Info.Size)
		return setAttributes(file.LocalPath, file.Info)
	}
	return partials.addFile(file.LocalPath, ownerReadWrite, func(partial partialFile) error {
		if err := c.downloadContent(reader, cowstore.Range{Length: file.Info.Size}, partial); err != nil {
			return err
		}
		return setAttributes(partial.Name(), file.Info)
	})
}

func (c *Copier) writeSymlink(link *entry) error {
	target, err := os.Readlink(link.LocalPath)
	link.IsIdentical = err == nil && target == link.Info.SymlinkTarget
	if c.IsDryRun {
		return nil
	}
	if !link.IsIdentical {
		partialPath := generatePartialPath(link.LocalPath)
		if err := os.Symlink(link.Info.SymlinkTarget, partialPath); err != nil {
			return err
		}
		defer os.Remove(partialPath)
		if err := os.Rename(partialPath, link.LocalPath); err != nil {
			return err
		}
	}
	return setModifiedTime(link.LocalPath, link.Info.ModifiedTime)
}
