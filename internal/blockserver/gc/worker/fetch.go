package worker

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/mark"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/breaker"
)

const (
	// maxNodesPerCall keeps a ReadNodes call to a hard disk well within its timeout.
	maxNodesPerCall = 64
	// A round that fails stalledRoundDuration after its last call began has probably waited for a cut-off server.
	stalledRoundDuration = time.Second
)

// fetcher reads the tree nodes of one shard, with one request for the nodes that a server holds.
type fetcher struct {
	worker  *Worker
	servers *breaker.Breaker
	pacer   *callPacer
}

// nodeRead is one try to read a node from one replica.
type nodeRead struct {
	reference mark.Reference
	store     uint64
	result    *mark.Content
}

// FetchNodes reports a node as unreadable only after every holder in the current map has failed to supply it.
func (f *fetcher) FetchNodes(ctx context.Context, references []mark.Reference) ([]mark.Content, error) {
	noReplica := mark.Content{Err: errcode.NotFound.Errorf("its partition has no replica")}
	contents := slices.Repeat([]mark.Content{noReplica}, len(references))
	f.tryHolders(ctx, references, contents)
	if hasUnreadNode(contents) {
		if err := f.worker.updateRoutes(ctx, f.servers); err != nil {
			return nil, err
		}
		f.servers.RetryAvoided()
		f.tryHolders(ctx, references, contents)
	}
	f.worker.fetchedNodeCount.Add(uint64(len(references)))
	return contents, ctx.Err()
}

// tryHolders asks, in each round, the next holder of every node that still has an error.
func (f *fetcher) tryHolders(ctx context.Context, references []mark.Reference, contents []mark.Content) {
	for round := 0; ctx.Err() == nil; round++ {
		reads := map[string][]nodeRead{}
		for index, reference := range references {
			if contents[index].Err == nil {
				continue
			}
			if holder := f.chooseHolder(reference.Pointer.ID, round); holder != nil {
				reads[holder.Address] = append(reads[holder.Address], nodeRead{reference, holder.Store, &contents[index]})
			}
		}
		if len(reads) == 0 {
			return
		}
		group := sched.NewGroup(f.worker.options.Scheduler, maxConcurrentCalls)
		for _, address := range slices.Sorted(maps.Keys(reads)) {
			for batch := range slices.Chunk(reads[address], maxNodesPerCall) {
				f.pacer.waitForTurn(ctx, sumLengths(batch))
				group.Go(func() error {
					f.readBatch(ctx, address, batch)
					return nil
				})
			}
		}
		lastCallStart := f.worker.options.Scheduler.Now()
		_ = group.Wait() // Each read holds its own error.
		if f.worker.options.Scheduler.Now()-lastCallStart >= stalledRoundDuration && hasUnreadNode(contents) {
			f.probeServers(ctx)
		}
	}
}

func sumLengths(reads []nodeRead) (byteCount int) {
	for _, read := range reads {
		byteCount += int(read.reference.Pointer.Length)
	}
	return byteCount
}

func hasUnreadNode(contents []mark.Content) bool {
	return slices.ContainsFunc(contents, func(content mark.Content) bool { return content.Err != nil })
}

// probeServers lets the breaker find all silent servers within one timeout. Otherwise each would stall a round of its
// own. The leader names those that are down, which leaves to the probes the servers that only this worker cannot reach.
func (f *fetcher) probeServers(ctx context.Context) {
	_ = f.worker.updateRoutes(ctx, f.servers) // Without an answer, the probes find all of them.
	group := sched.NewGroup(f.worker.options.Scheduler, maxConcurrentCalls)
	for _, address := range slices.Sorted(maps.Keys(f.worker.routes.groupByServer())) {
		group.Go(func() error {
			return f.servers.CallServer(ctx, address, func(ctx context.Context) error {
				_, err := protocol.ReadNodes.Call(ctx, f.worker.options.Caller, address, &protocol.ReadNodesRequest{})
				return err
			})
		})
	}
	_ = group.Wait() // The breaker records each failure.
}

// chooseHolder starts with the member that has the node in its page cache.
// It returns nil once every holder has had its round.
func (f *fetcher) chooseHolder(id block.ID, round int) *protocol.Replica {
	route := f.worker.routes.routes[id.Partition]
	holders := listHolders(route)
	if round >= len(holders) {
		return nil
	}
	return holders[(route.FindPreferredMember(id.Transaction)+round)%len(holders)]
}

func (f *fetcher) readBatch(ctx context.Context, address string, reads []nodeRead) {
	request := &protocol.ReadNodesRequest{}
	for _, read := range reads {
		request.Nodes = append(request.Nodes, &protocol.GetBlockRequest{
			Store: read.store, Family: uint64(read.reference.Family), Pointer: read.reference.Pointer.Encode(),
		})
	}
	var nodeErrors map[uint32]*protocol.Error
	var remaining []byte
	callError := f.servers.CallServer(ctx, address, func(ctx context.Context) error {
		response, payload, err := protocol.ReadNodes.CallWithPayload(ctx, f.worker.options.Caller, address, request, nil)
		if nodeErrors = response.GetErrors(); payload != nil {
			remaining = payload.Bytes
		}
		return err
	})
	for index, read := range reads {
		if err := cmp.Or(callError, nodeErrors[uint32(index)].Decode()); err != nil {
			read.result.Err = err
			continue
		}
		content := remaining[:min(int(read.reference.Pointer.Length), len(remaining))]
		remaining = remaining[len(content):]
		*read.result = mark.Content{Bytes: content, Err: read.reference.Pointer.Verify(content)}
	}
}
