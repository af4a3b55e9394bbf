package namespace

import (
	"bytes"
	"time"

	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// stampChange advances file's change time, even if the leader's clock has not advanced.
func (e *editor) stampChange(file *protocol.FileInfo) {
	if e.level < feature.Level2 {
		return
	}
	if file.ChangedTime == 0 {
		e.findCharge(file.Owner).adoptedBytes += measureMetadata(file)
	}
	file.ChangedTime = max(e.caller.Time, file.ChangedTime+1)
}

// stampVersion records the time of file's new version.
func (e *editor) stampVersion(file *protocol.FileInfo) {
	e.stampChange(file)
	file.CommitTime, e.lastStampedVersion = file.ChangedTime, file.Version
}

// touchParent advances the times of the directory in which child is linked or unlinked.
func (e *editor) touchParent(child *resolvedPath) { e.touchDirectory(child.getParent().getEntryKey()) }

// touchDirectory writes the row once for consecutive changes to one directory, or from feature level 3 on to two, as
// renames make them.
func (e *editor) touchDirectory(key state.Key) {
	isTouched := bytes.Equal(key, e.touchedKeys[0]) || e.level >= feature.Level3 && bytes.Equal(key, e.touchedKeys[1])
	if e.level >= feature.Level2 && !isTouched {
		e.touchedKeys = [...]state.Key{bytes.Clone(key), e.touchedKeys[0]}
		directory := e.deferTouch(key)
		if directory == nil {
			directory = entries.Get(e.tx, key)
			e.advanceTimes(key, directory)
		}
		e.touchedOwnerships = [...]*protocol.Ownership{directory.Ownership, e.touchedOwnerships[0]}
		e.budget.chargeAttributes(directory)
	}
}

// advanceTimes changes and stores directory, which is the row at key.
func (e *editor) advanceTimes(key state.Key, directory *protocol.FileInfo) {
	previousChangedTime, previousModifiedTime := directory.ChangedTime, directory.ModifiedTime
	e.stampChange(directory)
	directory.ModifiedTime = directory.ChangedTime
	if isSameSecond(previousChangedTime, directory.ChangedTime) &&
		isSameSecond(previousModifiedTime, directory.ModifiedTime) && !e.hasSnapshotSince(directory.StartRevision) {
		e.overwriteTimes(key, directory)
	} else {
		e.putEntry(key, directory)
	}
}

func isSameSecond(left, right int64) bool { return left/int64(time.Second) == right/int64(time.Second) }
