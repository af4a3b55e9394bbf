package survey

import (
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// A request has up to maxLookupCount lookups, or maxReadCount reads of up to about maxReadBytes in all.
	maxLookupCount, maxReadCount, maxReadBytes = 2048, 256, 8 << 20
	maxConcurrentRequests                      = 64
	// requestTimeout allows for a disk whose background class is busy. A server that stops is noticed sooner.
	requestTimeout = 10 * time.Minute
	// maxRouteAge bounds the time for which a server that is down is asked, or one that has returned is not.
	maxRouteAge = time.Minute
)

// check is the search for the copies of one block.
type check struct {
	selection block.Selection
	isNode    bool

	// content is that of a node.
	content   []byte
	copyCount int
	// holders are those of the latest attempt, and hasSilentHolder means that one of them did not answer.
	holders         []*protocol.Replica
	hasSilentHolder bool
}

// runChecks asks the holders of each block in turn. It repeats a failed check under a route that was fetched
// afterwards, and again while that route changes, because a move may end between the answers of two holders.
func (s *Service) runChecks(ctx context.Context, checks []*check, depth protocol.CheckDepth) error {
	requiredCount := 1
	if depth == protocol.CheckDepth_CHECK_DEPTH_ALL_COPIES {
		requiredCount = block.ReplicaCount
	}
	isSatisfied := func(c *check) bool { return c.copyCount >= requiredCount }
	minFetchTime := s.options.Scheduler.Now() - maxRouteAge
	for attempt, pending := 0, slices.Clone(checks); len(pending) > 0; attempt++ {
		view, err := s.routes.getView(ctx, minFetchTime)
		if err != nil {
			return err
		}
		pending = slices.DeleteFunc(pending, func(c *check) bool {
			holders := view.listHolders(c.selection.GetKey().Partition)
			isFinal := attempt > 1 && slices.EqualFunc(holders, c.holders, isSameReplica)
			if !isFinal {
				c.holders, c.copyCount, c.hasSilentHolder = holders, 0, false
			}
			return isFinal
		})
		for round, remaining := 0, slices.Clone(pending); len(remaining) > 0; round++ {
			remaining = slices.DeleteFunc(remaining, func(c *check) bool { return isSatisfied(c) || round >= len(c.holders) })
			s.runRound(ctx, view, remaining, round, depth != protocol.CheckDepth_CHECK_DEPTH_INDEX)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		pending, minFetchTime = slices.DeleteFunc(pending, isSatisfied), s.options.Scheduler.Now()
	}
	return nil
}

func isSameReplica(a, b *protocol.Replica) bool { return proto.Equal(a, b) }

// getHolder starts at another holder for each transaction, which spreads the reads and keeps adjacent ones together.
func (c *check) getHolder(round int) *protocol.Replica {
	return c.holders[(uint64(c.selection.GetKey().Transaction)+uint64(round))%uint64(len(c.holders))]
}

// runRound asks one more holder of each of checks. Each store gets its requests one at a time.
func (s *Service) runRound(ctx context.Context, view *routeView, checks []*check, round int, readsData bool) {
	checksByStore := map[uint64][]*check{}
	for _, c := range checks {
		checksByStore[c.getHolder(round).Store] = append(checksByStore[c.getHolder(round).Store], c)
	}
	requests := sched.NewGroup(s.options.Scheduler, maxConcurrentRequests)
	for _, id := range slices.Sorted(maps.Keys(checksByStore)) {
		requests.Go(func() error {
			queue := checksByStore[id]
			holder := queue[0].getHolder(round)
			for isAnswering := !slices.Contains(view.downAddresses, holder.Address); isAnswering && len(queue) > 0; {
				count := countBatch(queue, readsData)
				if isAnswering = s.askHolder(ctx, holder, queue[:count], readsData) == nil; isAnswering {
					queue = queue[count:]
				}
			}
			for _, c := range queue {
				c.hasSilentHolder = true
			}
			return nil
		})
	}
	_ = requests.Wait() // Each check has its own result.
}

// countBatch returns the length of the prefix of checks that fits in one request.
func countBatch(checks []*check, readsData bool) (count int) {
	for readCount, readBytes := 0, 0; count < min(len(checks), maxLookupCount) &&
		readCount < maxReadCount && readBytes < maxReadBytes; count++ {
		if c := checks[count]; c.isNode || readsData {
			readCount, readBytes = readCount+1, readBytes+int(c.selection.Ranges[0].BlockLength)
		}
	}
	return count
}

func (s *Service) askHolder(ctx context.Context, holder *protocol.Replica, checks []*check, readsData bool) error {
	request := &protocol.InspectBlocksRequest{ReadsData: readsData}
	for _, c := range checks {
		encoded := protocol.NewGetBlockRequest(holder.Store, c.selection)
		encoded.IsNode, request.Blocks = c.isNode, append(request.Blocks, encoded)
	}
	ctx, cancel := protocol.WithLivenessCheck(ctx, s.options.Scheduler, s.options.Caller, holder.Address, requestTimeout)
	defer cancel()
	response, payload, err := protocol.InspectBlocks.CallWithPayload(ctx, s.options.Caller, holder.Address, request, nil)
	if err != nil {
		return err
	}
	defer payload.Release()
	var content []byte
	if payload != nil {
		content = payload.Bytes
	}
	for index, c := range checks {
		if _, hasFailed := slices.BinarySearch(response.FailedIndexes, uint32(index)); hasFailed {
			continue
		}
		if c.isNode {
			pointer := c.selection.Ranges[0].GetPointer()
			if int(pointer.Length) > len(content) {
				return errcode.Corrupt.Errorf("%s sent too few bytes for node %s", holder.Address, pointer.ID)
			}
			node := content[:pointer.Length]
			if content = content[pointer.Length:]; pointer.Verify(node) != nil {
				continue
			}
			c.content = slices.Clone(node)
		}
		c.copyCount++
	}
	return nil
}
