package raftlog

import (
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// CheckIdentity refuses a log of another owner or format version without writing anything. A missing log passes.
func CheckIdentity(options Options) error {
	names, _ := options.FS.List(options.Directory) // Open creates the directory, or reports why it is unreadable.
	for _, name := range names {
		path := options.FS.PathJoin(options.Directory, name)
		if !strings.HasSuffix(name, "."+segmentExtension) {
			continue
		}
		if header, ok := readSegmentHeader(options.FS, path); ok {
			return header.checkIdentity(path, options.Owner)
		}
	}
	return nil
}

func readSegmentHeader(fileSystem vfs.FS, path string) (header segmentHeader, ok bool) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return header, false
	}
	defer file.Close()
	content := make([]byte, segmentHeaderSize)
	_, err = io.ReadFull(file, content)
	ok = err == nil && decodeCheckedStruct(content, &header) && header.Magic == segmentMagic
	return header, ok
}

func (h segmentHeader) checkIdentity(path string, expectedOwner Owner) error {
	if h.Version != formatVersion {
		return newVersionError(path, h.Version)
	}
	if h.Owner != expectedOwner {
		return errcode.InvalidArgument.Errorf("%s belongs to another cluster or another replica", path)
	}
	return nil
}
