package cowstore

import (
	"context"
	"time"

	"github.com/timbrel-animation/cowstore/internal/model/lockrange"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// NameLock tells other clients that a file is being created, as a mount does until the file's first commit.
type NameLock struct {
	lock *Lock
	Mode LockMode
	// Entry is what had the name after the lock was granted. If nothing did, only Path and WriteAccess are set.
	Entry FileInfo
	// LatestVersion is the result of GetLatestVersion at that time.
	LatestVersion Version
	// GrantedTime is that time on the clock of FileInfo.ChangedTime. It is zero if the leader does not report it.
	GrantedTime time.Time
	// Revision is the index in the catalog's log at that time, or 0 if the leader does not report it.
	Revision uint64
}

// TryLockName locks name in the directory with that inode. LockShared is always granted, and costs no log entry.
// LockExclusive fails with ErrLocked if the name has a holder.
func (c *Client) TryLockName(ctx context.Context, directory uint64, name string, mode LockMode) (*NameLock, error) {
	file := FileInfo{Inode: directory, Identity: lockrange.ComputeNameIdentity(directory, name)}
	lock := c.NewLock(file, LockOptions{Kind: LockKindName, name: name})
	response, err := lock.requestRange(ctx, mode, Range{}, false)
	if err != nil {
		return nil, err
	}
	granted := &NameLock{
		lock: lock, Mode: mode, Entry: decodeFileInfo(response.Name.GetFile()),
		LatestVersion: Version(response.Name.GetLatestVersion()), Revision: response.Name.GetRevision(),
	}
	if response.NameReadTime != 0 {
		granted.GrantedTime = time.Unix(0, response.NameReadTime)
	}
	return granted, nil
}

// Close releases the name. It is idempotent.
func (l *NameLock) Close() error { return l.lock.Close() }

// RequireUnlockedName makes Commit fail with ErrLocked if another client has a NameLock on name in the directory with
// that inode or, if name is empty, on any name in it.
// Below feature level 3, an edit with Merge or MergeAppends is then rebased by the client, which moves no append.
// CommitDirectoryClone fails with fs.ErrInvalid.
func (t *Transaction) RequireUnlockedName(directory uint64, name string) error {
	return t.modify(func() error {
		t.lease.UnlockedNames = append(t.lease.UnlockedNames, &protocol.DirectoryName{Directory: directory, Name: name})
		return nil
	})
}
