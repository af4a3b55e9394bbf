package store

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/base/atomicfile"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

// GetLevel returns the feature level that the store has durably recorded as its format version.
func (d *disk) GetLevel() feature.Level {
	return max(d.identity.level, feature.Level(d.raisedLevel.Load()))
}

// RaiseLevel records level, unless the store has reached it. A release that does not support level then refuses to open
// the store.
func (d *disk) RaiseLevel(level feature.Level) error {
	if level <= d.GetLevel() {
		return nil
	}
	if err := d.levelLock.Acquire(context.Background()); err != nil {
		return err
	}
	defer d.levelLock.Release()
	if level <= d.GetLevel() {
		return nil
	}
	raised := d.identity
	raised.level = level
	if err := writeIdentity(d.options, raised); err != nil {
		return err
	}
	if err := atomicfile.SyncDirectory(d.options.FS.OpenDir, d.options.Directory); err != nil {
		return err
	}
	d.raisedLevel.Store(uint32(level))
	return nil
}
