package relay

import (
	"context"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// blockLifetime runs from the read of a member's store. Only within it can a freed block still be served.
const blockLifetime = time.Minute

// cachedBlock is immutable. Responses share its content, which therefore never returns to the buffer pool.
type cachedBlock struct {
	pointer   block.Pointer
	content   []byte
	expiresAt time.Duration
}

// extractSpans copies only if there are several spans.
func (b *cachedBlock) extractSpans(spans []block.Span) *buffer.Buffer {
	if len(spans) == 1 {
		return buffer.Wrap(b.content[spans[0].Offset:spans[0].End():spans[0].End()])
	}
	extracted := buffer.Get(block.SumLengths(spans))
	extracted.Bytes = extracted.Bytes[:0]
	for _, span := range spans {
		extracted.Bytes = append(extracted.Bytes, b.content[span.Offset:span.End()]...)
	}
	return extracted
}

// loadKey includes the server's depth in the request's tree. A load then waits only for loads at a lower depth, so two
// members that relay in each other's trees cannot wait for each other.
type loadKey struct {
	block.Key
	depth uint32
}

// load is one request's read of a block, for which concurrent requests wait.
type load struct {
	key        loadKey
	hasWaiters bool
	// result is set before done is closed, unless the read has failed.
	result *cachedBlock
	done   chan struct{}
}

// ReadShared is a member's read of a whole block. Concurrent calls share one disk read, whose result is then cached.
func (s *Service) ReadShared(
	ctx context.Context, request *protocol.GetBlockRequest, selection block.Selection,
) (*buffer.Buffer, error) {
	cached, started, err := s.findOrStartLoad(ctx, selection, 0)
	if err != nil {
		return nil, err
	}
	if started != nil {
		var content *buffer.Buffer
		if cached, content, err = s.readStoredBlock(ctx, request); !s.finishLoad(started, cached, false) {
			return content, err
		}
	}
	return cached.extractSpans(selection.Spans), nil
}

// readStoredBlock also returns the buffer that holds the block's content.
func (s *Service) readStoredBlock(
	ctx context.Context, request *protocol.GetBlockRequest,
) (*cachedBlock, *buffer.Buffer, error) {
	expiresAt := s.options.Scheduler.Now() + blockLifetime
	pointer, content, err := s.options.ReadStored(ctx, request)
	if err != nil {
		return nil, nil, err
	}
	return &cachedBlock{pointer, content.Bytes, expiresAt}, content, nil
}

// findOrStartLoad returns the block if it is cached or another request loads it, after checking the capability of
// selection. Otherwise it returns a load, which the caller must finish. Errors are not shared, because the capability
// or the cancellation of one request may have caused them.
func (s *Service) findOrStartLoad(
	ctx context.Context, selection block.Selection, depth uint32,
) (*cachedBlock, *load, error) {
	for {
		cached, current, isNew := s.findOrJoinLoad(loadKey{selection.GetKey(), depth})
		if isNew {
			return nil, current, nil
		}
		if cached == nil {
			if !s.options.Scheduler.Wait(ctx, current.done, sched.NoTimeout) {
				return nil, nil, ctx.Err()
			}
			cached = current.result
		}
		if cached != nil {
			return cached, nil, cached.pointer.Authorize(selection.Ranges, selection.Spans)
		}
	}
}

func (s *Service) findOrJoinLoad(key loadKey) (cached *cachedBlock, current *load, isNew bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if cached, ok := s.cache.Get(key.Key); ok && s.options.Scheduler.Now() < cached.expiresAt {
		return cached, nil, false
	}
	if current = s.loads[key]; current != nil {
		current.hasWaiters = true
		return nil, current, false
	}
	s.loads[key] = &load{key: key, done: make(chan struct{})}
	return nil, s.loads[key], true
}

// finishLoad reports whether it has cached result, which is nil after a failure.
func (s *Service) finishLoad(finished *load, result *cachedBlock, isHot bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer close(finished.done)
	delete(s.loads, finished.key)
	if result == nil || !isHot && !finished.hasWaiters {
		return false
	}
	finished.result, s.latestExpiry = result, s.options.Scheduler.Now()+blockLifetime
	s.cache.Add(finished.key.Key, result, cap(result.content))
	return true
}

// Run frees the memory of an idle cache, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	for sched.Sleep(ctx, s.options.Scheduler, blockLifetime/4) == nil {
		s.mutex.Lock()
		if s.options.Scheduler.Now() >= s.latestExpiry {
			s.cache.Clear()
		}
		s.mutex.Unlock()
	}
}
