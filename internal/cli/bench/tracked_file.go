package bench

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"sync"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/cli/synthetic"
)

// trackedFile derives the expected content of every version of a file from the acknowledged commits, which concurrent
// writers report in any order.
type trackedFile struct {
	path string

	mutex sync.Mutex
	// writes is sorted by versions, which has the version that committed each one.
	writes   synthetic.Content
	versions []cowstore.Version
	// pending maps each commit in flight, by a channel that is closed when it returns, to its base version.
	pending           map[chan struct{}]cowstore.Version
	hasUnknownOutcome bool
}

func newTrackedFile(created file, version cowstore.Version) *trackedFile {
	return &trackedFile{
		path:     created.path,
		writes:   slices.Clip(created.content),
		versions: slices.Repeat([]cowstore.Version{version}, len(created.content)),
		pending:  map[chan struct{}]cowstore.Version{},
	}
}

// trackCommit calls commit, which applies writes to the file, and records its outcome.
func (f *trackedFile) trackCommit(
	base cowstore.Version, writes []synthetic.Write, commit func() (cowstore.CommitResult, error),
) error {
	returned := make(chan struct{})
	defer close(returned)
	f.mutex.Lock()
	f.pending[returned] = base
	f.mutex.Unlock()

	result, err := commit()

	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.pending, returned)
	if err != nil {
		f.hasUnknownOutcome = f.hasUnknownOutcome || errors.Is(err, cowstore.ErrOutcomeUnknown)
		return err
	}
	// Only an append has a shift, and it has one write.
	writes[0].Offset, writes[0].Shift = writes[0].Offset+result.AppendShift, result.AppendShift
	version := result.Files[0].Version
	index := f.countWrites(version)
	f.writes = slices.Insert(f.writes, index, writes...)
	f.versions = slices.Insert(f.versions, index, slices.Repeat([]cowstore.Version{version}, len(writes))...)
	return nil
}

func (f *trackedFile) countWrites(version cowstore.Version) int {
	return sort.Search(len(f.versions), func(index int) bool { return f.versions[index] > version })
}

func (f *trackedFile) getAcknowledgedVersion() cowstore.Version {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.versions[len(f.versions)-1]
}

// hasPendingCommits reports whether getContent would wait.
func (f *trackedFile) hasPendingCommits(version cowstore.Version) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, base := range f.pending {
		if base < version {
			return true
		}
	}
	return false
}

// getContent returns what an existing version must hold. It first waits for the commits that may have produced it.
// Later commits have higher versions, so they never change the returned prefix of writes.
func (f *trackedFile) getContent(version cowstore.Version) (synthetic.Content, error) {
	f.mutex.Lock()
	pending := maps.Clone(f.pending)
	f.mutex.Unlock()
	for returned, base := range pending {
		if base < version {
			<-returned
		}
	}

	f.mutex.Lock()
	defer f.mutex.Unlock()
	count := f.countWrites(version)
	switch {
	case f.hasUnknownOutcome:
		return nil, fmt.Errorf("%s cannot be checked, because a commit to it has an unknown outcome", f.path)
	case count == 0 || f.versions[count-1] != version:
		return nil, fmt.Errorf("%w: %s has version=%d, which no acknowledged commit produced",
			synthetic.ErrMismatch, f.path, version)
	}
	return f.writes[:count:count], nil
}
