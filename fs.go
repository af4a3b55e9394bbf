package cowstore

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"path"
	"time"
)

// FS returns a read-only view of the store, in which the name "show/a.usd" is the path "/show/a.usd". It follows
// symbolic links, taking absolute targets as paths in the store. It implements fs.StatFS, fs.ReadDirFS and
// fs.ReadLinkFS, and its regular files implement io.ReaderAt and io.Seeker. ctx governs all of its calls.
func (c *Client) FS(ctx context.Context) fs.FS { return &fileSystem{ctx: ctx, client: c, tree: c} }

type fileSystem struct {
	ctx    context.Context
	client *Client
	tree   Tree
}

func (f *fileSystem) Open(name string) (fs.File, error) {
	// A regular file that is reached without a link needs only this lookup.
	if fs.ValidPath(name) {
		reader, err := f.tree.Open(f.ctx, path.Join("/", name))
		if err == nil {
			return &openFile{Reader: reader, name: path.Base(name)}, nil
		}
		if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrInvalid) && !errors.Is(err, ErrIsDirectory) {
			return nil, &fs.PathError{Op: "open", Path: name, Err: err}
		}
	}
	return useEntry(f, "open", name, true, func(entry entryInfo) (fs.File, error) {
		if entry.IsDir() {
			children, err := f.listChildren(entry)
			return &openDirectory{entry: entry, unread: children}, err
		}
		reader, err := f.tree.Open(f.ctx, entry.file.Path)
		return &openFile{Reader: reader, name: entry.name}, err
	})
}

func (f *fileSystem) Stat(name string) (fs.FileInfo, error) {
	return useEntry(f, "stat", name, true, entryInfo.Info)
}

func (f *fileSystem) Lstat(name string) (fs.FileInfo, error) {
	return useEntry(f, "lstat", name, false, entryInfo.Info)
}

func (f *fileSystem) ReadDir(name string) ([]fs.DirEntry, error) {
	return useEntry(f, "readdir", name, true, f.listChildren)
}

func (f *fileSystem) ReadLink(name string) (string, error) {
	return useEntry(f, "readlink", name, false, func(entry entryInfo) (string, error) {
		if entry.file.Type != TypeSymlink {
			return "", fs.ErrInvalid
		}
		return entry.file.SymlinkTarget, nil
	})
}

// useEntry resolves name, calls use on the entry, and reports any failure as an *fs.PathError.
func useEntry[T any](
	f *fileSystem, operation, name string, followLast bool, use func(entryInfo) (T, error),
) (T, error) {
	var zero T
	if !fs.ValidPath(name) {
		return zero, &fs.PathError{Op: operation, Path: name, Err: fs.ErrInvalid}
	}
	entry, err := (&pathResolver{client: f.client, tree: f.tree}).resolvePath(f.ctx, path.Join("/", name), followLast)
	if err := cmp.Or(err, entry.lookupError); err != nil {
		return zero, &fs.PathError{Op: operation, Path: name, Err: err}
	}
	result, err := use(entryInfo{name: path.Base(name), file: entry.FileInfo})
	if err != nil {
		return zero, &fs.PathError{Op: operation, Path: name, Err: err}
	}
	return result, nil
}

func (f *fileSystem) listChildren(directory entryInfo) ([]fs.DirEntry, error) {
	var children []fs.DirEntry
	for file, err := range f.tree.ReadDir(f.ctx, directory.file.Path) {
		if err != nil {
			return nil, err
		}
		children = append(children, entryInfo{name: path.Base(file.Path), file: file})
	}
	return children, nil
}

// entryInfo adapts a FileInfo to fs.FileInfo and fs.DirEntry. Sys returns the FileInfo.
type entryInfo struct {
	name string
	file FileInfo
}

func (e entryInfo) Name() string               { return e.name }
func (e entryInfo) Size() int64                { return e.file.Size }
func (e entryInfo) Mode() fs.FileMode          { return e.Type() | e.file.Mode }
func (e entryInfo) ModTime() time.Time         { return e.file.ModifiedTime }
func (e entryInfo) IsDir() bool                { return e.file.Type == TypeDirectory }
func (e entryInfo) Sys() any                   { return e.file }
func (e entryInfo) Info() (fs.FileInfo, error) { return e, nil }

func (e entryInfo) Type() fs.FileMode {
	switch e.file.Type {
	case TypeDirectory:
		return fs.ModeDir
	case TypeSymlink:
		return fs.ModeSymlink
	default:
		return 0
	}
}

type openFile struct {
	*Reader
	name string
}

func (f *openFile) Stat() (fs.FileInfo, error) { return entryInfo{name: f.name, file: f.Info()}, nil }

type openDirectory struct {
	entry  entryInfo
	unread []fs.DirEntry
}

func (d *openDirectory) Stat() (fs.FileInfo, error) { return d.entry, nil }

func (d *openDirectory) Close() error { return nil }

func (d *openDirectory) Read([]byte) (int, error) {
	return 0, &fs.PathError{Op: "read", Path: d.entry.name, Err: ErrIsDirectory}
}

func (d *openDirectory) ReadDir(count int) ([]fs.DirEntry, error) {
	if count > 0 && len(d.unread) == 0 {
		return nil, io.EOF
	}
	if count <= 0 || count > len(d.unread) {
		count = len(d.unread)
	}
	entries := d.unread[:count:count]
	d.unread = d.unread[count:]
	return entries, nil
}
