// Package diskcache keeps downloaded bytes of blocks on a local disk, for all processes of one user.
//
// Blocks are immutable and their IDs are never reused, so nothing is ever invalidated. Nothing is synced either: every
// read checks a CRC, and whatever a crash, a deletion or a damaged disk has changed is a miss.
// docs/internals/formats/disk-cache.md has the layout.
package diskcache

import (
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// MinCapacity holds several blocks of the largest size.
const MinCapacity = 4 * block.MaxSize

// Options configures Open.
type Options struct {
	// Directory may be shared with other users and clusters. Each pair has a subdirectory of up to Capacity bytes.
	Directory, ClusterID string
	Capacity             int64
	Logger               *slog.Logger
}

// Cache is safe for concurrent use, also by several processes. It keeps no file open between calls.
type Cache struct {
	directory string
	capacity  int64
	logger    *slog.Logger
	// usageMutex keeps the goroutines of this process from each blocking a thread on the lock of the usage file.
	usageMutex sync.Mutex
	retention  retention

	errorMutex      sync.Mutex
	firstWriteError error
}

// Open creates the user's directory for the cluster, unless that exists.
func Open(options Options) (*Cache, error) {
	if options.Capacity < MinCapacity || options.ClusterID == "" {
		return nil, errcode.InvalidArgument.Errorf(
			"disk cache size=%d must be at least %d bytes, and cluster_id=%q must not be empty",
			options.Capacity, MinCapacity, options.ClusterID)
	}
	name := fmt.Sprintf("v1-%d-%s", os.Geteuid(), url.PathEscape(options.ClusterID))
	directory, err := filepath.Abs(filepath.Join(options.Directory, name))
	c := &Cache{directory: directory, capacity: options.Capacity, logger: options.Logger}
	if err == nil {
		err = c.createDirectory()
	}
	if err != nil {
		return nil, errcode.InvalidArgument.Errorf("disk cache %q: %s", options.Directory, err.Error())
	}
	return c, nil
}

func (c *Cache) createDirectory() error {
	if err := os.MkdirAll(c.directory, 0o700); err != nil {
		return err
	}
	var stat unix.Stat_t
	if err := unix.Lstat(c.directory, &stat); err != nil {
		return &os.PathError{Op: "lstat", Path: c.directory, Err: err}
	}
	if int(stat.Uid) != os.Geteuid() || stat.Mode&unix.S_IFMT != unix.S_IFDIR || stat.Mode&0o077 != 0 {
		return fmt.Errorf("%q must be a directory of user %d with mode 0700", c.directory, os.Geteuid())
	}
	return nil
}

// Read copies the cached bytes of selection to their positions in output, which has the selection's length. It returns
// the spans that the caller must download with the selection's capabilities before it uses any byte of output. Those
// are never empty if the cache cannot check a capability, so that a server does.
func (c *Cache) Read(selection block.Selection, output []byte) (missing []block.Span) {
	filePath := c.getPath(selection)
	c.retention.addPath(filePath)
	file, err := openBlockFile(filePath, selection, os.O_RDONLY)
	if err != nil {
		return selection.Spans
	}
	defer file.Close()
	if file.isOtherBlock(selection.Ranges) {
		return selection.Spans
	}
	if err := file.readSpans(selection.Spans, output); err != nil {
		c.logger.Warn("removed a damaged file of the disk cache", "path", file.Name(), "error", err)
		_ = os.Remove(file.Name())
		return selection.Spans
	}
	file.recordUse()
	if missing = subtractSpans(selection.Spans, file.listSpans()); len(missing) == 0 && !file.authorizes(selection) {
		return []block.Span{{Offset: selection.Spans[0].Offset, Length: 1}}
	}
	return missing
}

// Write stores content, the bytes of a selection that a server has served. A failure only costs later downloads.
func (c *Cache) Write(selection block.Selection, content []byte) {
	err := c.writeSelection(selection, content)
	if errors.Is(err, os.ErrNotExist) {
		// This is the first file of its shard, or the cache has been deleted.
		if err = c.createDirectory(); err == nil {
			_ = os.Mkdir(filepath.Dir(c.getPath(selection)), 0o700)
			err = c.writeSelection(selection, content)
		}
	}
	if err == nil {
		return
	}
	c.errorMutex.Lock()
	defer c.errorMutex.Unlock()
	if c.firstWriteError == nil {
		c.firstWriteError = fmt.Errorf("write to the disk cache: %w", err)
		c.logger.Warn("downloads are not being added to the disk cache; further errors are not logged", "error", err)
	}
}

// GetWriteError returns the first failure of Write, or nil.
func (c *Cache) GetWriteError() error {
	c.errorMutex.Lock()
	defer c.errorMutex.Unlock()
	return c.firstWriteError
}

func (c *Cache) writeSelection(selection block.Selection, content []byte) error {
	filePath := c.getPath(selection)
	if _, err := os.Stat(filepath.Dir(filePath)); err != nil {
		return err
	}
	if err := c.reserveSpace(getShard(selection), estimateAllocation(selection)); err != nil {
		return err
	}
	file, err := openBlockFile(filePath, selection, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := file.addSelection(selection, content); err != nil {
		return errors.Join(err, os.Remove(filePath))
	}
	return nil
}

// formatName includes the family, so the cache serves only the requests that a server would (R2).
func formatName(selection block.Selection) string {
	id := selection.Ranges[0].ID
	return fmt.Sprintf("%d-%d-%d-%d-%d", selection.Family, id.Transaction, id.Sequence, id.Partition,
		selection.Ranges[0].BlockLength)
}

func getShard(selection block.Selection) int {
	return int(crc32.ChecksumIEEE([]byte(formatName(selection))) % shardCount)
}

func (c *Cache) getShardPath(shard int) string { return fmt.Sprintf("%s/%02x", c.directory, shard) }

func (c *Cache) getPath(selection block.Selection) string {
	return filepath.Join(c.getShardPath(getShard(selection)), formatName(selection))
}

// openOwnFile refuses a file of another user, who may have replaced a deleted cache in a shared directory. It locks a
// writable file until that is closed.
func openOwnFile(path string, flags int) (_ *os.File, stat unix.Stat_t, err error) {
	file, err := os.OpenFile(path, flags|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0o600)
	if err != nil {
		return nil, stat, err
	}
	if flags != os.O_RDONLY {
		err = unix.Flock(int(file.Fd()), unix.LOCK_EX)
	}
	if err == nil {
		err = unix.Fstat(int(file.Fd()), &stat)
	}
	if err == nil && (int(stat.Uid) != os.Geteuid() || stat.Mode&unix.S_IFMT != unix.S_IFREG) {
		err = os.ErrPermission
	}
	if err != nil {
		return nil, stat, errors.Join(&os.PathError{Op: "open", Path: path, Err: err}, file.Close())
	}
	return file, stat, nil
}
