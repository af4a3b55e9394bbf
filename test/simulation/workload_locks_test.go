package simulation

import (
	"errors"
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

const lockTimeout = 3 * time.Second

// startLockers has several clients compete for the lock of one file. They exit afterwards, because a client that has
// used a lock reports twice a second until its lease ends.
func (s *simulation) startLockers() {
	path, laterStart := s.pickExistingPath(workDirectory), s.drawLockerDelay()
	for range 3 + s.Random.IntN(3) {
		s.runTemporaryClient(func(o *operation) {
			o.hotPath = path
			s.sleepWithinFaultPhase(o.process, pickRandom(s.Random, 0, 0, laterStart))
			for count := 0; count < 3 && s.Now() < s.faultDeadline; count++ {
				o.checkLockError(o.holdLock())
			}
		})
	}
}

// drawLockerDelay often exceeds the silence after which a shared lock lapses, and lease_ttl.
func (s *simulation) drawLockerDelay() time.Duration {
	return s.DrawDuration(pickRandom(s.Random, 10*time.Second, getSettings().LeaseTTL), 3*getSettings().LeaseTTL)
}

// holdLock locks a file, and commits under the lock if it is exclusive.
func (o *operation) holdLock() error {
	file, err := o.library.Stat(o.ctx, o.hotPath)
	if err != nil {
		return err
	}
	lock := o.library.NewLock(file, cowstore.LockOptions{})
	defer lock.Close()
	hold := &lockHold{
		pin: o.pin, identity: file.Identity, mode: pickRandom(o.Random, cowstore.LockShared, cowstore.LockExclusive),
		requestTime: o.Now(),
	}
	ctx, cancel := o.process.WithTimeout(o.ctx, lockTimeout)
	defer cancel()
	if _, err := lock.Acquire(ctx, hold.mode, cowstore.Range{}); ctx.Err() != nil {
		return errcode.Locked
	} else if err != nil {
		return err
	}
	o.oracle.locks.checkGrant(hold)
	defer func() { hold.isReleased = true }()
	if hold.mode == cowstore.LockShared {
		o.disturbHolder()
		return nil
	}
	return o.commitUnderLock(lock, hold)
}

func (o *operation) commitUnderLock(lock *cowstore.Lock, hold *lockHold) error {
	c, err := o.beginCommit()
	if err != nil {
		return err
	}
	defer c.transaction.Abort()
	defer o.releasePins()
	c.expectEffect(func(fileTable) error { return hold.checkNotSuperseded() })
	if err := c.editWithForce(); err != nil {
		return err
	}
	if err := c.transaction.RequireLocks(lock); err != nil {
		return err
	}
	o.disturbHolder()
	if o.DrawBool(0.2) {
		// As if the commit were overtaken by the release. Unlike after an expiry, its transaction is still open.
		hold.isReleased = true
		_ = lock.Close()
		o.process.Sleep(lockTimeout)
	}
	err = c.commitOnce()
	o.countEventIf(err == nil, eventLockedCommit)
	o.countEventIf(c.isRefused && hold.isSuperseded && !hold.isReleased, eventLapsedCommitRefused)
	if hold.isReleased && errors.Is(err, cowstore.ErrLockLost) {
		o.countEventIf(hold.isSuperseded, eventReleasedCommitRefused)
		return nil
	}
	return err
}

// disturbHolder lets time pass, during which the holder may be paused and the leader may change.
func (o *operation) disturbHolder() {
	if o.DrawBool(0.1) {
		o.transferLeadership()
	}
	if o.DrawBool(0.15) {
		o.process.SetPaused(true)
		o.Schedule(min(o.drawLockerDelay(), o.faultDeadline-o.Now()), func() { o.process.SetPaused(false) })
	}
	o.process.Sleep(o.DrawDuration(10*time.Millisecond, lockTimeout))
}

func (o *operation) checkLockError(err error) {
	o.logf("%s: lock: error=%v", o.process.Name, err)
	switch errcode.Classify(err) {
	case errcode.LockLost:
		o.checkError(errcode.LeaseExpired.Errorf("an exclusive lock lapsed: %s", err.Error()))
	case errcode.Locked:
	default:
		o.checkError(err)
	}
}
