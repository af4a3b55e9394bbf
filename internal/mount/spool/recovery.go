package spool

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"path"
	"path/filepath"
	"time"

	"github.com/timbrel-animation/cowstore/internal/mount/save"

	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/filename"
)

const copyBufferSize = 1 << 20

// maxRecoveryDelay is how long mounting waits for the recovery, so that small files are there from the start.
const maxRecoveryDelay = 2 * time.Second

// StartRecovery recovers the spools that this user's earlier mounts have left. The result is closed when it is done.
func (d *Directory) StartRecovery(
	ctx context.Context, client *cowstore.Client, logger *slog.Logger,
) <-chan struct{} {
	done := make(chan struct{})
	go func() {
		defer close(done)
		entries, err := os.ReadDir(d.path)
		for _, entry := range entries {
			if isJournal, _ := filepath.Match(journalPattern, entry.Name()); isJournal {
				err = errors.Join(err, d.recoverSpool(ctx, client, logger, filepath.Join(d.path, entry.Name())))
			}
		}
		if err != nil && d.path != "" {
			logger.Error("writes of an earlier mount were not uploaded; the next mount tries again", "error", err)
		}
	}()
	select {
	case <-done:
	case <-time.After(maxRecoveryDelay):
	}
	return done
}

// recoverSpool turns a spool whose mount has ended into a local copy, and uploads that under a recovery name.
func (d *Directory) recoverSpool(
	ctx context.Context, client *cowstore.Client, logger *slog.Logger, journalPath string,
) error {
	s := d.claimSpool(journalPath)
	if s == nil {
		return nil
	}
	defer s.closeFiles()
	content, err := readJournal(s.journal)
	if errors.Is(err, os.ErrNotExist) {
		// The draft was committed, or the user has deleted the local copy.
		os.Remove(journalPath)
		return nil
	}
	if err != nil || content.ClusterID != d.clusterID {
		return err
	}
	if s.data, err = openOwnFile(content.dataPath); err != nil {
		return err
	}
	logger = logger.With("path", content.Path, "cause", "an earlier mount ended before it had stored the file")
	directory, name := path.Split(content.Path)
	if content.dataPath == getDataPath(s.journal) {
		savedPath, err := s.saveCopy(name)
		logLocalCopy(logger, savedPath, err)
	}
	// Other machines may have renamed the base or its directory. A deleted one is found only by its path.
	basePath := cowstore.JoinInodePath(content.Base.Inode, "")
	if base, err := client.StatVersion(ctx, basePath, content.Base.Version); err == nil && content.Base.Inode != 0 {
		if content.Base.Path == content.Path {
			directory = path.Dir(base.Path)
		}
		content.Base.Path = basePath
	}
	recoveryPath := path.Join(directory, filename.FormatDiverted(name, string(save.LabelRecovery)))
	if _, err = client.Update(ctx, func(transaction *cowstore.Transaction) error {
		return content.writeFile(ctx, transaction, recoveryPath, s.data)
	}); err != nil {
		return err
	}
	logger.Warn("saved under another name", "saved_as", recoveryPath)
	return os.Remove(journalPath)
}

// claimSpool returns nil if the journal is another user's, or its mount is running. An empty one may not be locked yet.
func (d *Directory) claimSpool(journalPath string) *Spool {
	journal, err := openOwnFile(journalPath)
	if err != nil {
		return nil
	}
	if unix.Flock(int(journal.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil {
		if size, _ := journal.Seek(0, io.SeekEnd); size > 0 && d.slots.TryAcquire(1) {
			return &Spool{directory: d, journal: journal}
		}
	}
	journal.Close()
	return nil
}

// openOwnFile opens only a regular file of this user, because others can create files in a shared directory.
func openOwnFile(filePath string) (*os.File, error) {
	file, err := os.OpenFile(filePath, os.O_RDWR|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	var stat unix.Stat_t
	if unix.Fstat(int(file.Fd()), &stat) != nil || int(stat.Uid) != os.Geteuid() || stat.Mode&unix.S_IFMT != unix.S_IFREG {
		file.Close()
		return nil, &os.PathError{Op: "open", Path: filePath, Err: os.ErrPermission}
	}
	return file, nil
}

// writeFile adds a file with the content to transaction. data is the file at dataPath.
func (c *spoolContent) writeFile(
	ctx context.Context, transaction *cowstore.Transaction, filePath string, data io.ReaderAt,
) (err error) {
	var file *cowstore.File
	ranges, mode, ownership := c.ranges, cowstore.WithMode(c.Mode), cowstore.WithOwnership(c.Ownership)
	if c.baseSize > 0 {
		file, err = transaction.Clone(ctx, c.Base.Path, filePath, cowstore.SourceVersion(c.Base.Version), mode, ownership)
	} else {
		ranges = []cowstore.Range{{Length: c.size}}
		file, err = transaction.Create(ctx, filePath, mode, ownership)
	}
	if err == nil {
		err = errors.Join(file.Truncate(c.baseSize), file.Truncate(c.size))
	}
	buffer := make([]byte, copyBufferSize)
	for ; len(ranges) > 0 && err == nil; ranges = ranges[1:] {
		offset, length := ranges[0].Offset, ranges[0].Length
		_, err = io.CopyBuffer(io.NewOffsetWriter(file, offset), io.NewSectionReader(data, offset, length), buffer)
	}
	return err
}
