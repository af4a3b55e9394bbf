package simulation

import (
	"context"
	"math"
	"syscall"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// maxDamageCount keeps one copy of every block, which is the condition of promise 1.
const maxDamageCount = block.ReplicaCount - 1

// trapOperation calls inject in place of an upcoming disk operation of one kind, and reports whether there was one.
func (f *fault) trapOperation(server *blockServer, kind storetest.OperationKind, inject func() error) bool {
	target, fired := pickRandom(f.Random, server.disks...), sched.NewSignal()
	skipCount := f.Random.IntN(4)
	if kind == indexFlush {
		// The number of tables that a flush writes depends on earlier compactions.
		skipCount = 0
	}
	target.trap = func(actual storetest.OperationKind) error {
		if actual != kind {
			return nil
		}
		if skipCount--; skipCount >= 0 {
			return nil
		}
		target.trap = nil
		f.control.Notify(fired)
		return inject()
	}
	defer func() { target.trap = nil }()
	return f.control.Wait(context.Background(), fired, min(2*time.Hour, f.faultDeadline-f.Now()))
}

// crashAtOperation cuts the power in the middle of a store's work, which tears the writes that are not yet synced.
func (f *fault) crashAtOperation(kind storetest.OperationKind) bool {
	return f.reserveServer(func(server *blockServer) bool {
		hasCrashed := f.trapOperation(server, kind, func() error {
			server.cutPower()
			return nil
		})
		if hasCrashed {
			f.holdFault(f.drawOutage())
			server.startProcess()
		}
		return hasCrashed
	})
}

// failSync takes a store offline, so that it is declared lost. It returns with its data after a restart.
func (f *fault) failSync() bool {
	return f.reserveServer(func(server *blockServer) bool {
		hasFailed := f.trapOperation(server, storetest.Sync, func() error { return syscall.EIO })
		if hasFailed {
			f.holdFault(f.drawOutage())
			f.restartServer(server, func() {})
		}
		return hasFailed
	})
}

// fillDisk fails the writes to segments and to the spool, with or without the file system reporting that it is full.
func (f *fault) fillDisk() bool {
	return f.reserveServer(func(server *blockServer) bool {
		target, hasRefused := pickRandom(f.Random, server.disks...), false
		target.isFull.Store(f.DrawBool(0.5))
		target.trap = func(kind storetest.OperationKind) error {
			if kind != storetest.Write && kind != storetest.Create {
				return nil
			}
			hasRefused = true
			return syscall.ENOSPC
		}
		f.holdFault(f.drawRuleDuration())
		target.trap = nil
		target.isFull.Store(false)
		return hasRefused
	})
}

// restartServer calls changeDisks at the end of an outage, so that the oracle sees the change at once.
func (f *fault) restartServer(server *blockServer, changeDisks func()) {
	server.cutPower()
	f.holdFault(f.drawOutage())
	changeDisks()
	server.startProcess()
}

// newDamageFault returns a fault that destroys data on one server. It counts as damage until each block that it
// destroyed is on three members again.
func newDamageFault(destroyData func(*fault, *blockServer) bool) func(*fault) bool {
	return func(f *fault) bool {
		return len(f.oracle.storage.damages) < maxDamageCount && f.reserveServer(func(server *blockServer) bool {
			damage := f.oracle.storage.beginDamage(server.name)
			f.countEventIf(len(f.oracle.storage.damages) == maxDamageCount, eventDoubleDamage)
			hasEffect := destroyData(f, server)
			f.control.Go(func() { f.waitForRepair(server, damage) })
			return hasEffect
		})
	}
}

func (f *fault) waitForRepair(server *blockServer, damage *damageRecord) {
	f.control.Sleep(f.DrawDuration(10*time.Minute, 4*time.Hour))
	for !server.scrubStores() || !f.oracle.storage.isRepaired(damage, f.countMemberCopies) {
		f.control.Sleep(30 * time.Minute)
	}
	f.logf("the damage to %s is repaired", server.name)
	f.oracle.storage.endDamage(damage)
}

// countMemberCopies counts the servers that hold a block on a store whose adopted role is member. That role may be
// stale, but a store adopts the role of former member before it serves any listing that can lead to its release.
func (s *simulation) countMemberCopies(key block.Key) (count int) {
	for _, server := range s.blockServers {
		for index, view := range server.views {
			if replica, _ := server.stores[index].GetReplica(key.Partition); replica.IsMember && view.holdsBlock(key) {
				count++
				break
			}
		}
	}
	return count
}

// scrubStores stands in for the scrubber, whose default period is longer than a run. It reports whether all of the
// server's corruption is now detected.
func (b *blockServer) scrubStores() bool {
	for _, opened := range b.stores {
		if !b.process.IsRunning() || b.hasHungDisk || opened.Err() != nil {
			return false
		}
		for _, replica := range opened.ListReplicas() {
			mustSucceed(opened.Scrub(replica.Partition, block.Key{}, math.MaxInt64))
		}
	}
	b.inspectStores()
	// A trap may have cut the power during a scrub's index flush. A server that was shut down has no stores.
	return b.process.IsRunning() || len(b.stores) == 0
}

func (f *fault) corruptDisk(server *blockServer) bool {
	pickRandom(f.Random, server.disks...).corruptSegments(f.Random)
	return true
}

func (f *fault) restoreOldDisk(server *blockServer) bool {
	index := f.Random.IntN(len(server.disks))
	image := server.disks[index].Crash(nil)
	f.holdFault(f.DrawDuration(10*time.Minute, 10*time.Hour))
	f.restartServer(server, func() { server.disks[index] = newDisk(image) })
	return true
}

func (f *fault) emptyDisk(server *blockServer) bool {
	f.restartServer(server, func() { server.disks[f.Random.IntN(len(server.disks))] = newDisk(storetest.NewDisk()) })
	return true
}

// deleteIndex forces a rebuild from the segments, which loses the rows of any corrupt records.
func (f *fault) deleteIndex(server *blockServer) bool {
	f.restartServer(server, func() {
		target := pickRandom(f.Random, server.disks...)
		panicOnError(target.RemoveAll(indexDirectory))
		if f.DrawBool(0.5) {
			target.corruptSegments(f.Random)
		}
	})
	return true
}
