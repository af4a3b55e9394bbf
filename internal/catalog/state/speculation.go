package state

import (
	"bytes"

	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

// A read waits until its replica has applied every committed entry, so a command that applies for 100 ms would delay
// all reads by that much. The leader therefore announces such a command in an entry without effect, and appends the
// command itself once it has been executed speculatively, as the next entry. Readers see those writes only when that
// entry is applied, and any other entry rolls them back. So the state never depends on whether a replica speculated.
const (
	// announcementID begins an entry of feature level 3 whose remainder is the command that will probably follow.
	announcementID = 231
	// minAnnouncedSize is that of a commit of about 2,500 operations, which applies in about 25 ms.
	minAnnouncedSize = 128 << 10
)

// speculation is a command whose writes are in the active buffer and in the undo log of Machine.tx.
type speculation struct {
	index   uint64
	command []byte
	result  result
	// deferredEffects cannot be rolled back, so they wait for the command's entry.
	deferredEffects []func()
}

// AllowSpeculation declares that the command's apply function has no effect other than through its Tx.
func (c Command[Request, Response]) AllowSpeculation(machine *Machine) {
	machine.isSpeculable[c.id] = true
}

func (m *Machine) registerAnnouncement() {
	m.handlers[announcementID] = func(*Tx, []byte) result { return result{} }
	m.prefetcher.handlers[announcementID] = m.prefetchCommand
}

// BuildAnnouncement returns the entry that should precede command, or nil if command applies quickly.
func (m *Machine) BuildAnnouncement(command []byte) []byte {
	if len(command) < minAnnouncedSize || !m.isSpeculable[command[0]] {
		return nil
	}
	snapshot := m.storage.acquireView()
	defer snapshot.release()
	if readLevel(snapshot) < feature.Level3 {
		return nil
	}
	return append([]byte{announcementID}, command...)
}

// IsAnnouncement reports whether entry is a result of BuildAnnouncement.
func (m *Machine) IsAnnouncement(entry []byte) bool {
	return len(entry) > 0 && entry[0] == announcementID
}

// Speculate executes the command in the announcement at index, unless that is no longer the last applied entry. It
// never overlaps Apply.
func (m *Machine) Speculate(index uint64, announcement []byte) {
	m.storage.writerMutex.Lock()
	defer m.storage.writerMutex.Unlock()
	m.discardSpeculation()
	tx := m.beginBatch()
	defer tx.release()
	if command := announcement[1:]; tx.view.Revision() == index {
		tx.speculation = &speculation{index: index + 1, command: command}
		tx.speculation.result = m.executeCommand(index+1, command)
	}
}

// adoptSpeculation returns the result of command at index if it has been executed. It requires writerMutex.
func (m *Machine) adoptSpeculation(index uint64, command []byte) (_ result, isAdopted bool) {
	executed := m.tx.speculation
	if executed == nil || executed.index != index || !bytes.Equal(executed.command, command) {
		m.discardSpeculation()
		return result{}, false
	}
	m.tx.speculation = nil
	for _, effect := range executed.deferredEffects {
		effect()
	}
	return executed.result, true
}

// discardSpeculation requires writerMutex.
func (m *Machine) discardSpeculation() {
	if m.tx.speculation != nil {
		m.tx.rollBack(0)
		m.tx.speculation = nil
	}
}
