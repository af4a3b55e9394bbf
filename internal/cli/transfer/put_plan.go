package transfer

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/outage"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// planUpload compares a local tree with the destination, and adds the entries that differ to plan. It finds
// conflicts before anything is committed.
func (c *Copier) planUpload(ctx context.Context, plan *listing, localRoot, root string, force bool) error {
	localRoot, err := filepath.EvalSymlinks(localRoot)
	if err != nil {
		return err
	}
	plan.localRoot = localRoot
	entries := func(yield func(*entry, error) bool) {
		walker := localWalker{Copier: c, plan: plan, yield: yield}
		if err := walker.visitPath(ctx, localRoot, root, true); err != nil && !errors.Is(err, fs.SkipAll) {
			yield(nil, err)
		}
	}
	var lastBatch chan struct{}
	return forEachBatch(ctx, entries, maxBatchEntries, func(batch []*entry) batchTask {
		previous, succeeded := lastBatch, make(chan struct{})
		lastBatch = succeeded
		return func(ctx context.Context) error {
			compared, err := c.tryEachFile(ctx, plan, batch, func(file *entry) error { return c.compareFile(ctx, file, force) })
			if err != nil {
				return err
			}
			if err := waitForBatch(ctx, previous); err != nil {
				return err
			}
			if err := plan.addUploads(compared, c.TreeOptions); err != nil {
				return err
			}
			close(succeeded)
			return nil
		}
	})
}

func (l *listing) addUploads(batch []*entry, options TreeOptions) error {
	for _, added := range batch {
		if err := l.trackDirectories(added); err != nil {
			return err
		}
		destination := &l.files
		switch added.Info.Type {
		case typeSpecial:
			l.summary.SpecialFiles = append(l.summary.SpecialFiles, added.LocalPath)
			continue
		case cowstore.TypeDirectory:
			destination = &l.preorder
		default:
			l.summary.countFile(added, options)
			l.addedBytes += added.Info.Size - added.storedSize
		}
		if added.IsIdentical && added.hasSameAttributes {
			continue
		}
		if err := destination.appendEntry(added); err != nil {
			return err
		}
	}
	return nil
}

// compareFile compares a file or a symlink with its destination. It ignores other entries.
func (c *Copier) compareFile(ctx context.Context, file *entry, force bool) (err error) {
	switch {
	case !file.isParentStored || file.Info.Type == cowstore.TypeDirectory || file.Info.Type == typeSpecial:
		return nil
	case file.Info.Type == cowstore.TypeSymlink:
		err = compareMetadata(ctx, c.client, file)
	default:
		err = c.compareContent(ctx, file, force)
	}
	if err == nil && file.Exists && !file.IsIdentical && !force {
		return errcode.Conflict.Errorf("%q exists and differs from %q", file.Info.Path, file.LocalPath)
	}
	return err
}

func (c *Copier) compareContent(ctx context.Context, file *entry, force bool) error {
	reader, err := c.client.Open(ctx, file.Info.Path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case errors.Is(err, cowstore.ErrIsDirectory) || errors.Is(err, fs.ErrInvalid):
		// The destination is not a regular file.
		return compareMetadata(ctx, c.client, file)
	case err != nil:
		return err
	}
	defer reader.Close()
	file.recordDestination(reader.Info())
	isEqual, err := c.isContentEqual(file.LocalPath, reader)
	if isEqual {
		file.IsIdentical, err = checkIntact(ctx, reader, !force)
	}
	if force && errors.Is(err, cowstore.ErrUnavailable) {
		// The upload replaces each block that no server verifies.
		return nil
	}
	switch isDamaged := errors.Is(err, cowstore.ErrCorrupt) || err == nil && isEqual && !file.IsIdentical; {
	case !isDamaged:
		return err
	case !force:
		return errcode.Conflict.Errorf("%q exists and has unreadable blocks", file.Info.Path)
	}
	return nil
}

func checkIntact(ctx context.Context, reader *cowstore.Reader, waitsDuringOutage bool) (bool, error) {
	for start := sched.System.Now(); ; {
		isIntact, err := reader.IsIntact()
		if !waitsDuringOutage || !outage.FromContext(ctx).WaitForRetry(ctx, start, err) {
			return isIntact, err
		}
	}
}

// compareMetadata compares source with its destination, provided that at most one of them is a regular file.
func compareMetadata(ctx context.Context, client *cowstore.Client, source *entry) error {
	existing, err := client.Stat(ctx, source.Info.Path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case (source.Info.Type == cowstore.TypeDirectory) != (existing.Type == cowstore.TypeDirectory):
		return errcode.Conflict.Errorf("%q is a %s but %q is a %s; remove it first",
			existing.Path, existing.Type, source.LocalPath, source.Info.Type)
	}
	if source.isRoot && existing.Type == cowstore.TypeDirectory {
		// An existing destination, such as a show's directory, must not become accessible to more or fewer users.
		source.Info.Mode = existing.Mode
	}
	source.recordDestination(existing)
	source.IsIdentical = existing.Type == source.Info.Type && existing.SymlinkTarget == source.Info.SymlinkTarget
	return nil
}

func (e *entry) recordDestination(existing cowstore.FileInfo) {
	e.Exists, e.storedSize = true, existing.Size
	e.hasSameAttributes = existing.Mode == e.Info.Mode && existing.ModifiedTime.Equal(e.Info.ModifiedTime)
}
