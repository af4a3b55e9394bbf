package backup

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/timbrel-animation/cowstore/internal/base/atomicfile"
	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/catalog/audit"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// syncSize bounds the dirty pages of a backup, whose writeback would stall the Raft log on the same disk.
const syncSize = 2 << 20

// saveBackup writes an increment if the schedule's newest backup can have one, and otherwise a full backup. It pauses
// for half of the time, and adds what it reads and writes to processedBytes.
func (s *Service) saveBackup(
	ctx context.Context, reader state.Reader, schedule *protocol.BackupSchedule, processedBytes *atomic.Uint64,
) (*protocol.BackupRecord, error) {
	writeTime := s.options.Scheduler.WallTime().UTC().Format(fileTimeLayout)
	name := s.formatNamePrefix(reader.Revision()) + writeTime + fileSuffix
	written := &protocol.BackupRecord{
		Path: filepath.Join(schedule.Directory, name), Revision: reader.Revision(), Epoch: namespace.GetEpoch(reader),
	}
	pacer := flow.NewPacer(s.options.Scheduler)
	content := backupContent{reader: reader, observeStep: func(byteCount int) error {
		processedBytes.Add(uint64(byteCount))
		return pacer.Pause(ctx)
	}}
	if parent := newestTable.Get(reader, singletonKey); parent != nil && state.GetLevel(reader) >= feature.Level3 {
		isSaved, err := s.saveIncrement(ctx, written, content, parent, schedule.KeepCount)
		if isSaved || ctx.Err() != nil {
			return written, err
		} else if err != nil {
			s.options.Logger.Warn("writing a full catalog backup in place of an incremental one", "error", err)
		}
	}
	return written, s.saveContent(ctx, written, content)
}

func (s *Service) saveIncrement(
	ctx context.Context, written *protocol.BackupRecord, content backupContent, parent *protocol.BackupRecord,
	keepCount uint32,
) (isSaved bool, err error) {
	parentName := filepath.Base(parent.Path)
	chain, err := openChain(filepath.Dir(written.Path), parentName, s.options.ClusterID)
	defer chain.close()
	if err != nil || !chain.canGrow(keepCount) {
		return false, err
	}
	for _, export := range chain.exports {
		if content.exportStart, err = audit.SkipExport(observedStream{export.Read, content.observeStep}); err != nil {
			return false, err
		}
	}
	content.parentName, content.chain = parentName, chain.contents
	if err := s.saveContent(ctx, written, content); err != nil {
		return false, err
	}
	// The chain still lacks the ranges below this export's start.
	inherited := slices.DeleteFunc(slices.Clone(parent.MissingAuditRanges),
		func(sequences *protocol.AuditRange) bool { return sequences.Last >= content.exportStart })
	written.MissingAuditRanges = append(inherited, written.MissingAuditRanges...)
	return true, nil
}

// saveContent writes written.Path, and sets written.MissingAuditRanges.
func (s *Service) saveContent(ctx context.Context, written *protocol.BackupRecord, content backupContent) error {
	return atomicfile.Save(written.Path, func(output io.Writer) (err error) {
		written.MissingAuditRanges, err = s.writeBackup(ctx, &syncingWriter{file: output.(*os.File)}, content)
		return err
	})
}

// syncingWriter syncs its file after each syncSize bytes.
type syncingWriter struct {
	file         *os.File
	unsyncedSize int
}

func (w *syncingWriter) Write(data []byte) (int, error) {
	byteCount, err := w.file.Write(data)
	if w.unsyncedSize += byteCount; err == nil && w.unsyncedSize >= syncSize {
		w.unsyncedSize, err = 0, w.file.Sync()
	}
	return byteCount, err
}
