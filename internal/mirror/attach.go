package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func newForeignChangeError(changedPath string) error {
	return &ConflictError{changedPath, fmt.Sprintf(
		"%q in the destination has a change that this mirror did not write", changedPath)}
}

// attachDestination takes a state that is absent, of another source, or flagged. It gives the destination one that is
// none of those, if that overwrites nothing or Overwrites allows it. now is the source's time.
func (m *Mirror) attachDestination(ctx context.Context, state *protocol.MirrorState, now int64) error {
	root, next := m.options.Path, m.newPhase(state)
	update := &protocol.MirrorUpdate{Generation: state.Generation, State: next}
	switch {
	case m.options.Overwrites && !m.isAttached:
		next.Position = &protocol.MirrorPoint{Time: now}
		if state.SourceCluster == m.source.id {
			next.Position.Revision = state.Position.Revision
		}
		err := m.commitOperations(ctx, newDirectoryRemoval(m.stagingPath), update)
		m.isAttached = err == nil
		return err
	case state.Generation == 0 && m.isAttached:
		return &ConflictError{root, fmt.Sprintf("the mirror of %q has been removed from the destination", root)}
	case state.Generation == 0:
		if err := m.checkEmpty(ctx); err != nil {
			// Another worker may have written it.
			return cmp.Or(m.checkGeneration(ctx, 0), err)
		}
		// The row detects changes only from now on, so the next phase checks again.
		next.Position.Time, next.ForeignPath, next.ForeignScope = now, root, root
		return m.commitOperations(ctx, newDirectoryRemoval(m.stagingPath), update)
	case state.SourceCluster != m.source.id:
		return &ConflictError{root, fmt.Sprintf("%q in the destination is a mirror of another cluster, %q",
			root, state.SourceCluster)}
	}
	operations, err := m.checkUndone(ctx, state)
	if err != nil {
		return cmp.Or(m.checkGeneration(ctx, state.Generation), err)
	}
	for len(operations) > maxOperationsPerStagingCommit {
		part := operations[:maxOperationsPerStagingCommit]
		if err := m.commitOperations(ctx, part, &protocol.MirrorUpdate{Generation: state.Generation}); err != nil {
			return err
		}
		operations = operations[len(part):]
	}
	next.Target, next.Snapshots = state.Target, state.Snapshots
	return m.commitOperations(ctx, operations, update)
}

// checkEmpty requires that the destination has nothing, or an empty directory, at the path.
func (m *Mirror) checkEmpty(ctx context.Context) error {
	root := m.options.Path
	top, err := m.destinationTree.findPath(ctx, root)
	if top == nil {
		return err
	}
	if !isDirectory(top) {
		return newForeignChangeError(root)
	}
	children, err := m.destinationTree.listDirectories(ctx, []string{root})
	if len(children[root]) > 0 {
		return newForeignChangeError(children[root][0].Path)
	}
	return err
}

// checkUndone requires that the destination is at the position again, apart from the times of its directories. It
// returns the operations that reset those.
func (m *Mirror) checkUndone(ctx context.Context, state *protocol.MirrorState) ([]*protocol.Operation, error) {
	if state.Position.View == nil {
		err := m.checkEmpty(ctx)
		if errcode.Classify(err) == errcode.Conflict && state.ForeignPath != m.options.Path {
			err = newForeignChangeError(state.ForeignPath)
		}
		return nil, err
	}
	diff, err := diffClusters(ctx, m.destinationTree, m.newSourceReader(state.Position.View), state.ForeignScope)
	if isViewError(err) {
		return nil, newForeignChangeError(state.ForeignPath)
	} else if err != nil {
		return nil, err
	}
	var operations []*protocol.Operation
	var changedPaths []string
	for _, pair := range diff.pairs {
		if isDirectory(pair.old) && isDirectory(pair.new) && hasSameAttributes(pair.old, pair.new) {
			operations = append(operations, newAttributeChange(pair.new.Path, pair))
		} else {
			changedPaths = append(changedPaths, cmp.Or(pair.old, pair.new).Path)
		}
	}
	containsFirstChange := func(changed string) bool { return limits.ContainsPath(changed, state.ForeignPath) }
	switch {
	case len(changedPaths) == 0:
		return operations, nil
	case slices.ContainsFunc(changedPaths, containsFirstChange):
		return nil, newForeignChangeError(state.ForeignPath)
	}
	return nil, newForeignChangeError(slices.MinFunc(changedPaths, strings.Compare))
}

// Remove makes the destination an ordinary directory, and stops the mirror's workers. It needs no source, whose
// snapshot of the position expires.
func Remove(ctx context.Context, destination *Cluster, root string) error {
	root, err := cleanRoot(root)
	if err == nil {
		err = destination.requireLevel(ctx)
	}
	m := &Mirror{options: Options{Path: root}, destination: destination}
	for isFirst := true; err == nil; isFirst = false {
		var state *protocol.MirrorState
		switch state, err = m.readState(ctx); {
		case err != nil:
		case state.Generation == 0 && isFirst:
			err = errcode.NotFound.Errorf("%q is not the destination of a mirror", m.options.Path)
		case state.Generation == 0:
			return nil
		default:
			err = m.commitOperations(ctx, newDirectoryRemoval(protocol.GetMirrorStagingPath(root)),
				&protocol.MirrorUpdate{Generation: state.Generation, RemovesState: true})
			if errors.Is(err, errSuperseded) {
				err = nil
			}
		}
	}
	return err
}
