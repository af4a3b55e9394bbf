package cowstore

import (
	"context"
	"math"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// RenameRecord is what a catalog replica knows of the last rename to a file's name. A mount uses it to detect
// conflicts. Below feature level 3, replicas keep these records only in memory.
type RenameRecord struct {
	// Revision compares with NameLock.Revision. It is 0 if no rename is known.
	Revision uint64
	// CompleteAfter is a revision that no unknown rename exceeds.
	CompleteAfter uint64
}

// FindLastRename returns the RenameRecord of the file at path.
func (c *Client) FindLastRename(ctx context.Context, path string) (RenameRecord, error) {
	response, err := c.sendLookup(ctx, &protocol.LookupRequest{Path: path, IncludesLastRename: true})
	record := response.GetLastRename()
	if record == nil {
		return RenameRecord{CompleteAfter: math.MaxUint64}, err
	}
	return RenameRecord{Revision: record.Revision, CompleteAfter: record.CompleteAfter}, nil
}

// StatMovedFile is Stat of the inode path of reader's file. It also follows a rename over another file whose retention
// has ended, unless the file has been rewritten since.
func (c *Client) StatMovedFile(ctx context.Context, reader *Reader) (FileInfo, error) {
	file := reader.pin.File
	response, err := c.sendLookup(ctx, &protocol.LookupRequest{Path: JoinInodePath(file.Inode, ""), MovedFile: file})
	if err != nil {
		return FileInfo{}, err
	}
	return decodeFileInfo(response.File), nil
}
