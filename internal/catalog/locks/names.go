package locks

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/lockrange"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// nameSilenceMargin is how long after two missed reports a holder's shared name locks stop counting. It is short
	// because their lapse only makes a save a conflict, whereas a new leader delays every mkdir for that long.
	nameSilenceMargin = 2 * time.Second
	// maxGatedNameCount bounds the names of one commit.
	maxGatedNameCount = 16
)

// lockedDirectory indexes what concerns the names in one directory.
type lockedDirectory struct {
	// identities are those of the locked names.
	identities map[uint64]struct{}
	// commits maps a channel that is closed when a commit ends to the name that the commit requires to be unlocked.
	commits map[chan struct{}]string
}

// GateNames admits a commit of lease if no other lease locks one of names, and delays the responses to new locks on
// them until done is called. Otherwise it returns a refusal.
func (s *Service) GateNames(
	ctx context.Context, lease uint64, names []*protocol.DirectoryName,
) (done func(), refusal, err error) {
	if err := limits.Check("number of names that a commit checks", len(names), maxGatedNameCount); err != nil {
		return nil, nil, err
	}
	t, err := s.getTerm(ctx)
	// A mount releases a name just after its close has returned.
	for deadline := s.scheduler.Now() + waitTimeout; err == nil; err = ctx.Err() {
		done, found := t.tryGateNames(lease, names)
		if done != nil {
			return done, nil, nil
		}
		hasEvicted, err := t.evictHolders(found.leases, nil)
		switch {
		case err != nil:
			return nil, nil, err
		case hasEvicted:
		case s.scheduler.Now() < deadline:
			s.scheduler.Wait(ctx, found.changed, recoveryPollInterval)
		case found.conflict == nil:
			return nil, nil, errcode.Unavailable.Errorf("%d leases have yet to report their locks", len(found.leases))
		default:
			// The commit's grants have not been checked yet, so the message names no path.
			return nil, errcode.Locked.Errorf("lease %d is creating a file there", found.conflict.Lease), nil
		}
	}
	return nil, nil, err
}

func (t *term) tryGateNames(lease uint64, names []*protocol.DirectoryName) (done func(), found blockers) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, name := range names {
		if found = t.findNameHolder(lease, name); found.conflict != nil {
			return nil, found
		}
	}
	if found.leases = t.listAwaitedNameHolders(); len(found.leases) > 0 {
		return nil, found
	}
	signals := make([]chan struct{}, len(names))
	for index, name := range names {
		signals[index] = make(chan struct{})
		t.editDirectory(name.Directory, func(d *lockedDirectory) { d.commits[signals[index]] = name.Name })
	}
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		for index, name := range names {
			t.editDirectory(name.Directory, func(d *lockedDirectory) { delete(d.commits, signals[index]) })
			close(signals[index])
		}
	}, found
}

// lookUpLockedName describes the name that set locks, after the commits that GateNames admitted before the lock.
func (t *term) lookUpLockedName(
	ctx context.Context, set *protocol.LockSet, wasLogged bool,
) (*protocol.SetLocksResponse, error) {
	for ended := t.findGatedCommit(set); ended != nil; ended = t.findGatedCommit(set) {
		if t.scheduler.Wait(ctx, ended, waitTimeout); ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	response := &protocol.SetLocksResponse{}
	return response, t.readAfterGrant(ctx, wasLogged, func(reader state.Reader) (err error) {
		response.NameReadTime = t.scheduler.WallTime().UnixNano()
		response.Name, err = lookUpName(ctx, reader, set)
		return err
	})
}

func (t *term) findGatedCommit(set *protocol.LockSet) <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for ended, name := range t.directories[set.Inode].commits {
		if name == "" || name == lockrange.GetName(set) {
			return ended
		}
	}
	return nil
}

// The remaining methods require the mutex.

// findNameHolder returns another lease's lock on name. A silent holder does not keep a directory from being removed.
func (t *term) findNameHolder(lease uint64, name *protocol.DirectoryName) blockers {
	identities := []uint64{lockrange.ComputeNameIdentity(name.Directory, name.Name)}
	if name.Name == "" {
		identities = slices.Sorted(maps.Keys(t.directories[name.Directory].identities))
	}
	for _, identity := range identities {
		file := t.files[identity]
		if file == nil {
			continue
		}
		for _, other := range slices.Sorted(maps.Keys(file.sets)) {
			if other != lease && (t.isResponsive(other) || name.Name != "" && file.exclusiveSets[other] != nil) {
				return blockers{[]uint64{other}, &protocol.LockInfo{Lease: other}, file.changed}
			}
		}
	}
	return blockers{}
}

// listAwaitedNameHolders returns the leases that may still report a shared name lock from an earlier term.
func (t *term) listAwaitedNameHolders() []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(t.unreported)), func(lease uint64) bool {
		return !t.isResponsive(lease)
	})
}

func (t *term) isResponsive(lease uint64) bool {
	return t.scheduler.Now() < t.holders[lease].responsiveUntil
}

func (t *term) markResponsive(h *holder, reportInterval time.Duration) {
	h.responsiveUntil = t.scheduler.Now() + 2*reportInterval + nameSilenceMargin
}

// indexName records whether the name of set, if it has one, has a holder.
func (t *term) indexName(set *protocol.LockSet) {
	if lockrange.GetName(set) == "" {
		return
	}
	t.editDirectory(set.Inode, func(d *lockedDirectory) {
		if d.identities[set.Identity] = struct{}{}; t.files[set.Identity] == nil {
			delete(d.identities, set.Identity)
		}
	})
}

func (t *term) editDirectory(inode uint64, edit func(*lockedDirectory)) {
	d, isKnown := t.directories[inode]
	if !isKnown {
		d = lockedDirectory{map[uint64]struct{}{}, map[chan struct{}]string{}}
		t.directories[inode] = d
	}
	if edit(&d); len(d.identities)+len(d.commits) == 0 {
		delete(t.directories, inode)
	}
}
