package simulation

import (
	"syscall"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// failReads makes reads of intact records return EIO or a flipped bit. It is no damage: the oracle requires every
// copy to survive it. Each record fails once, so a client's retry succeeds even if no other copy is left.
func (f *fault) failReads() bool {
	return f.reserveServer(func(server *blockServer) bool {
		index, failedReads := f.Random.IntN(len(server.disks)), map[uint32]bool{}
		server.views[index].hasTransientErrors = true
		server.disks[index].SetReadFault(func(data []byte) error {
			checksum := block.ComputeCRC(data)
			if failedReads[checksum] {
				return nil
			}
			failedReads[checksum] = true
			if f.DrawBool(0.5) {
				return syscall.EIO
			}
			data[f.Random.IntN(len(data))] ^= 1
			return nil
		})
		f.holdFault(f.drawRuleDuration())
		server.disks[index].SetReadFault(nil)
		server.scrubStores()
		server.views[index].hasTransientErrors = false
		return len(failedReads) > 0
	})
}

// hangSystemCalls blocks the reads and the hole punches of one disk, while the server's other tasks run. A write cannot
// hang here, because its waiters block on a channel that the scheduler does not see.
func (f *fault) hangSystemCalls() bool {
	return f.reserveServer(func(server *blockServer) bool {
		index, hasHung := f.Random.IntN(len(server.disks)), false
		target, end := server.disks[index], min(f.Now()+f.drawOutage(), f.faultDeadline)
		blockCaller := func([]byte) error {
			if f.Now() < end {
				hasHung = true
				server.process.Sleep(end - f.Now())
			}
			return nil
		}
		target.SetReadFault(blockCaller)
		target.trap = func(kind storetest.OperationKind) error {
			if kind != storetest.Punch {
				return nil
			}
			return blockCaller(nil)
		}
		server.hasHungDisk = true
		f.control.Sleep(end - f.Now())
		target.SetReadFault(nil)
		target.trap, server.hasHungDisk = nil, false
		if server.stores[index].Err() != nil {
			// The stall detector has taken the store offline.
			f.restartServer(server, func() {})
		}
		return hasHung
	})
}
