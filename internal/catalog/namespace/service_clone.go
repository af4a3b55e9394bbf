package namespace

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// cloneBatchSize bounds the bytes of one batch of a directory clone, whose entries may have large attributes.
const cloneBatchSize = 1 << 20

type cloneKey struct {
	user        string
	transaction uint64
	number      uint32
}

func newCloneKey(user string, attempt *protocol.Attempt) cloneKey {
	return cloneKey{user: user, transaction: attempt.GetTransaction(), number: attempt.GetNumber()}
}

// cloneRun is a directory clone in progress on this replica. outcome is set before done is closed.
type cloneRun struct {
	done    chan struct{}
	outcome Outcome
}

// CloneDirectory copies a directory as of one revision. The copy outlives the request's deadline, and a resent request
// waits for it, so that a directory of any size can be cloned with a fixed timeout.
func (s *Service) CloneDirectory(
	ctx context.Context, request *protocol.CloneDirectoryRequest,
) (*protocol.CommitResult, error) {
	if err := validatePaths(request.SourcePath, request.Path); err != nil {
		return nil, err
	}
	caller := s.newCaller(ctx)
	key := newCloneKey(caller.User, request.Attempt)
	stored, isRunning := s.cloneRuns.LoadOrStore(key, &cloneRun{done: make(chan struct{})})
	run := stored.(*cloneRun)
	if !isRunning {
		run.outcome.Result, run.outcome.Err = s.runDirectoryClone(context.WithoutCancel(ctx), caller, request)
		s.counters.countResult(run.outcome.Result)
		s.cloneRuns.Delete(key)
		close(run.done)
	}
	if !s.options.Scheduler.Wait(ctx, run.done, sched.NoTimeout) {
		return nil, errcode.OutcomeUnknown.Errorf("clone of %q is still running", request.SourcePath)
	}
	return run.outcome.Result, run.outcome.Err
}

func (s *Service) runDirectoryClone(
	ctx context.Context, caller *catalogpb.Caller, request *protocol.CloneDirectoryRequest,
) (*protocol.CommitResult, error) {
	database := s.options.Database
	begun, err := beginCloneCommand.Propose(ctx, database, &catalogpb.BeginDirectoryClone{
		Caller: caller, Attempt: request.Attempt,
	})
	if err != nil || begun.Result != nil {
		return begun.GetResult(), err
	}
	finish := &catalogpb.FinishDirectoryClone{Caller: caller, Request: request, Inode: begun.Inode}
	// The snapshot is taken after the clone's observed epoch is in force, so none of its current versions is purged.
	err = database.Read(ctx, func(reader state.Reader) error {
		source, target, err := findCloneSource(reader, caller, request)
		if err != nil {
			finish.Refusal = newPathRefusal(reader, request.Path, err)
			return nil
		}
		finish.Source, finish.Usage = source, directoryUsage.Get(reader, state.NewKey(source.Inode))
		finish.LogicalBytes = finish.Usage.GetLogicalBytes()
		copier := &treeCopier{database: database, batch: &catalogpb.ExtendDirectoryClone{Caller: caller, Inode: begun.Inode}}
		return copier.copyTree(ctx, reader, source.Inode, measurePath(target.names))
	})
	code := errcode.Classify(err)
	if code == errcode.Aborted || code == errcode.LimitExceeded || code == errcode.QuotaExceeded {
		finish.Refusal = newRefusal(err)
	} else if err != nil {
		return nil, err
	}
	finish.Caller = s.newCaller(ctx) // The change log has the time at which the copy becomes visible.
	return finishCloneCommand.Propose(ctx, database, finish)
}

// findCloneSource also checks the destination, so that a clone which cannot be linked fails before it copies.
func findCloneSource(
	reader state.Reader, caller *catalogpb.Caller, request *protocol.CloneDirectoryRequest,
) (*protocol.FileInfo, *resolvedPath, error) {
	request, err := authorizeDirectoryClone(reader, caller, request)
	if err != nil {
		return nil, nil, err
	}
	source, err := resolveDirectory(reader, loadCallerPermissions(reader, caller), request.SourcePath)
	if err != nil {
		return nil, nil, err
	}
	target, err := resolvePath(reader, request.Path)
	if err != nil {
		return nil, nil, err
	}
	added := getUsage(reader, source.file)
	return source.file, target, cmp.Or(target.checkPrecondition(nil), checkAddition(reader, target.names, added),
		checkUserMetadata(reader, caller.User, getUserUsage(reader, caller.User).MetadataBytes+added.metadataBytes))
}

// treeCopier fills a detached directory breadth first, so that one batch spans many small directories.
type treeCopier struct {
	database  *state.Database
	batch     *catalogpb.ExtendDirectoryClone
	batchSize int
	// batchExtents has the extent of each entry of batch.
	batchExtents []pathExtent
	// pending lists the directories that have been created and not yet filled.
	pending []directoryPair
}

type directoryPair struct {
	source, destination uint64
	// extent is that of the destination's path.
	extent pathExtent
}

func (c *treeCopier) copyTree(ctx context.Context, reader state.Reader, sourceInode uint64, extent pathExtent) error {
	c.pending = []directoryPair{{source: sourceInode, destination: c.batch.Inode, extent: extent}}
	for len(c.pending) > 0 {
		directory := c.pending[0]
		c.pending = c.pending[1:]
		for name, file := range scanDirectory(reader, directory.source, "") {
			entry := &catalogpb.ClonedEntry{Parent: directory.destination, Name: name, Source: file}
			extent := directory.extent.addNames(name)
			if err := extent.checkLimits(); err != nil {
				return err
			}
			if file.Type == directoryType {
				entry.Usage = directoryUsage.Get(reader, state.NewKey(file.Inode))
				entry.LogicalBytes = entry.Usage.GetLogicalBytes()
			}
			c.batchExtents = append(c.batchExtents, extent)
			c.batch.Entries, c.batchSize = append(c.batch.Entries, entry), c.batchSize+proto.Size(entry)
			if len(c.batch.Entries) >= batchRowCount || c.batchSize >= cloneBatchSize {
				if err := c.flushBatch(ctx); err != nil {
					return err
				}
			}
		}
		if len(c.pending) == 0 && len(c.batch.Entries) > 0 {
			if err := c.flushBatch(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *treeCopier) flushBatch(ctx context.Context) error {
	response, err := extendCloneCommand.Propose(ctx, c.database, c.batch)
	if err != nil {
		return err
	}
	for index, entry := range c.batch.Entries {
		if entry.Source.Type == directoryType {
			c.pending = append(c.pending, directoryPair{
				source: entry.Source.Inode, destination: response.Inodes[index], extent: c.batchExtents[index],
			})
		}
	}
	c.batch.Entries, c.batchExtents, c.batchSize = nil, nil, 0
	return nil
}
