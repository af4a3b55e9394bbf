package cli

import (
	"context"
	"errors"
	"io/fs"
	"iter"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// probeConcurrency bounds the concurrent requests for the entries below deleted files.
const probeConcurrency = 32

// deletedListing lists a tree with its deleted entries. The catalog lists only the newest entry of each name, so a
// deleted file may hide a deleted directory whose entries can be restored.
type deletedListing struct {
	client    *cowstore.Client
	recursive bool
	yield     func(cowstore.FileInfo, error) bool
}

// errListingStopped means that the consumer of a listing needs no more entries.
var errListingStopped = errors.New("the listing was stopped")

// listWithDeleted is listFiles for a path that may have been deleted, and with the deleted entries.
func listWithDeleted(
	ctx context.Context, client *cowstore.Client, path string, recursive bool,
) iter.Seq2[cowstore.FileInfo, error] {
	return func(yield func(cowstore.FileInfo, error) bool) {
		err := deletedListing{client, recursive, yield}.yieldRoot(ctx, path)
		if err != nil && !errors.Is(err, errListingStopped) {
			yield(cowstore.FileInfo{}, err)
		}
	}
}

func (l deletedListing) yieldRoot(ctx context.Context, path string) error {
	root, err := l.client.Stat(ctx, path)
	if errors.Is(err, fs.ErrNotExist) {
		for root, err = range l.client.History(ctx, path) {
			root.IsDeleted = true
			break
		}
	}
	if err != nil {
		return err
	}
	if root.Type != cowstore.TypeDirectory && !l.yield(root, nil) {
		return errListingStopped
	}
	if isParent, err := l.isParent(ctx, root); !isParent {
		return err
	}
	return l.yieldChildren(ctx, root.Path)
}

// isParent reports whether info is a directory, or a deleted entry that hides the entries of one.
func (l deletedListing) isParent(ctx context.Context, info cowstore.FileInfo) (bool, error) {
	if info.Type == cowstore.TypeDirectory || !info.IsDeleted {
		return info.Type == cowstore.TypeDirectory, nil
	}
	for _, err := range l.client.ReadDirWithDeleted(ctx, info.Path) {
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, cowstore.ErrNotDirectory) {
			break
		}
		return err == nil, err
	}
	return false, nil
}

func (l deletedListing) yieldChildren(ctx context.Context, path string) error {
	var batch []cowstore.FileInfo
	for info, err := range l.client.ReadDirWithDeleted(ctx, path) {
		if batch = append(batch, info); err == nil && len(batch) == listingPageLength {
			batch, err = nil, l.yieldBatch(ctx, batch)
		}
		if err != nil {
			return err
		}
	}
	return l.yieldBatch(ctx, batch)
}

func (l deletedListing) yieldBatch(ctx context.Context, batch []cowstore.FileInfo) error {
	isParent, group := make([]bool, len(batch)), sched.NewGroup(sched.System, probeConcurrency)
	for index := 0; l.recursive && index < len(batch) && group.Err() == nil; index++ {
		group.Go(func() (err error) {
			isParent[index], err = l.isParent(ctx, batch[index])
			return err
		})
	}
	err := group.Wait()
	for index := 0; index < len(batch) && err == nil; index++ {
		if !l.yield(batch[index], nil) {
			return errListingStopped
		}
		if isParent[index] {
			err = l.yieldChildren(ctx, batch[index].Path)
		}
	}
	return err
}
