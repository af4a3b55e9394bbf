package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"unicode/utf8"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
)

// typeSpecial is the type of a local socket, FIFO or device.
const typeSpecial cowstore.FileType = ""

// maxSortedNames bounds the names of one directory that are in memory. A larger directory is not visited in name order.
const maxSortedNames = 1 << 16

// localWalker yields the entries of a local tree, parents first. It compares each directory with its destination, so
// that nothing below a new directory needs a lookup.
type localWalker struct {
	*Copier
	plan  *listing
	yield func(*entry, error) bool
}

// visitPath yields localPath and everything below it. It returns fs.SkipAll if the consumer ends the iteration.
func (w *localWalker) visitPath(ctx context.Context, localPath, path string, isParentStored bool) error {
	local, err := os.Lstat(localPath)
	isRoot := localPath == w.plan.localRoot
	if err != nil || !isRoot && w.isExcluded(w.plan.localRoot, localPath, local.IsDir()) {
		return err
	}
	info, err := describeLocalFile(local, localPath, path)
	if err != nil {
		return err
	}
	visited := &entry{LocalPath: localPath, Info: info, isRoot: isRoot, isParentStored: isParentStored}
	isDirectory := info.Type == cowstore.TypeDirectory
	if isDirectory && isParentStored {
		if err := compareMetadata(ctx, w.client, visited); err != nil {
			return err
		}
	}
	if !w.yield(visited, nil) {
		return fs.SkipAll
	}
	if !isDirectory {
		return nil
	}
	return w.visitChildren(ctx, visited)
}

func (w *localWalker) visitChildren(ctx context.Context, parent *entry) error {
	return forEachName(parent.LocalPath, func(name string) error {
		localPath := filepath.Join(parent.LocalPath, name)
		return w.plan.recordFailure(localPath, w.visitPath(ctx, localPath, parent.Info.Path+"/"+name, parent.Exists))
	})
}

// forEachName calls visit for each name in a local directory, and stops at the first error.
func forEachName(localPath string, visit func(name string) error) error {
	directory, err := os.OpenFile(localPath, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer directory.Close()
	for {
		names, err := directory.Readdirnames(maxSortedNames)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		slices.Sort(names)
		for _, name := range names {
			if err := visit(name); err != nil {
				return err
			}
		}
	}
}

// describeLocalFile returns what localPath would be at path.
func describeLocalFile(local fs.FileInfo, localPath, path string) (cowstore.FileInfo, error) {
	path, err := limits.CleanPath(path)
	if err != nil {
		return cowstore.FileInfo{}, entryError{fmt.Errorf("cannot store %q: %w", localPath, err)}
	}
	info := cowstore.FileInfo{Path: path, Mode: local.Mode() & storedModeBits, ModifiedTime: local.ModTime()}
	switch local.Mode().Type() {
	case 0:
		info.Type, info.Size = cowstore.TypeFile, local.Size()
	case fs.ModeDir:
		info.Type = cowstore.TypeDirectory
	case fs.ModeSymlink:
		info.Type = cowstore.TypeSymlink
		info.SymlinkTarget, err = os.Readlink(localPath)
		if !utf8.ValidString(info.SymlinkTarget) {
			err = entryError{fmt.Errorf("cannot store %q: its target %q is not UTF-8", localPath, info.SymlinkTarget)}
		}
	}
	return info, err
}
