package raftlog

import (
	"errors"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/slotfile"
)

const (
	localStateFileName = "REPLICA"
	// maxLocalStateSize holds the generations of several hundred addresses.
	maxLocalStateSize = 32 << 10
)

func (l *Log) loadLocalState(contents *Contents) (err error) {
	l.localState = slotfile.File{
		FS: l.options.FS, Path: l.options.FS.PathJoin(l.options.Directory, localStateFileName),
		SlotSize: min(l.options.SegmentSize, maxLocalStateSize),
	}
	if contents.LocalState, err = l.localState.Load(); errors.Is(err, errcode.Corrupt) {
		contents.Freshness = Stale
		return nil
	}
	return err
}

// WriteLocalState durably replaces Contents.LocalState. The marker covers it from the next Write on.
func (l *Log) WriteLocalState(encoded []byte) error { return l.localState.Save(encoded) }
