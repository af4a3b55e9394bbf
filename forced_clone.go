package cowstore

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// A clone with Force inherits its source's attributes only if it creates the file. The catalog has no such condition,
// so each attempt requires the state that it expects, and a conflict corrects the expectation.

// maxLostRaceCount keeps other writers of their paths from starving the clones of one Commit.
const maxLostRaceCount = 8

// destinationState is what a Commit expects at the path of a clone with Force. A version of 0 means absence.
type destinationState struct {
	// isPredicted means that the next attempt requires expectedVersion. isForced means that it accepts any state.
	isPredicted, isForced bool
	expectedVersion       Version
	// committedVersion is the last known version of the path before the commit.
	committedVersion Version
	// isCorrected means that a conflict has shown what the earlier operations of the commit do to the path.
	isCorrected bool
}

// predictDestination sets f.destination, if f is a clone with Force that follows the operations earlier.
func (f *File) predictDestination(ctx context.Context, earlier []operation) error {
	if !f.options.isClone || !f.options.force || f.destination.isPredicted || f.destination.isForced {
		return nil
	}
	t, source := f.transaction, findOrigin(earlier, f.options.path)
	if source.isWritten {
		f.destination.isForced = true
		return nil
	}
	entry, err := t.client.lookUpOrigin(ctx, source)
	if err != nil {
		return err
	}
	version := Version(entry.GetVersion())
	if version != 0 && t.lostRaceCount >= maxLostRaceCount {
		f.destination.isForced = true
		return nil
	}
	if source.path == f.options.path {
		f.destination.committedVersion = version
	}
	if version == 0 && source.isRestored && source.path != "" {
		for deleted, err := range t.client.History(ctx, source.path) {
			if errcode.IsTransient(err) {
				return err
			}
			version = deleted.Version
			break
		}
	}
	f.destination.isPredicted, f.destination.expectedVersion = true, version
	return nil
}

// correctDestination follows a conflict at a predicted path, which had the version current before the commit.
func (f *File) correctDestination(current Version) {
	t, d := f.transaction, &f.destination
	switch {
	case current != d.committedVersion:
		// The same writer may have changed the other paths, and each attempt would reveal only one of them.
		if t.lostRaceCount++; t.lostRaceCount <= maxLostRaceCount {
			for _, other := range t.listFiles() {
				if other != f && !other.destination.isCorrected {
					other.destination = destinationState{}
				}
			}
		}
		isForced := current != 0 && t.lostRaceCount >= maxLostRaceCount
		*d = destinationState{isPredicted: !isForced, isForced: isForced, expectedVersion: current, committedVersion: current}
	case d.expectedVersion != 0:
		d.expectedVersion, d.isCorrected = 0, true
	default:
		*d = destinationState{isForced: true, isCorrected: true}
	}
}
