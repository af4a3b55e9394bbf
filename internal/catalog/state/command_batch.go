package state

import (
	"context"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

const (
	// batchCommandID begins an entry of feature level 3 that has several commands, each after its size as a varint.
	batchCommandID = 230
	// A batch of maxBatchSize bytes is proposed at once. It applies in about a millisecond.
	maxBatchSize = 16 << 10
	// If two batches are over maxIdleDistance entries apart, the log has rounds anyway, and a pause would save none.
	maxIdleDistance = 2
)

// commandBatcher collects commands while an earlier batch is in the log, and for a pause after it.
type commandBatcher struct {
	mutex sync.Mutex
	// open is the batch that has not been proposed, or nil.
	open          *commandBatch
	proposedCount int
	// pause is that of the latest command.
	pause time.Duration
	// lastRevision is that of the latest batch that has been applied.
	lastRevision atomic.Uint64
}

// batchResult is the response of a batch's entry.
type batchResult struct {
	revision uint64
	results  []result
}

type commandBatch struct {
	entry        []byte
	commandCount int
	// done is closed once results or err is set.
	done    chan struct{}
	results []result
	err     error
}

// ProposeBatched is Propose for a command that may share its log entry, and so its revision, with concurrent ones.
// Each of them succeeds or fails by itself. On an otherwise idle log, the next batch that is not full waits for pause.
func (c Command[Request, Response]) ProposeBatched(
	ctx context.Context, scheduler sched.Scheduler, database *Database, request *Request, pause time.Duration,
) (*Response, error) {
	if database.GetLocalLevel() < feature.Level3 {
		return c.Propose(ctx, database, request)
	}
	command, err := c.Encode(request)
	if err != nil {
		return nil, err
	}
	return repeatDeclined(ctx, database, func() (*Response, error) {
		batch, index := database.addToBatch(scheduler, command, pause)
		if !scheduler.Wait(ctx, batch.done, sched.NoTimeout) {
			return nil, errcode.OutcomeUnknown.Errorf("wait for the batch of a %s command: %w", c.name, ctx.Err())
		}
		if batch.err != nil {
			return nil, batch.err
		}
		return batch.results[index].response.(*Response), batch.results[index].err
	})
}

func (d *Database) addToBatch(
	scheduler sched.Scheduler, command []byte, pause time.Duration,
) (batch *commandBatch, index int) {
	b := &d.batcher
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.pause = pause; b.open == nil {
		b.open = &commandBatch{entry: []byte{batchCommandID}, done: make(chan struct{})}
	}
	batch, index = b.open, b.open.commandCount
	batch.entry, batch.commandCount = protowire.AppendBytes(batch.entry, command), index+1
	if b.proposedCount == 0 || len(batch.entry) >= maxBatchSize {
		d.proposeOpenBatch(scheduler)
	}
	return batch, index
}

// proposeOpenBatch requires the batcher's mutex.
func (d *Database) proposeOpenBatch(scheduler sched.Scheduler) {
	b, batch, pause := &d.batcher, d.batcher.open, d.batcher.pause
	b.open, b.proposedCount = nil, b.proposedCount+1
	scheduler.Go(func() {
		// The batch outlives any one of its requests. The log answers it at the latest when the term ends.
		applied, err := d.log.Propose(context.Background(), batch.entry)
		if batch.err = err; err == nil {
			response := applied.(result).response.(batchResult)
			if batch.results = response.results; response.revision-b.lastRevision.Swap(response.revision) > maxIdleDistance {
				pause = 0
			}
		}
		if close(batch.done); pause > 0 {
			scheduler.Wait(context.Background(), nil, pause)
		}
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if b.proposedCount--; b.open != nil {
			d.proposeOpenBatch(scheduler)
		}
	})
}

func (m *Machine) registerBatchCommand() {
	m.handlers[batchCommandID] = func(tx *Tx, encoded []byte) result {
		var results []result
		for command := range SplitBatch(encoded) {
			results = append(results, m.executeCommand(tx.revision, command))
		}
		return result{response: batchResult{tx.revision, results}}
	}
	m.prefetcher.handlers[batchCommandID] = func(encoded []byte) {
		for command := range SplitBatch(encoded) {
			m.prefetchCommand(command)
		}
	}
}

// SplitBatch yields the commands that follow the ID in an entry of ProposeBatched.
func SplitBatch(encoded []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for len(encoded) > 0 {
			command, size := protowire.ConsumeBytes(encoded)
			checkStorage(protowire.ParseError(size))
			if encoded = encoded[size:]; !yield(command) {
				return
			}
		}
	}
}
