package mirror

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/client/session"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// step is the plan of one phase that has a target. Each worker computes its own, from the same views.
type step struct {
	*Mirror
	phase uint64
	// latestState is the row that the last run of the step began with, or that its publisher has committed since.
	latestState *protocol.MirrorState
	target      *treeReader
	pairs       []entryPair
	// livePaths has the path in the target of each snapshot that has the target's revision, by its ID in the source.
	livePaths map[uint64]string
	contents  *contentSet
	families  [][]*fileContent
	// The tasks from independentTaskCount on wait for the others.
	tasks                []task
	independentTaskCount int
	// existingPaths are those of the contents that need no task.
	existingPaths []string
	knownFiles    *fileCache
	pins          []*session.Pin
}

func (m *Mirror) newSourceReader(view *protocol.View) *treeReader {
	return &treeReader{cluster: m.source, root: m.options.Path, view: view}
}

func (m *Mirror) newSnapshotReader(snapshot *protocol.MirrorSnapshot) *treeReader {
	view := &protocol.View{Revision: snapshot.Revision, Snapshot: snapshot.SourceId, Path: snapshot.Path}
	return &treeReader{cluster: m.source, root: snapshot.Path, view: view}
}

// planStep takes a state with a target, whose view is nil for the present. The caller releases the result.
func (m *Mirror) planStep(ctx context.Context, state *protocol.MirrorState) (*step, error) {
	s := &step{Mirror: m, phase: state.Phase, target: m.newSourceReader(state.Target.View)}
	s.knownFiles = &fileCache{reader: m.destinationTree, files: map[string]*entry{}}
	// A pin keeps a snapshot that expires or is removed during the step.
	s.pinSnapshot(state.Position.GetView().GetSnapshot())
	s.pinSnapshot(state.Target.View.GetSnapshot())
	for _, snapshot := range state.Snapshots {
		s.pinSnapshot(snapshot.SourceId)
	}
	err := s.findPairs(ctx, state)
	if err == nil {
		err = s.contents.addPairs(ctx, s.pairs)
	}
	if err == nil {
		err = s.planSnapshots(ctx, state)
	}
	if err == nil {
		s.families = groupByFamily(slices.Collect(maps.Values(s.contents.byRoot)))
		err = s.splitLargeFiles(ctx, s.families)
	}
	if err != nil {
		s.releasePins()
		return nil, err
	}
	for _, needed := range s.contents.byRoot {
		if needed.existingPath != "" {
			s.existingPaths = append(s.existingPaths, needed.existingPath)
		}
	}
	s.tasks, s.independentTaskCount = s.listTasks(s.families)
	return s, nil
}

func (s *step) pinSnapshot(id uint64) {
	if id != 0 && !s.isStalled() {
		s.pins = append(s.pins, s.source.session.PinVersion(&entry{Version: id}))
	}
}

// releasePins accepts a nil step.
func (s *step) releasePins() {
	if s != nil {
		for _, pin := range s.pins {
			pin.Release()
		}
	}
}

func (s *step) findPairs(ctx context.Context, state *protocol.MirrorState) error {
	if state.Position.GetView() == nil {
		diff, err := diffClusters(ctx, s.destinationTree, s.target, s.options.Path)
		if err == nil {
			s.pairs, s.contents = diff.pairs, newContentSet(nil, diff)
		}
		return err
	}
	var changes []*protocol.MirrorChange
	isLogComplete := true
	after := min(s.getQuietRevision(state), state.Target.Revision)
	for page, err := range s.source.scanChanges(ctx, s.options.Path, after, state.Target.Revision) {
		if isCursorInvalid(err) {
			changes, isLogComplete = nil, false
		} else if changes = append(changes, page.GetChanges()...); err != nil {
			return err
		}
	}
	position := s.newSourceReader(state.Position.View)
	diff, err := diffViews(ctx, position, s.target, changes, isLogComplete)
	if err != nil {
		return err
	}
	if s.pairs, s.contents = diff.pairs, newContentSet(position, diff); isLogComplete {
		s.contents.addLineage(changes)
	}
	return nil
}

func (s *step) planSnapshots(ctx context.Context, state *protocol.MirrorState) error {
	var inodes []uint64
	for _, snapshot := range state.Snapshots {
		if snapshot.Revision == state.Target.Revision {
			inodes = append(inodes, snapshot.Directory)
		}
	}
	directories, err := s.target.findInodes(ctx, inodes)
	if err != nil {
		return err
	}
	s.livePaths = map[uint64]string{}
	for _, snapshot := range state.Snapshots {
		if directory := directories[snapshot.Directory]; directory != nil && snapshot.Revision == state.Target.Revision {
			s.livePaths[snapshot.SourceId] = directory.Path
		} else if _, err := s.listSnapshot(ctx, snapshot); err != nil {
			return err
		}
	}
	return nil
}

// listSnapshot is listAdditions for a snapshot. It returns nothing if that has been removed.
func (s *step) listSnapshot(ctx context.Context, snapshot *protocol.MirrorSnapshot) ([]entryPair, error) {
	reader := s.newSnapshotReader(snapshot)
	pairs, err := s.listAdditions(ctx, reader, snapshot.Path)
	if failure, ok := errors.AsType[*viewError](err); ok && failure.view == reader.view && errors.Is(err, errcode.Stale) {
		return nil, nil
	}
	return pairs, err
}

// listAdditions returns the pairs that create the tree at top from nothing, and adds their contents to the step.
func (s *step) listAdditions(ctx context.Context, reader *treeReader, top string) ([]entryPair, error) {
	entries, err := reader.listTree(ctx, top)
	if err != nil {
		return nil, err
	}
	pairs := make([]entryPair, len(entries))
	for index, added := range entries {
		pairs[index].new = added
	}
	return pairs, s.contents.addPairs(ctx, pairs)
}
