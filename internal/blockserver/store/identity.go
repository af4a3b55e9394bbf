package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/base/atomicfile"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

const (
	identityFormat  = "cowstore store format %d\ncluster %q\nstore %x\nsalt %x\n"
	maxIdentitySize = 4096
	directoryMode   = 0o700
)

// identity is the content of the identity file. Only level changes while the store is open.
type identity struct {
	// level is the format version of the identity file, the records and the index.
	level     feature.Level
	clusterID string
	store     block.StoreID
	salt      uint64
}

func (i identity) encode() []byte {
	content := fmt.Appendf(nil, identityFormat, i.level, i.clusterID, uint64(i.store), i.salt)
	return fmt.Appendf(content, "crc32c %08x\n", block.ComputeCRC(content))
}

func decodeIdentity(content string) (identity, error) {
	var decoded identity
	fieldCount, _ := fmt.Sscanf(content, identityFormat,
		&decoded.level, &decoded.clusterID, &decoded.store, &decoded.salt)
	if fieldCount > 0 && !decoded.level.IsSupported() {
		return identity{}, errcode.UnsupportedVersion.Errorf(
			"store format version %d is not supported, expected 1 to %d", decoded.level, feature.SupportedLevel)
	}
	if string(decoded.encode()) != content {
		return identity{}, errcode.Corrupt.Errorf("file %s is damaged", identityFileName)
	}
	return decoded, nil
}

// claimDirectory locks the store's directory and reads or creates its identity.
func (d *disk) claimDirectory() error {
	options := d.options
	// Even the lock file is a change, so a foreign store is refused before it is locked.
	_, err := readIdentity(options)
	if errors.Is(err, fs.ErrNotExist) {
		err = options.FS.MkdirAll(options.Directory, directoryMode)
	}
	if err != nil {
		return err
	}
	d.directoryLock, err = options.FS.Lock(options.getPath(lockFileName))
	if errors.Is(err, syscall.EAGAIN) {
		return errcode.Conflict.Errorf("the directory is in use by another process")
	}
	if err != nil {
		return fmt.Errorf("lock the directory: %w", err)
	}
	if err := options.FS.MkdirAll(options.getPath(segmentDirectoryName), directoryMode); err != nil {
		return err
	}
	if d.identity, err = readIdentity(options); errors.Is(err, fs.ErrNotExist) {
		err = d.createIdentity()
	}
	if err != nil {
		return err
	}
	// This is not limited to a new store, because the process that formatted it may have ended before this point.
	return syncDirectoryPath(options.FS, options.Directory)
}

// ReadID returns the ID of the store in options.Directory without changing it, or fs.ErrNotExist if there is none.
func ReadID(options Options) (block.StoreID, error) {
	found, err := readIdentity(options)
	return found.store, err
}

// ReplaceID makes the closed store in options.Directory another one with the same blocks.
func ReplaceID(options Options) error {
	replaced, err := readIdentity(options)
	if err != nil {
		return err
	}
	replaced.store = block.StoreID(drawNonZero(options.Random))
	if err := writeIdentity(options, replaced); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(options.FS.OpenDir, options.Directory)
}

func readIdentity(options Options) (identity, error) {
	file, err := options.FS.Open(options.getPath(identityFileName))
	if err != nil {
		return identity{}, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxIdentitySize))
	if err != nil {
		return identity{}, err
	}
	decoded, err := decodeIdentity(string(content))
	if err == nil && decoded.clusterID != options.ClusterID {
		err = errcode.InvalidArgument.Errorf(
			"the store belongs to cluster %q, not to this cluster %q", decoded.clusterID, options.ClusterID)
	}
	return decoded, err
}

func (d *disk) createIdentity() error {
	options := d.options
	ids, err := d.files.List()
	if err != nil {
		return err
	}
	if len(ids) > 0 {
		return errcode.Corrupt.Errorf("the directory has %d segments but no file %s",
			len(ids), identityFileName)
	}
	d.isNew = true
	d.identity = identity{
		level:     feature.MinLevel,
		clusterID: options.ClusterID,
		store:     block.StoreID(drawNonZero(options.Random)),
		salt:      options.Random.Uint64(),
	}
	return writeIdentity(options, d.identity)
}

// writeIdentity replaces the identity file atomically. The caller syncs the directory.
func writeIdentity(options Options, content identity) error {
	path := options.getPath(identityFileName)
	file, err := options.FS.Create(path+".tmp", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content.encode())
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return options.FS.Rename(path+".tmp", path)
}

// syncDirectoryPath syncs a directory and its ancestors, up to the first that this user cannot have created.
func syncDirectoryPath(fileSystem vfs.FS, path string) error {
	for {
		err := atomicfile.SyncDirectory(fileSystem.OpenDir, path)
		if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL) {
			return nil
		}
		parent := fileSystem.PathDir(path)
		if err != nil || parent == path {
			return err
		}
		path = parent
	}
}
