package index

import (
	"bytes"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// changeMetadata makes a change whose failure Pebble would not survive. One that lacks space or a descriptor is
// deferred, as is every later one, so the disk stays as a crash would have left it. An index thus opens on a full file
// system, although pebble.Open writes a new manifest.
func (g *guardedFS) changeMetadata(change func() error) {
	if g.applyDeferredChanges() == nil && g.tryChange(change) == nil {
		return
	}
	g.deferredLock <- struct{}{}
	defer func() { <-g.deferredLock }()
	g.deferredChanges = append(g.deferredChanges, change)
	g.hasDeferredChanges.Store(true)
}

// applyDeferredChanges returns an error if any remains.
func (g *guardedFS) applyDeferredChanges() error {
	if !g.hasDeferredChanges.Load() {
		return nil
	}
	g.deferredLock <- struct{}{}
	defer func() { <-g.deferredLock }()
	for ; len(g.deferredChanges) > 0; g.deferredChanges = g.deferredChanges[1:] {
		if err := g.tryChange(g.deferredChanges[0]); err != nil {
			return err
		}
	}
	g.hasDeferredChanges.Store(false)
	return nil
}

func (g *guardedFS) Rename(oldName, newName string) error {
	g.changeMetadata(func() error { return g.FS.Rename(oldName, newName) })
	return nil
}

func (g *guardedFS) Remove(name string) error {
	g.changeMetadata(func() error {
		_ = g.FS.Remove(name) // The next pebble.Open removes the obsolete files that remain.
		return nil
	})
	return nil
}

// metadataFile is the index's directory or a file other than a table.
type metadataFile struct {
	// File is an empty file in memory, for the methods that change nothing durable.
	vfs.File
	guard *guardedFS
	// target is nil until its creation has been applied.
	target vfs.File
	// checksum is nil unless the file is a manifest.
	checksum *manifestChecksum
}

func (g *guardedFS) newMetadataFile() *metadataFile {
	empty, _ := vfs.NewMem().Create("empty", vfs.WriteCategoryUnspecified) // It cannot fail.
	return &metadataFile{File: empty, guard: g}
}

func (g *guardedFS) createMetadataFile(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file := g.newMetadataFile()
	if baseName := g.PathBase(name); strings.HasPrefix(baseName, "MANIFEST-") {
		file.checksum = &manifestChecksum{name: baseName}
	}
	g.changeMetadata(func() error {
		created, err := g.FS.Create(name, category)
		if err == nil {
			file.target = created
		}
		return err
	})
	return file, nil
}

func (g *guardedFS) OpenDir(name string) (_ vfs.File, err error) {
	directory := g.newMetadataFile()
	if directory.target, err = g.FS.OpenDir(name); err != nil {
		return nil, err
	}
	return directory, nil
}

func (f *metadataFile) Write(data []byte) (int, error) {
	if f.checksum != nil {
		f.checksum.addBytes(data)
	}
	f.guard.changeMetadata(newWrite(&f.target, bytes.Clone(data)))
	return len(data), nil
}

func (f *metadataFile) Sync() error {
	f.guard.changeMetadata(f.guard.failOnError(func() error { return f.target.Sync() }))
	if f.checksum != nil {
		synced := *f.checksum
		f.guard.changeMetadata(func() error { return f.guard.storeChecksum(synced) })
	}
	return nil
}

func (f *metadataFile) SyncData() error { return f.Sync() }

func (f *metadataFile) Close() error {
	if f.guard.hasDeferredChanges.Load() && f.guard.getFailure() == nil {
		f.guard.changeMetadata(f.guard.failOnError(f.closeTarget))
		return nil
	}
	return f.closeTarget()
}

func (f *metadataFile) closeTarget() error {
	if f.target == nil {
		return nil
	}
	return f.target.Close()
}
