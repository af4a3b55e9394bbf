package mount

import (
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/mount/save"
	"github.com/timbrel-animation/cowstore/internal/mount/spool"
)

const (
	defaultAppendCommitDelay = 2 * time.Second
	recoveryRetryInterval    = time.Second
)

// publisher performs the actions of the inodes' state machines (package save).
type publisher struct {
	*volume
	spools            *spool.Directory
	stagingBudget     *semaphore.Weighted
	appendCommitDelay time.Duration
}

// saveRun performs the actions of one event.
type saveRun struct {
	*publisher
	inode *kernelInode
	// modify is the change of the event, if it has one.
	modify func(*draft) error
	// sharedMemory is the content of a NAME-shm whose commit has failed.
	sharedMemory []byte
	// divertedReader is the version from which the inode has been reopened. The cache update of that rebase keeps it open
	// while the inode's mutex is held.
	divertedReader *cowstore.Reader
}

// runEvent performs the actions that begin with first, and returns the result of their event. It requires n's mutex.
func (p *publisher) runEvent(n *kernelInode, first save.Action) error {
	return p.runChange(n, first, nil)
}

// runChange is runEvent for an event that changes the draft by modify.
func (p *publisher) runChange(n *kernelInode, first save.Action, modify func(*draft) error) error {
	run, action := saveRun{publisher: p, inode: n, modify: modify}, first
	for action.Kind != save.Reply {
		action = action.Complete(run.performAction(action))
	}
	return action.Err
}

func (r *saveRun) performAction(action save.Action) (err error) {
	switch n := r.inode; action.Kind {
	case save.CreateDraft:
		n.draft, err = r.newDraft(n)
	case save.ResolveCommit:
		err = n.draft.resolveCommit()
	case save.ApplyChange:
		err = r.modify(n.draft)
	case save.AcceptChange:
		err = r.acceptChange(n)
	case save.UpdateSize:
		n.info.Size = n.draft.size
	case save.Commit:
		err = r.commitDraft()
	case save.DetectConflict:
		err = r.detectConflict(n)
	case save.Divert:
		r.divertInode(n, action.Label, action.Diversion)
	case save.Discard:
		r.discardDraft(action.Err)
	case save.Reopen:
		err = r.reopenFile(action)
	case save.RepeatTruncation:
		err = n.draft.truncate(0)
	case save.RepeatAppends:
		err = n.draft.appendRanges(r.divertedReader, action.Diversion.Appends)
	case save.ReportAppendFailure:
		r.logger.Error("appends were not published", "path", r.inodes.getPath(n), "error", action.Err)
	case save.ScheduleAppendCommit:
		r.scheduleAppendCommit(n)
	case save.ScheduleRetry:
		r.retryInBackground(n)
	case save.ReleaseContent:
		r.releaseContent(n)
	default:
		panic(fmt.Sprintf("perform action of inode %d: unknown kind=%d", n.id, action.Kind))
	}
	return err
}

func (p *publisher) scheduleAppendCommit(n *kernelInode) {
	time.AfterFunc(p.appendCommitDelay, func() {
		defer p.lockBetweenAppends(n)()
		// The event logs its failure.
		_ = p.runEvent(n, n.save.FireAppendTimer())
	})
}

// retryInBackground repeats a commit until the catalog answers. A handle of its own keeps the draft alive, and visible
// to shutDown.
func (p *publisher) retryInBackground(n *kernelInode) {
	handle := p.attachHandle(n, false)
	id := p.files.addHandle(handle)
	go func() {
		for willRetry := true; willRetry; {
			select {
			case <-p.unmounting:
				return
			case <-time.After(recoveryRetryInterval):
			}
			n.mutex.Lock()
			err := p.runEvent(n, n.save.FireRetryTimer())
			willRetry = n.save.NeedsRetry()
			if n.mutex.Unlock(); err != nil {
				p.logger.Error("recovery failed", "path", p.inodes.getPath(n), "will_retry", willRetry, "error", err)
			}
		}
		p.releaseAndLog(handle)
		p.files.removeHandle(id)
	}()
}

func (p *publisher) releaseContent(n *kernelInode) {
	n.dropDraft()
	n.setReader(nil)
	p.pins.setInodePins(n, 0)
	p.failedDatabaseFiles.Delete(n)
	n.failedSharedMemory = nil
}

// shutDown saves the drafts of the files that are still open under recovery names, and refuses further writes to them.
func (p *publisher) shutDown() error {
	close(p.unmounting)
	var group errgroup.Group
	for _, handle := range p.files.listHandles() {
		group.Go(func() error {
			n := handle.inode
			p.writeBackMappings(n)
			defer p.lockBetweenAppends(n)()
			return p.runEvent(n, n.save.Unmount())
		})
	}
	return group.Wait()
}

// saveEnvironment is the save.Environment of an inode.
type saveEnvironment struct {
	*volume
	inode *kernelInode
}

// DescribeContent implements save.Environment.
func (e saveEnvironment) DescribeContent() save.Content {
	info, d := &e.inode.info, e.inode.draft
	if d == nil {
		return save.Content{Version: info.Version, BaseVersion: info.Version, Size: info.Size, BaseSize: info.Size}
	}
	return save.Content{
		Version: info.Version, BaseVersion: d.baseVersion, Size: d.size, BaseSize: d.changes.baseSize,
		HasAppends: len(d.changes.appends) > 0, HasEditedAppends: d.changes.hasEditedAppends, IsUnresolved: d.isUnresolved,
		IsResolvedAsCommitted: d.changes.followsResolvedCommit && len(d.changes.ranges) == 0,
	}
}

// CheckLocks implements save.Environment.
func (e saveEnvironment) CheckLocks() error {
	_, lapse := e.locks.listRequiredLocks(e.inode)
	return lapse
}

// IsDatabaseFile implements save.Environment.
func (e saveEnvironment) IsDatabaseFile(processID int) bool {
	return e.isDatabaseFile(e.inode, processID)
}

// IsUnmounting implements save.Environment.
func (v *volume) IsUnmounting() bool {
	select {
	case <-v.unmounting:
		return true
	default:
		return false
	}
}

// Now implements save.Environment.
func (saveEnvironment) Now() time.Time { return time.Now() }
