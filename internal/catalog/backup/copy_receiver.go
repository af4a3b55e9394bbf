package backup

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/base/atomicfile"
	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A block server accepts a copy if its disk has freeSpaceFactor times that size available.
const freeSpaceFactor = 10

// copyReceiver keeps encrypted copies of local backups on a block server.
type copyReceiver struct {
	filePrefix   string
	getDirectory func() string
	// mutex is held during a request, so that a hung disk blocks only one.
	mutex sync.Mutex
	// directory is that of the current request.
	directory string
}

// RegisterCopyHandler makes a block server store the copies that it receives in the result of getDirectory.
func RegisterCopyHandler(mux *rpc.Mux, getDirectory func() string, clusterID string) {
	receiver := &copyReceiver{getDirectory: getDirectory, filePrefix: formatFilePrefix(clusterID)}
	rpc.HandleWithPayload(mux, protocol.WriteBackupCopy, receiver.handleWrite)
}

func (r *copyReceiver) handleWrite(
	_ context.Context, request *protocol.WriteBackupCopyRequest, part []byte,
) (*protocol.Empty, *buffer.Buffer, error) {
	name := request.Name
	if name != filepath.Base(name) || !strings.HasPrefix(name, r.filePrefix) || !strings.HasSuffix(name, fileSuffix) {
		return nil, nil, errcode.InvalidArgument.Errorf("name=%q is not that of a backup of this cluster", name)
	}
	if !r.mutex.TryLock() {
		return nil, nil, errcode.Unavailable.Errorf("another write of a backup to %s is in progress", r.getDirectory())
	}
	defer r.mutex.Unlock()
	r.directory = r.getDirectory()
	partialPath := filepath.Join(r.directory, "."+name)
	if request.Offset == 0 {
		if err := r.createPartialFile(partialPath, request.BackupSize); err != nil {
			return nil, nil, err
		}
	}
	if err := appendPart(partialPath, request.Offset, part); err != nil {
		_ = os.Remove(partialPath) // The next copy removes it otherwise.
		return nil, nil, err
	}
	if len(part) > 0 {
		return nil, nil, nil
	}
	return nil, nil, r.publishCopy(partialPath, request)
}

// createPartialFile first deletes the other partial files, which makes their senders fail.
func (r *copyReceiver) createPartialFile(path string, backupSize uint64) error {
	entries, err := os.ReadDir(r.directory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), "."+r.filePrefix) {
			err = cmp.Or(err, os.Remove(filepath.Join(r.directory, entry.Name())))
		}
	}
	usage, usageError := vfs.Default.GetDiskUsage(r.directory)
	if err := cmp.Or(err, usageError); err != nil {
		return err
	}
	if backupSize > usage.AvailBytes/freeSpaceFactor {
		return errcode.LimitExceeded.Errorf("backup_size=%d exceeds 1/%d of the %d bytes available in %s",
			backupSize, freeSpaceFactor, usage.AvailBytes, r.directory)
	}
	return os.WriteFile(path, nil, 0o600)
}

// appendPart syncs each part, because one sync of the whole copy would stall the store on the same disk.
func appendPart(path string, offset uint64, part []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil {
		return err
	} else if uint64(info.Size()) != offset {
		return errcode.Conflict.Errorf("%s has size=%d, expected offset=%d", path, info.Size(), offset)
	}
	_, err = file.Write(part)
	return cmp.Or(err, file.Sync())
}

// publishCopy keeps an existing copy, because the sender's file may have been damaged since it was first sent.
func (r *copyReceiver) publishCopy(partialPath string, request *protocol.WriteBackupCopyRequest) error {
	path := filepath.Join(r.directory, request.Name)
	_, err := os.Stat(path)
	if err == nil {
		err = os.Remove(partialPath)
	} else {
		err = os.Rename(partialPath, path)
	}
	if err := cmp.Or(err, atomicfile.SyncDirectory(os.Open, r.directory)); err != nil {
		return err
	}
	schedule := &protocol.BackupSchedule{Directory: r.directory, KeepCount: localKeepCount}
	return deleteOldFiles(schedule, r.filePrefix, request.OldestDeletableName, request.Name)
}
