package simulation

import (
	"errors"
	"time"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
)

const (
	syncLatency  = time.Millisecond
	fetchTimeout = time.Second
)

var (
	errFetchPending = errors.New("the image has not arrived yet")
	errFetchTimeout = errors.New("the image transfer timed out")
)

// process implements core.Environment for one Node.
type process struct {
	replica                 *replica
	node                    *core.Engine
	startTime, lastTickTime time.Duration
	queues                  [core.QueueCount]taskQueue
	// flushTime is that of the last timer for GetFlushDelay.
	flushTime time.Duration
	// pausedEvents run in order when the pause ends.
	pausedEvents []func()
	// fetchResult is set once the response to FetchImage has arrived.
	fetchResult func() (*core.Image, error)
}

type taskQueue struct {
	// tasks begins with the running one, which started at startTime.
	tasks     []core.Task
	startTime time.Duration
	// completionTime keeps the completions in order.
	completionTime time.Duration
}

// post runs input after delay and after any pause, unless the process has ended by then.
func (p *process) post(delay time.Duration, input func()) {
	p.replica.world.schedule(delay, func() { p.execute(input) })
}

func (p *process) execute(input func()) {
	r, w := p.replica, p.replica.world
	if r.process != p {
		return
	}
	if p.pausedEvents = append(p.pausedEvents, input); w.now < r.pauseEnd {
		if len(p.pausedEvents) == 1 {
			p.scheduleResume()
		}
		return
	}
	inputs := p.pausedEvents
	p.pausedEvents = nil
	for _, input := range inputs {
		input()
	}
	if err := p.node.Flush(); err != nil {
		r.handleFailure(err)
		return
	}
	if delay := p.node.GetFlushDelay(); delay > 0 && p.flushTime != w.now+delay {
		p.flushTime = w.now + delay
		p.post(delay, func() {})
	}
	statistics := p.node.Statistics()
	r.mayNeedRecovery = statistics.IsRecovering
	if statistics.IsLeader {
		w.checkLeader(p, statistics.Term)
	}
}

func (p *process) scheduleResume() {
	r, w := p.replica, p.replica.world
	w.schedule(min(r.pauseEnd-w.now, core.TickInterval), func() {
		if w.now < r.pauseEnd && r.process == p {
			p.scheduleResume()
		} else {
			p.execute(func() {})
		}
	})
}

func (p *process) tick() {
	p.node.Tick(p.Now() * p.replica.cpuShare)
	p.lastTickTime = p.Now()
	p.receiveHeartbeat()
	p.post(core.TickInterval, p.tick)
}

func (p *process) Now() time.Duration { return p.replica.world.now - p.startTime }

func (p *process) Send(address string, envelope core.Envelope) {
	w := p.replica.world
	receiver := w.getReplica(address)
	w.sendPacket(packet{p.replica, receiver, envelope, func() {
		if target := receiver.process; target != nil {
			target.execute(func() { target.node.Receive(envelope) })
		} else if w.network.reportsRefusals || w.drawEvent(0.1) {
			p.execute(func() { p.node.ReportUnreachable(address) })
		}
	}})
}

func (p *process) Submit(queue core.Queue, task core.Task) {
	if p.queues[queue].tasks = append(p.queues[queue].tasks, task); len(p.queues[queue].tasks) == 1 {
		p.startTask(queue)
	}
}

func (p *process) startTask(queue core.Queue) {
	w := p.replica.world
	latency := w.drawDuration(syncLatency/10) + p.drawSchedulingDelay()
	if queue != core.ApplyQueue {
		latency += syncLatency + p.replica.syncDelay
	}
	p.queues[queue].startTime = w.now
	p.post(latency, func() { p.runTask(queue) })
}

// drawSchedulingDelay reorders the queues in the runs whose network reorders packets.
func (p *process) drawSchedulingDelay() time.Duration {
	if w := p.replica.world; w.drawEvent(w.network.delayRate) {
		return w.drawDuration(pickValue(w, time.Millisecond, 10*time.Millisecond, 200*time.Millisecond))
	}
	return 0
}

func (p *process) runTask(queue core.Queue) {
	w, q := p.replica.world, &p.queues[queue]
	if w.now < p.replica.stallEnd || queue == core.ApplyQueue && p.replica.isApplyStalled {
		p.post(core.TickInterval, func() { p.runTask(queue) })
		return
	}
	task, elapsed := q.tasks[0], w.now-q.startTime
	err := task.Run()
	if errors.Is(err, errFetchPending) {
		return
	}
	q.completionTime = max(q.completionTime, w.now+p.drawSchedulingDelay())
	p.post(q.completionTime-w.now, func() { task.Complete(err, elapsed) })
	if q.tasks = q.tasks[1:]; len(q.tasks) > 0 {
		p.startTask(queue)
	}
}

// FetchImage cannot block in a single thread. Its first call sends the request, and the task runs again for the result.
func (p *process) FetchImage(address string, request *consensuspb.ImageRequest) (*core.Image, error) {
	if result := p.fetchResult; result != nil {
		p.fetchResult = nil
		return result()
	}
	w, isFinished := p.replica.world, false
	finish := func(image *core.Image, err error) {
		if !isFinished {
			isFinished, p.fetchResult = true, func() (*core.Image, error) { return image, err }
			p.execute(func() { p.runTask(core.TransferQueue) })
		}
	}
	source := w.getReplica(address)
	respond := func(image *core.Image, err error) {
		w.sendPacket(packet{from: source, to: p.replica, deliver: func() { finish(image, err) }})
	}
	w.sendPacket(packet{from: p.replica, to: source, deliver: func() {
		source.callNode(func(node *core.Engine) { node.OpenImage(request, respond) })
	}})
	w.schedule(fetchTimeout, func() { finish(nil, errFetchTimeout) })
	return nil, errFetchPending
}

// callNode runs input on the replica's Node, if it has one.
func (r *replica) callNode(input func(*core.Engine)) {
	if p := r.process; p != nil {
		p.execute(func() { input(p.node) })
	}
}
