package mirror

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// maxStagingCommitSize keeps a commit of large attributes within the catalog's limit on steps.
	maxStagingCommitSize = 2 << 20
	// retryConcurrency bounds the tasks that a publisher runs because no worker has.
	retryConcurrency = 16
)

// publisher ends a step. Each of its commits applies only if the row is the one that its last has left.
type publisher struct {
	*step
	state *protocol.MirrorState
	// hasTreesPath means that treesPath is this publisher's own.
	hasTreesPath bool
}

func (p *publisher) getTreesPath() string { return path.Join(p.stepPath, "trees") }

// publishStep makes the destination show the target, in one commit. The staged snapshots precede it.
func (p *publisher) publishStep(ctx context.Context) error {
	for _, snapshot := range p.state.Snapshots {
		if p.livePaths[snapshot.SourceId] == "" {
			if err := p.publishStagedSnapshot(ctx, snapshot); err != nil {
				return err
			}
		}
	}
	err := p.publishPairs(ctx, p.pairs, false)
	if errors.Is(err, errcode.LimitExceeded) {
		err = p.publishPairs(ctx, p.pairs, true)
	}
	if errors.Is(err, errcode.LimitExceeded) {
		var pairs []entryPair
		if pairs, err = p.listReplacement(ctx); err == nil {
			err = p.publishPairs(ctx, pairs, true)
		}
	}
	return err
}

// listReplacement returns pairs that replace the lowest directory which contains all changes by a new one.
func (p *publisher) listReplacement(ctx context.Context) ([]entryPair, error) {
	var top string
	for _, pair := range p.pairs {
		for _, changed := range [...]*entry{pair.old, pair.new} {
			if changed != nil && pair.isDifference() {
				top = limits.FindCommonAncestor(cmp.Or(top, changed.Path), changed.Path)
			}
		}
	}
	top = cmp.Or(top, p.options.Path)
	p.options.Logger.Info("replacing a directory that has too many changes for one commit", "path", top)
	pairs, err := p.listAdditions(ctx, p.target, top)
	if err != nil {
		return nil, err
	}
	old, err := p.destinationTree.findPath(ctx, top)
	if old != nil {
		pairs = append(pairs, entryPair{old: old})
	}
	if err != nil || top == p.options.Path {
		return pairs, err
	}
	parent, err := p.target.findPath(ctx, path.Dir(top))
	return append(pairs, entryPair{old: parent, new: parent}), err
}

// publishPairs returns errcode.LimitExceeded, with the path unchanged, if one commit cannot hold the last operations.
func (p *publisher) publishPairs(ctx context.Context, pairs []entryPair, stagesDirectories bool) error {
	builder, err := p.buildOperations(ctx, pairs, stagesDirectories)
	if err != nil {
		return err
	}
	removedPath := p.stagingPath
	if p.options.Follows {
		removedPath = p.stepPath // Each change of "/" would revoke the copies that mounts have of it.
	}
	operations := append(builder.final, newDirectoryRemoval(removedPath)...)
	if err := p.checkOperationCount(operations); err != nil {
		return err
	}
	if err := p.stageOperations(ctx, builder.staged); err != nil {
		return err
	}
	next := p.newPhase(p.state)
	next.Position, next.RequiresSnapshot = p.state.Target, false
	update := &protocol.MirrorUpdate{Generation: p.state.Generation, State: next}
	for _, snapshot := range p.state.Snapshots {
		live := proto.CloneOf(snapshot)
		live.Path = p.livePaths[snapshot.SourceId]
		update.CreatedSnapshots = append(update.CreatedSnapshots, live)
	}
	return p.commitOperations(ctx, operations, update)
}

// checkOperationCount saves sending a commit that the catalog would refuse for its size.
func (p *publisher) checkOperationCount(operations []*protocol.Operation) error {
	if err := limits.Check("number of operations in one commit", len(operations), p.operationLimit); err != nil {
		return err
	}
	request := &protocol.CommitRequest{Operations: operations}
	return limits.Check("size of a commit request in bytes", request.SizeVT(), limits.MaxCommitSize)
}

