package state

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

const (
	prefetchWorkerCount = 8
	// prefetchQueueLength exceeds the number of commits in one batch of the log.
	prefetchQueueLength = 16384
	// minBacklogLength exceeds the commits that a leader admits at once.
	minBacklogLength = 2048
	// A large command delays all others, so it is prefetched in a state of any size.
	largeCommandSize = 32 << 10
	// So is every command while the applier has been busy for over two thirds of the last loadPeriod.
	loadPeriod = 100 * time.Millisecond
)

// RegisterPrefetch sets a function that reads the rows which the command will probably need. It only fills the row
// cache. The applier may get the same Request, which read must neither modify nor keep.
func (c Command[Request, Response]) RegisterPrefetch(machine *Machine, read func(Reader, *Request)) {
	machine.prefetcher.handlers[c.id] = func(encoded []byte) {
		_ = machine.catchDamage(errcode.Unavailable, func() error {
			snapshot := machine.storage.acquireView()
			defer snapshot.release()
			snapshot.isPrefetch = true
			request := decodeCommand[Request](encoded)
			read(snapshot, request)
			machine.prefetcher.decoded.keepRequest(encoded, request)
			return nil
		})
	}
}

// Prefetch starts to load the rows of a command that will probably be applied. It does not block.
func (m *Machine) Prefetch(command []byte) {
	p := m.prefetcher
	hasHandler := len(command) > 0 && p.handlers[command[0]] != nil
	if hasHandler && (p.isEnabled.Load() || p.isApplierBusy.Load() || len(command) >= largeCommandSize) {
		select {
		case p.commands <- command:
		default:
		}
	}
}

// prefetchBacklog prefetches a batch of the log that a replica replays after a restart, or of one that it lags behind.
// No Prefetch preceded the first, and the second overflowed the queue.
func (m *Machine) prefetchBacklog(commands [][]byte) {
	if len(commands) >= minBacklogLength {
		for _, command := range commands {
			m.Prefetch(command)
		}
	}
}

// prefetchCommand loads the rows of a command that is part of another entry.
func (m *Machine) prefetchCommand(command []byte) {
	if prefetch := m.prefetcher.handlers[command[0]]; prefetch != nil {
		prefetch(command[1:])
	}
}

// adjustPrefetch enables the prefetch for a state that has outgrown the write buffer. For a smaller one, it costs more
// CPU time than it saves (journal/metadata-scale.md).
func (m *Machine) adjustPrefetch() {
	m.storedSize.Store(m.db.Metrics().Total().TablesSize)
	m.prefetcher.isEnabled.Store(m.GetStoredSize() > int64(m.storage.bufferSize/2))
}

// prefetcher reads rows in parallel while the log replicates their commands. Commands apply one at a time, so each
// would otherwise wait for the reads of all before it.
type prefetcher struct {
	handlers                 map[uint8]func(encoded []byte)
	isEnabled, isApplierBusy atomic.Bool
	commands                 chan []byte
	decoded                  decodedCommands
	workers                  sync.WaitGroup

	// These belong to the applier.
	periodStart time.Time
	busyTime    time.Duration
}

// recordBatch takes the time at which the applier began the batch that it has just finished.
func (p *prefetcher) recordBatch(startTime time.Time) {
	now := time.Now()
	p.busyTime += now.Sub(startTime)
	if elapsed := now.Sub(p.periodStart); elapsed >= loadPeriod {
		p.isApplierBusy.Store(p.busyTime > elapsed/3*2)
		p.periodStart, p.busyTime = now, 0
	}
}

func startPrefetcher() *prefetcher {
	p := &prefetcher{handlers: map[uint8]func([]byte){}, commands: make(chan []byte, prefetchQueueLength)}
	for range prefetchWorkerCount {
		p.workers.Go(func() {
			for command := range p.commands {
				p.handlers[command[0]](command[1:])
			}
		})
	}
	return p
}

func (p *prefetcher) stopWorkers() {
	close(p.commands)
	p.workers.Wait()
}
