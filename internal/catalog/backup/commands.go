package backup

import (
	"path/filepath"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/gc"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

var (
	scheduleTable = state.NewTable[protocol.BackupSchedule](160) // singletonKey; absent until one is set
	newestTable   = state.NewTable[protocol.BackupRecord](161)   // singletonKey
	singletonKey  = state.NewKey(0)

	setScheduleCommand  = state.NewIdempotentCommand[protocol.BackupSchedule, protocol.Empty](160, "SetBackupSchedule")
	recordBackupCommand = state.NewCommand[protocol.BackupRecord, protocol.Empty](161, "RecordBackup")
)

// RegisterCommands adds the commands of scheduled backups to machine.
func RegisterCommands(machine *state.Machine) {
	setScheduleCommand.Register(machine, applySetSchedule)
	recordBackupCommand.Register(machine, applyRecordBackup)
}

func applySetSchedule(tx *state.Tx, schedule *protocol.BackupSchedule) (*protocol.Empty, error) {
	newestTable.Delete(tx, singletonKey)
	if schedule.Directory == "" {
		if state.GetLevel(tx) >= feature.Level2 {
			// An empty row turns the local backups off too.
			scheduleTable.Put(tx, singletonKey, &protocol.BackupSchedule{})
		} else {
			scheduleTable.Delete(tx, singletonKey)
		}
		gc.SetReleaseLimit(tx, 0)
		return nil, nil
	}
	scheduleTable.Put(tx, singletonKey, schedule)
	// Revision 1 precedes every cycle, so none is released before the first backup.
	gc.SetReleaseLimit(tx, 1)
	return nil, nil
}

func applyRecordBackup(tx *state.Tx, record *protocol.BackupRecord) (*protocol.Empty, error) {
	isScheduled := filepath.Dir(record.Path) == scheduleTable.Get(tx, singletonKey).GetDirectory()
	if !isScheduled || record.Revision < newestTable.Get(tx, singletonKey).GetRevision() {
		return nil, errcode.Conflict.Errorf("backup %s was superseded while it was written", record.Path)
	}
	newestTable.Put(tx, singletonKey, record)
	gc.SetReleaseLimit(tx, record.Revision)
	return nil, nil
}
