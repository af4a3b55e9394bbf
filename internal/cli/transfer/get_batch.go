package transfer

import (
	"context"
	"os"
	"sync"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/rlimit"
)

// downloadFiles writes the files and symlinks of plan, whose directories exist, and counts them in its summary.
func (c *Copier) downloadFiles(ctx context.Context, plan *listing) error {
	// A batch keeps its files open. Three quarters of the descriptors remain for comparisons and connections.
	maxEntries := min(maxBatchEntries, rlimit.GetDescriptorLimit()/4/maxConcurrentBatches)
	var summaryMutex sync.Mutex
	return forEachBatch(ctx, readEntries(&plan.files), maxEntries, func(batch []*entry) batchTask {
		return func(ctx context.Context) error {
			if err := c.downloadBatch(ctx, batch); err != nil {
				return err
			}
			summaryMutex.Lock()
			defer summaryMutex.Unlock()
			for _, file := range batch {
				plan.summary.countFile(file)
			}
			return nil
		}
	})
}

func (c *Copier) downloadBatch(ctx context.Context, batch []*entry) error {
	var partials partialSet
	defer partials.discardFiles()
	err := c.forEachFile(ctx, batch, func(file *entry) error {
		if file.Info.Type == cowstore.TypeSymlink {
			return writeSymlink(file)
		}
		return c.downloadFile(ctx, file, &partials)
	})
	if err != nil {
		return err
	}
	return partials.publishFiles()
}

// downloadFile adds the current version of file to partials, unless the local file has its content.
func (c *Copier) downloadFile(ctx context.Context, file *entry, partials *partialSet) error {
	reader, err := c.client.Open(ctx, file.Info.Path)
	if err != nil {
		return err
	}
	defer reader.Close()
	file.Info = reader.Info()
	if file.IsIdentical, err = c.isContentEqual(file.LocalPath, reader); err != nil {
		return err
	}
	if file.IsIdentical {
		c.progress.Advance(file.Info.Size)
		return setAttributes(file.LocalPath, file.Info)
	}
	partial, err := partials.createFile(file.LocalPath, 0o600)
	if err != nil {
		return err
	}
	if err := c.downloadContent(reader, cowstore.Range{Length: file.Info.Size}, partial); err != nil {
		return err
	}
	return setAttributes(partial.Name(), file.Info)
}

func writeSymlink(link *entry) error {
	target, err := os.Readlink(link.LocalPath)
	link.IsIdentical = err == nil && target == link.Info.SymlinkTarget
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
