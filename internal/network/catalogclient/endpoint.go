package catalogclient

import (
	"cmp"
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// endpoint is the node that currently gets one kind of requests: the leader, a follower or a proxy.
//
// A paused node keeps its connections open, and a short timeout for each try would duplicate requests whenever the node
// is merely busy. So tries wait, and only a node that answers none of them is examined.
type endpoint struct {
	scheduler sched.Scheduler
	// getThreshold returns the silence after which examineSilence is called. That returns the delay of its next call.
	getThreshold   func() time.Duration
	examineSilence func(address string, silence time.Duration) (delay time.Duration)
	// maxCheckDelay, if set, bounds the time between two checks, for a threshold that may fall.
	maxCheckDelay time.Duration
	// isOnlyNode, if set, reports that no other node can replace the one at address, whose silence is then not examined.
	isOnlyNode func(address string) bool

	mutex   sync.Mutex
	address string
	// tries and longPolls hold each *try in flight, oldest first. A long poll is silent by design.
	tries, longPolls list.List
	lastResponse     time.Duration
	isWatching       bool
}

type try struct {
	address string
	start   time.Duration
	cancel  context.CancelFunc
	owner   *list.List
	element *list.Element
}

func (e *endpoint) getAddress() string {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.address
}

// beginTry registers a try to the current address. The endpoint calls cancel if it abandons that node.
func (e *endpoint) beginTry(cancel context.CancelFunc) *try {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.isWatching && (e.isOnlyNode == nil || !e.isOnlyNode(e.address)) {
		e.isWatching = true
		e.scheduler.Go(e.watchTries)
	}
	return e.addTry(&e.tries, cancel)
}

// beginLongPoll is beginTry for a request that says nothing about the node while it is unanswered.
func (e *endpoint) beginLongPoll(cancel context.CancelFunc) *try {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.addTry(&e.longPolls, cancel)
}

func (e *endpoint) addTry(owner *list.List, cancel context.CancelFunc) *try {
	started := &try{address: e.address, start: e.scheduler.Now(), cancel: cancel, owner: owner}
	started.element = owner.PushBack(started)
	return started
}

// endTry ends a try or a long poll.
func (e *endpoint) endTry(ended *try, isAnswered bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	ended.owner.Remove(ended.element)
	if isAnswered && ended.address == e.address {
		e.lastResponse = e.scheduler.Now()
	}
}

// moveTo makes address current, and cancels the long polls at other nodes. It requires the mutex.
func (e *endpoint) moveTo(address string) {
	if address != e.address {
		e.address = address
		cancelTries(&e.longPolls, func(string) bool { return true })
	}
}

func cancelTries(tries *list.List, isAbandoned func(address string) bool) {
	for element := tries.Front(); element != nil; element = element.Next() {
		if pending := element.Value.(*try); isAbandoned(pending.address) {
			pending.cancel()
		}
	}
}

// watchTries runs while tries are in flight.
func (e *endpoint) watchTries() {
	for delay := e.getThreshold(); ; {
		e.scheduler.Wait(context.Background(), nil, min(delay, cmp.Or(e.maxCheckDelay, delay)))
		address, silence, hasTries := e.measureSilence()
		if !hasTries {
			return
		}
		if delay = e.getThreshold() - silence; delay <= 0 {
			delay = e.examineSilence(address, silence)
		}
	}
}

// measureSilence returns how long the node of the oldest try has answered nothing. Without tries it ends the watch.
func (e *endpoint) measureSilence() (address string, silence time.Duration, hasTries bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isWatching = e.tries.Len() > 0; !e.isWatching {
		return "", 0, false
	}
	oldest := e.tries.Front().Value.(*try)
	since := oldest.start
	if oldest.address == e.address {
		since = max(since, e.lastResponse)
	}
	return oldest.address, e.scheduler.Now() - since, true
}
