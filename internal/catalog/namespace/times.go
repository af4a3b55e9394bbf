package namespace

import (
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// stampChange advances file's change time, even if the leader's clock has not advanced.
func (e *editor) stampChange(file *protocol.FileInfo) {
	if e.level >= feature.Level2 {
		file.ChangedTime = max(e.caller.Time, file.ChangedTime+1)
	}
}

// stampVersion records the time of file's new version.
func (e *editor) stampVersion(file *protocol.FileInfo) {
	e.stampChange(file)
	file.CommitTime, e.lastStampedVersion = file.ChangedTime, file.Version
}

// touchParent advances the times of the directory in which child is linked or unlinked.
func (e *editor) touchParent(child *resolvedPath) { e.touchDirectory(child.getParent().getEntryKey()) }

func (e *editor) touchDirectory(key state.Key) {
	if e.level >= feature.Level2 {
		directory := entries.Get(e.tx, key)
		e.stampChange(directory)
		directory.ModifiedTime = directory.ChangedTime
		entries.Put(e.tx, key, directory)
		e.budget.chargeAttributes(directory)
	}
}
