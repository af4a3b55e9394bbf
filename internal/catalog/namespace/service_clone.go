package namespace

import (
	"cmp"
	"context"
	"iter"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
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
	if request.View != nil {
		if err := s.requireLevel3(ctx, "a clone of the past"); err != nil {
			return nil, err
		}
	} else if request.ReplacesDirectory {
		return nil, errcode.InvalidArgument.Errorf("replaces_directory requires a view")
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
		if err == nil {
			err = s.checkRollback(reader, request)
		}
		if err != nil {
			finish.Refusal = newPathRefusal(reader, request.Path, err)
			return nil
		}
		finish.Source, finish.Usage = source.root, source.getUsage(source.root.Inode)
		finish.LogicalBytes = finish.Usage.GetLogicalBytes()
		copier := &treeCopier{database: database, batch: &catalogpb.ExtendDirectoryClone{Caller: caller, Inode: begun.Inode}}
		return copier.copyTree(ctx, source, measurePath(target.names))
	})
	if err == nil && finish.Refusal == nil && request.ReplacesDirectory {
		err = database.Read(ctx, func(reader state.Reader) error { return checkTreeUnlocked(reader, request.Path) })
	}
	code := errcode.Classify(err)
	if code == errcode.Aborted || code == errcode.LimitExceeded || code == errcode.QuotaExceeded ||
		code == errcode.Locked {
		finish.Refusal = newRefusal(err)
	} else if err != nil {
		return nil, err
	}
	finish.Caller = s.newCaller(ctx) // The change log has the time at which the copy becomes visible.
	return finishCloneCommand.Propose(ctx, database, finish)
}

// cloneSource is the tree that a clone copies.
type cloneSource struct {
	root *protocol.FileInfo
	// scanDirectory yields nil for names that the directory does not have.
	scanDirectory func(directory uint64) iter.Seq2[string, *protocol.FileInfo]
	getUsage      func(directory uint64) *catalogpb.Usage
}

// findCloneSource also checks the destination, so that a clone which cannot be linked fails before it copies.
func findCloneSource(
	reader state.Reader, caller *catalogpb.Caller, request *protocol.CloneDirectoryRequest,
) (*cloneSource, *resolvedPath, error) {
	request, err := authorizeDirectoryClone(reader, caller, request)
	if err != nil {
		return nil, nil, err
	}
	loadSource := loadCurrentSource
	if request.View != nil {
		loadSource = loadPastSource
	}
	source, err := loadSource(reader, loadCallerPermissions(reader, caller), request)
	if err != nil {
		return nil, nil, err
	}
	target, err := resolveCloneTarget(reader, request)
	if err == nil && request.ReplacesDirectory {
		err = checkTreeUnlocked(reader, request.Path)
	}
	if err != nil {
		return nil, nil, err
	}
	added := decodeUsage(source.getUsage(source.root.Inode))
	added.metadataBytes += measureMetadata(source.root)
	return source, target, cmp.Or(checkReplacement(reader, target.names, getUsage(reader, target.file), added),
		checkUserMetadata(reader, caller.User, getUserUsage(reader, caller.User).MetadataBytes+added.metadataBytes))
}

func loadCurrentSource(
	reader state.Reader, permissions access.Permissions, request *protocol.CloneDirectoryRequest,
) (*cloneSource, error) {
	source, err := resolveDirectory(reader, permissions, request.SourcePath)
	if err != nil {
		return nil, err
	}
	return &cloneSource{
		root: source.file,
		scanDirectory: func(directory uint64) iter.Seq2[string, *protocol.FileInfo] {
			return scanDirectory(reader, directory, "")
		},
		getUsage: func(directory uint64) *catalogpb.Usage { return directoryUsage.Get(reader, state.NewKey(directory)) },
	}, nil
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

func (c *treeCopier) copyTree(ctx context.Context, source *cloneSource, extent pathExtent) error {
	c.pending = []directoryPair{{source: source.root.Inode, destination: c.batch.Inode, extent: extent}}
	for len(c.pending) > 0 {
		directory := c.pending[0]
		c.pending = c.pending[1:]
		for name, file := range source.scanDirectory(directory.source) {
			if file == nil {
				continue
			}
			entry := &catalogpb.ClonedEntry{Parent: directory.destination, Name: name, Source: file}
			extent := directory.extent.addNames(name)
			if err := extent.checkLimits(); err != nil {
				return err
			}
			if file.Type == directoryType {
				entry.Usage = source.getUsage(file.Inode)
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
