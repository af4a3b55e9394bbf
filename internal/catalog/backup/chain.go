package backup

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// maxChainLength bounds the files that a restore reads.
const maxChainLength = 24

// backupChain is a full backup and the increments after it, each of which names the previous file as its parent.
type backupChain struct {
	// contents are the decompressed streams, oldest first. sizes are those of their files.
	contents []io.Reader
	sizes    []int64
	closers  []func()
	// exports are those of contents that start with an audit export, which is consumed first.
	exports []io.Reader
}

// openChain opens the backup with name in directory, and its ancestors. The caller closes the result, also on failure.
func openChain(directory, name, clusterID string) (*backupChain, error) {
	chain := &backupChain{}
	for name != "" {
		header, err := chain.prependFile(filepath.Join(directory, name), clusterID)
		if err == nil && len(chain.contents) > maxChainLength {
			err = errcode.Corrupt.Errorf("it has more than %d descendants", maxChainLength)
		}
		if err != nil {
			return chain, fmt.Errorf("an incremental backup needs the earlier backup %s in its directory: %w", name, err)
		}
		name = header.ParentName
	}
	return chain, nil
}

func (c *backupChain) prependFile(path, clusterID string) (*protocol.BackupHeader, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	c.closers = append(c.closers, func() { _ = file.Close() }) // The file was only read.
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	buffered := bufio.NewReader(file)
	header, err := readHeader(buffered)
	if err != nil {
		return nil, err
	}
	if err := checkClusterID(header, clusterID); err != nil {
		return nil, err
	}
	decompressor, err := zstd.NewReader(buffered, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	c.closers = append(c.closers, decompressor.Close)
	c.contents, c.sizes = slices.Insert(c.contents, 0, io.Reader(decompressor)), slices.Insert(c.sizes, 0, info.Size())
	if header.HasAuditExport {
		c.exports = slices.Insert(c.exports, 0, io.Reader(decompressor))
	}
	return header, nil
}

func (c *backupChain) close() {
	for _, closeStream := range c.closers {
		closeStream()
	}
}

// canGrow bounds the files at twice keepCount, and the bytes that a restore reads at about twice a full backup's.
func (c *backupChain) canGrow(keepCount uint32) bool {
	var incrementSize int64
	for _, size := range c.sizes[1:] {
		incrementSize += size
	}
	return len(c.sizes) < min(int(keepCount), maxChainLength) && incrementSize < c.sizes[0]
}

// readParentName returns "" for a full backup, and for a file that is missing, damaged or encrypted.
func readParentName(path string) (string, error) {
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	defer file.Close()
	header, err := readHeader(bufio.NewReader(file))
	if errors.Is(err, errcode.Corrupt) {
		return "", nil
	}
	return header.GetParentName(), err
}
