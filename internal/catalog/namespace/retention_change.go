package namespace

import (
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
)

// maxMeasuredErasureCount bounds the versions and deletions that are measured, to a few seconds of reads from a disk.
const maxMeasuredErasureCount = 200_000

// erasure sums the history that a shorter retention would retire.
type erasure struct {
	reader state.Reader
	// limit bounds the sum of the counts, and isPartial tells that there is more.
	limit                       int
	isPartial                   bool
	versionCount, deletionCount int
	sizeBytes                   uint64
}

// checkRetentionChange refuses updated if, in the next epoch, it would retire anything that the current settings keep.
func checkRetentionChange(reader state.Reader, updated settings.Settings, limit int) error {
	current, nextEpoch := GetSettings(reader), GetEpoch(reader)+1
	firstEpoch := max(retiredBefore.Get(reader), computeRetiredBefore(current, nextEpoch))
	endEpoch := computeRetiredBefore(updated, nextEpoch)
	if endEpoch <= firstEpoch {
		return nil
	}
	erased := &erasure{reader: reader, limit: limit}
	erased.addEpochs(firstEpoch, endEpoch)
	if erased.versionCount+erased.deletionCount == 0 {
		return nil
	}
	qualifier := ""
	if erased.isPartial {
		qualifier = "more than "
	}
	return errcode.Conflict.Errorf("lowering retention from %s to %s would erase %s%d earlier versions and %d deleted "+
		"files or directories for good, with %s in all: add --force to do that",
		units.FormatDuration(current.Retention), units.FormatDuration(updated.Retention), qualifier,
		erased.versionCount, erased.deletionCount, units.FormatSize(int64(erased.sizeBytes)))
}

// addEpochs adds what was superseded or deleted in [firstEpoch, endEpoch).
func (e *erasure) addEpochs(firstEpoch, endEpoch uint64) {
	for key, task := range purgeQueue.tasks.Scan(e.reader, state.NewKey(firstEpoch), state.NewKey(endEpoch)) {
		if task.Kind == catalogpb.Task_PURGE_VERSION {
			e.addVersion(key.Uint64(1))
		}
		if task.Kind == catalogpb.Task_PURGE_TRASH_ENTRY {
			e.addDeletion(task.Key)
		}
		if e.isPartial {
			return
		}
	}
	after := searchRecords(e.reader, func(record *catalogpb.ChangeRecordTasks) bool { return record.Epoch >= firstEpoch })
	for _, record := range changeTasks.Scan(e.reader, newRecordKey(after), nil) {
		if record.Epoch >= endEpoch || e.isPartial {
			return
		}
		for _, version := range record.SupersededVersions {
			e.addVersion(version)
		}
		for _, key := range record.DeletedEntries {
			e.addDeletion(key)
		}
	}
}

// admitItem reports whether another version or deletion may be measured.
func (e *erasure) admitItem() bool {
	e.isPartial = e.versionCount+e.deletionCount >= e.limit
	return !e.isPartial
}

func (e *erasure) addVersion(version uint64) {
	if isVersionRetained(e.reader, version) && e.admitItem() {
		e.versionCount++
		e.sizeBytes = addSaturated(e.sizeBytes, GetVersionRoot(e.reader, version).GetSize())
	}
}

// addDeletion skips an entry that has been restored.
func (e *erasure) addDeletion(trashKey state.Key) {
	if row := trash.Get(e.reader, trashKey); row != nil && e.admitItem() {
		e.deletionCount++
		e.sizeBytes = addSaturated(e.sizeBytes, getUsage(e.reader, row.File).getBytes())
	}
}
