package backup

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/atomicfile"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// level2MarkedSeparator precedes the file name in a logged path, in place of BackupRecord.IsMarked.
	level2MarkedSeparator = "/./"
	// maxClockSkew is tolerated between a leader and the file server.
	maxClockSkew = time.Minute
)

// getMarkerPath returns the file that names the last backup in the directory of record. It outlasts that backup, which
// an operator may move elsewhere.
func (s *Service) getMarkerPath(record *protocol.BackupRecord) string {
	return filepath.Join(filepath.Dir(record.Path), ".newest-"+s.options.ClusterID)
}

func (s *Service) markDirectory(written *protocol.BackupRecord) error {
	return atomicfile.Save(s.getMarkerPath(written), func(output io.Writer) error {
		_, err := io.WriteString(output, filepath.Base(written.Path))
		return err
	})
}

// newMarkedRecord returns the log entry for written, after markDirectory.
func newMarkedRecord(written *protocol.BackupRecord, level feature.Level) *protocol.BackupRecord {
	logged := proto.CloneOf(written)
	if logged.IsMarked = level >= feature.Level3; !logged.IsMarked {
		logged.Path = filepath.Dir(written.Path) + level2MarkedSeparator + filepath.Base(written.Path)
	}
	return logged
}

// checkSharedDirectory refuses a directory that never held newest, which may be nil. A backup there would let garbage
// collection free blocks of the newest one in the other replicas' directory.
func (s *Service) checkSharedDirectory(newest *protocol.BackupRecord) error {
	if newest == nil {
		return nil
	}
	if markedName, _ := os.ReadFile(s.getMarkerPath(newest)); string(markedName) >= filepath.Base(newest.Path) {
		return nil
	}
	_, err := os.Stat(newest.Path)
	if err == nil {
		return s.markDirectory(newest) // An earlier release has written the backup.
	}
	isMarked := newest.IsMarked || strings.Contains(newest.Path, level2MarkedSeparator)
	if !isMarked && hasDirectoryChangedSince(newest) {
		return nil // An earlier release has written the backup, and it was moved away.
	}
	return fmt.Errorf("the leader's backup directory is not the one that received the last backup: %w", err)
}

// hasDirectoryChangedSince is false for a mount point or an unshared directory that was last modified before the time
// in the name of record.
func hasDirectoryChangedSince(record *protocol.BackupRecord) bool {
	writeTime, parseError := time.Parse(fileTimeLayout+fileSuffix, record.Path[strings.LastIndex(record.Path, "-")+1:])
	info, err := os.Stat(filepath.Dir(record.Path))
	return parseError == nil && err == nil && info.ModTime().After(writeTime.Add(-maxClockSkew))
}
