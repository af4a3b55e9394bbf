package store

import (
	"github.com/timbrel-animation/cowstore/internal/base/atomicfile"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

// GetLevel returns the feature level that the store has durably recorded as its format version.
func (s *Store) GetLevel() feature.Level {
	return max(s.identity.level, feature.Level(s.raisedLevel.Load()))
}

// RaiseLevel records level, unless the store has reached it. A release that does not support level then refuses to open
// the store. Calls must not be concurrent.
func (s *Store) RaiseLevel(level feature.Level) error {
	if level <= s.GetLevel() {
		return nil
	}
	raised := s.identity
	raised.level = level
	if err := writeIdentity(s.options, raised); err != nil {
		return err
	}
	if err := atomicfile.SyncDirectory(s.options.FS.OpenDir, s.options.Directory); err != nil {
		return err
	}
	s.raisedLevel.Store(uint32(level))
	return nil
}
