package state

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/state/statepb"
)

// A preparation is the execution of a staged command's body on a snapshot, into a buffer of its own. It exists only in
// the memory of one replica. The link uses it if the current state would give an equal one, and otherwise makes that
// one itself. So no state or result depends on whether, or when, a replica has prepared.
type preparation struct {
	// link has the request, and the index and the last ID that the preparation assumes.
	link *statepb.Link
	// execute sets the fields below done.
	execute func(snapshot *view)
	// done is closed once they are final.
	done  chan struct{}
	reads *readSet
	// writes has the positions in reads.writes of each key's last write.
	writes []hashedWrite
	// body is nil if execute has failed.
	body any
}

type hashedWrite struct {
	address position
	hash    uint64
}

// staging is a Machine's part of StagedCommand.
type staging struct {
	// requested is the preparation that starts after the running batch, or nil. It belongs to the applier.
	requested *preparation
	// current is the last one that has started, until a link takes it.
	current atomic.Pointer[preparation]
	workers sync.WaitGroup
	// isLink is indexed by command ID.
	isLink [256]bool

	// lastWriteCount sizes the next preparation's tables.
	lastWriteCount atomic.Int64

	preparedLinkCount, unpreparedLinkCount atomic.Uint64
}

// GetLinkCounts returns the numbers of staged commands that have used a preparation, and that the applier has executed.
func (d *Database) GetLinkCounts() (preparedCount, unpreparedCount uint64) {
	return d.machine.staging.preparedLinkCount.Load(), d.machine.staging.unpreparedLinkCount.Load()
}

// GetReservedIndex returns the index that the preparation of command assumes, or 0.
func (m *Machine) GetReservedIndex(command []byte) uint64 {
	if len(command) == 0 || !m.staging.isLink[command[0]] {
		return 0
	}
	return decodeCommand[statepb.Link](command[1:]).ReservedIndex
}

// newPreparation returns one that has not run. runBody returns no nil.
func (s *staging) newPreparation(link *statepb.Link, ids Counter, runBody func(*Tx) any) *preparation {
	p := &preparation{link: link, done: make(chan struct{})}
	p.execute = func(snapshot *view) {
		private := *snapshot
		writeCount := int(s.lastWriteCount.Load())
		private.private = newWriteBuffer(0, writeCount)
		p.reads = newReadSet(snapshot, private.private)
		private.reads = p.reads
		// It has no references, because a change of a ReferenceIndex cannot be prepared.
		tx := &Tx{view: &private, revision: link.ReservedIndex, output: private.private}
		tx.undoLog = make([]undoRecord, 0, writeCount)
		tx.level = readLevel(tx)
		ids.Set(tx, link.LastId)
		body := runBody(tx)
		s.lastWriteCount.Store(int64(len(tx.undoLog)))
		p.writes = make([]hashedWrite, 0, tx.output.usedSlotCount)
		for _, address := range tx.output.scanSlots {
			key, _, _ := tx.output.readRecord(address)
			p.writes = append(p.writes, hashedWrite{address, hashKey(key)})
		}
		slices.SortFunc(p.writes, func(left, right hashedWrite) int { return cmp.Compare(left.address, right.address) })
		// The body may keep tx, which must not keep the snapshot's buffers.
		private, p.reads.snapshot, p.body = view{}, nil, body
	}
	return p
}

// startPreparation follows each batch.
func (m *Machine) startPreparation() {
	p := m.staging.requested
	if p == nil {
		return
	}
	m.staging.requested = nil
	m.staging.current.Store(p)
	snapshot := m.storage.acquireView()
	m.staging.workers.Go(func() {
		defer close(p.done)
		defer snapshot.release()
		defer func() {
			// The link executes the body again, and the applier's handling of a defect then applies.
			if failure := recover(); failure != nil {
				m.dbOptions.Logger.Errorf("prepare log entry index=%d: %v", p.link.ReservedIndex, failure)
			}
		}()
		_ = m.catchDamage(errcode.Unavailable, func() error {
			p.execute(snapshot)
			return nil
		})
	})
}

// isValid reports whether p is what executing link on current would give. It waits for p, which may be nil.
func (p *preparation) isValid(link *statepb.Link, current *view) bool {
	if p == nil || p.link.Request.Id != link.Request.Id || p.link.ReservedIndex != link.ReservedIndex ||
		p.link.LastId != link.LastId {
		return false
	}
	<-p.done
	return p.body != nil && p.reads.matchesState(current)
}

// takePreparation returns a finished preparation of link on the state of tx, with the index and the last ID of tx.
func (m *Machine) takePreparation(tx *Tx, link *statepb.Link, ids Counter, runBody func(*Tx) any) *preparation {
	actual := &statepb.Link{Request: link.Request, ReservedIndex: tx.revision, LastId: max(link.LastId, ids.Get(tx))}
	m.staging.requested = nil
	if p := m.staging.current.Swap(nil); p.isValid(actual, tx.view) {
		m.staging.preparedLinkCount.Add(1)
		return p
	}
	m.staging.unpreparedLinkCount.Add(1)
	p := m.staging.newPreparation(actual, ids, runBody)
	p.execute(tx.view)
	return p
}

// copyWrites makes p's writes those of tx.
func (p *preparation) copyWrites(tx *Tx) {
	// Each write waits for its slot's cache line, where the loads of a separate pass overlap.
	const groupLength = 64
	for group := range slices.Chunk(p.writes, groupLength) {
		slots := *tx.output.slots.Load()
		for _, write := range group {
			slots[write.hash&uint64(len(slots)-1)].Load()
		}
		for _, write := range group {
			key, content, _ := p.reads.writes.readRecord(write.address)
			tx.writeRow(key, content)
		}
	}
}
