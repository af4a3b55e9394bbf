package state

import (
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// maxRecentEventCount bounds the memory of recentEvents at about 16 MiB.
const maxRecentEventCount = 1 << 17

// Event is what the command at Revision has recorded about a key, although no row stores it.
type Event struct{ Revision, Value uint64 }

// recentEvents has the last Event of each key. It differs between replicas, so no command may read it.
type recentEvents struct {
	mutex sync.Mutex
	// events is nil before the first one.
	events *simplelru.LRU[uint64, Event]
	// completeAfter is a revision that no missing event exceeds.
	completeAfter uint64
}

func (r *recentEvents) resetEvents(completeAfter uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.events, r.completeAfter = nil, completeAfter
}

// RecordEvent replaces the Event of key in this replica's memory, but keeps a higher Value. Try does not roll it back.
func (t *Tx) RecordEvent(key, value uint64) {
	r := &t.recentEvents
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.events == nil {
		// NewLRU fails only for a size of 0.
		r.events, _ = simplelru.NewLRU(maxRecentEventCount, func(_ uint64, evicted Event) {
			r.completeAfter = evicted.Revision
		})
	}
	previous, _ := r.events.Peek(key)
	r.events.Add(key, Event{t.revision, max(value, previous.Value)})
}

// FindEvent returns the last Event of key. If that is zero, key has had none after the revision completeAfter.
func (d *Database) FindEvent(key uint64) (event Event, completeAfter uint64) {
	r := &d.machine.tx.recentEvents
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.events != nil {
		event, _ = r.events.Peek(key)
	}
	return event, r.completeAfter
}

// discardEvents follows a change of the state that no command has made.
func (m *Machine) discardEvents() {
	index, _ := m.GetApplied()
	m.tx.recentEvents.resetEvents(index)
}