func (p *publisher) publishStagedSnapshot(ctx context.Context, snapshot *protocol.MirrorSnapshot) error {
	pairs, err := p.listSnapshot(ctx, snapshot)
	if err != nil {
		return err
	}
	update := &protocol.MirrorUpdate{}
	if len(pairs) > 0 {
		builder, err := p.buildOperations(ctx, pairs, true)
		if err == nil {
			err = p.stageOperations(ctx, builder.staged)
		}
		if err != nil {
			return err
		}
		staged := proto.CloneOf(snapshot)
		staged.StagedPath = builder.stagedPaths[snapshot.Path]
		update.CreatedSnapshots = []*protocol.MirrorSnapshot{staged}
	}
	update.State = proto.CloneOf(p.state)
	update.State.Snapshots = slices.DeleteFunc(update.State.Snapshots, func(other *protocol.MirrorSnapshot) bool {
		return other.SourceId == snapshot.SourceId
	})
	p.hasTreesPath = false // The next tree replaces this one, which only the snapshot needs.
	return p.replaceState(ctx, nil, update)
}

// replaceState commits operations and update.State, with a new generation.
func (p *publisher) replaceState(
	ctx context.Context, operations []*protocol.Operation, update *protocol.MirrorUpdate,
) error {
	update.Generation, update.State.Generation = p.state.Generation, p.drawIdentifier()
	err := p.commitOperations(ctx, operations, update)
	if err == nil {
		p.state, p.latestState = update.State, update.State
	}
	return err
}

// stageOperations commits operations in parts. Its first call fences any earlier publisher, and removes its trees.
func (p *publisher) stageOperations(ctx context.Context, operations []*protocol.Operation) error {
	if !p.hasTreesPath && len(operations) > 0 {
		update := &protocol.MirrorUpdate{State: proto.CloneOf(p.state)}
		if err := p.replaceState(ctx, newDirectoryRemoval(p.getTreesPath()), update); err != nil {
			return err
		}
		p.hasTreesPath = true
	}
	for len(operations) > 0 {
		count := 0
		for size := 0; count < min(len(operations), maxOperationsPerStagingCommit) && size < maxStagingCommitSize; count++ {
			// A path costs the catalog a step for each component.
			size += operations[count].SizeVT() + 4*len(operations[count].Path)
		}
		update := &protocol.MirrorUpdate{Generation: p.state.Generation}
		if err := p.commitOperations(ctx, operations[:count], update); err != nil {
			return err
		}
		operations = operations[count:]
	}
	return nil
}

func (p *publisher) buildOperations(
	ctx context.Context, pairs []entryPair, stagesDirectories bool,
) (*operationBuilder, error) {
	files, err := p.findContents(ctx, pairs)
	if err != nil {
		return nil, err
	}
	builder := &operationBuilder{
		temporaryPath:     path.Join(p.getTreesPath(), formatIdentifier(p.drawIdentifier())),
		stagesDirectories: stagesDirectories,
		newWrite: func(pair entryPair) *protocol.WriteFile {
			holder := files[p.getContentPath(p.contents.byRoot[decodeRoot(pair.new)])]
			current := files[pair.old.GetPath()]
			if current.GetRoot().GetFamily() != holder.Root.Family {
				return newWrite(holder.Root, holder)
			}
			// A quota charges the replaced version only for the bytes that the new one does not share.
			write := newWrite(holder.Root, current)
			write.UploadedBytes = p.findUploadedBytes(holder)
			return write
		},
	}
	builder.addPairs(pairs)
	return builder, nil
}

// findContents returns the destination's files that have the contents of pairs, and those that they replace. It stages
// the contents that are missing.
func (p *publisher) findContents(ctx context.Context, pairs []entryPair) (map[string]*entry, error) {
	var paths []string
	var contents []*fileContent
	for _, pair := range pairs {
		if pair.needsContent() {
			needed := p.contents.byRoot[decodeRoot(pair.new)]
			if contents, paths = append(contents, needed), append(paths, p.getContentPath(needed)); pair.old != nil {
				paths = append(paths, pair.old.Path)
			}
		}
	}
	for isRetry := false; ; isRetry = true {
		files, err := p.knownFiles.findPaths(ctx, paths)
		isListed := map[*fileContent]bool{}
		missing := slices.DeleteFunc(slices.Clone(contents), func(needed *fileContent) bool {
			file, wasListed := files[p.getContentPath(needed)], isListed[needed]
			isListed[needed] = true
			return wasListed || isFile(file) && int64(file.Root.Size) == needed.root.Size
		})
		if err != nil || len(missing) == 0 {
			return files, err
		}
		if isRetry {
			return nil, errcode.Internal.Errorf("the destination lacks the content of %q at %q",
				missing[0].path, p.getContentPath(missing[0]))
		}
		group := sched.NewGroup(p.scheduler, retryConcurrency)
		for _, retried := range p.bundleFamilies(groupByFamily(missing)) {
			group.Go(func() error { return p.stageTask(ctx, p.state.Generation, retried, new(atomic.Int64)) })
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
	}
}
