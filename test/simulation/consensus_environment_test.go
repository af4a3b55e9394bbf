package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	witnessCallTimeout = 3 * time.Second
	imageTimeout       = 2 * time.Minute
)

// environment implements core.Environment on the virtual network.
type environment struct {
	*replica
	// Each queue begins with its running task.
	queues [core.QueueCount][]core.Task
}

func (e *environment) Now() time.Duration { return e.clock.now }

func (e *environment) Send(address string, envelope core.Envelope) {
	e.sendInput(address, func(receiver *replica) { receiver.engine.Receive(envelope) })
}

// sendInput runs input in the process that has address now, unless the network loses it.
func (r *replica) sendInput(address string, input func(receiver *replica)) {
	if destination := r.findCatalog(address); destination != nil {
		receiver := destination.replica
		r.network.SendMessage(r.process, receiver.process, func() {
			input(receiver)
			receiver.flushEngine()
		})
	}
}

func (e *environment) Submit(queue core.Queue, task core.Task) {
	if e.queues[queue] = append(e.queues[queue], task); len(e.queues[queue]) == 1 {
		e.process.Go(func() { e.runQueue(queue) })
	}
}

func (e *environment) runQueue(queue core.Queue) {
	for tasks := &e.queues[queue]; len(*tasks) > 0; *tasks = slices.Delete(*tasks, 0, 1) {
		task, startTime := (*tasks)[0], e.Now()
		if queue == core.LogQueue {
			e.process.Sleep(time.Duration(e.Random.Int64N(int64(time.Millisecond + e.diskLatency))))
		}
		err := task.Run()
		task.Complete(err, e.Now()-startTime)
		e.flushEngine()
	}
}

func (e *environment) FetchImage(address string, request *consensuspb.ImageRequest) (*core.Image, error) {
	ctx, cancel := e.process.WithTimeout(context.Background(), imageTimeout)
	defer cancel()
	return callEngine(ctx, e.replica, errcode.NoResponse, func(complete func(*core.Image, error)) {
		e.sendInput(address, func(source *replica) {
			source.engine.OpenImage(request, func(image *core.Image, err error) {
				e.network.SendMessage(source.process, e.process, func() { complete(image, err) })
			})
		})
	})
}

func (e *environment) CallWitness(
	address string, request *protocol.SyncWitnessRequest, complete func(*protocol.WitnessState, error),
) {
	e.submitInput(func() {
		ctx, cancel := e.process.WithTimeout(context.Background(), witnessCallTimeout)
		defer cancel()
		complete(protocol.SyncWitness.Call(ctx, e.caller, address, request))
	})
}
