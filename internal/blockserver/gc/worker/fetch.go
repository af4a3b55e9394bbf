package worker

import (
	"context"
	"maps"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/mark"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/breaker"
)

// maxNodesPerCall keeps a ReadNodes call to a hard disk well within its timeout.
const maxNodesPerCall = 64

// fetcher reads the tree nodes of one shard, with one request for the nodes that a server holds. The nodes of a call
// that fails or is overdue are requested from their next holders, so no batch waits for a slow server.
type fetcher struct {
	worker  *Worker
	servers *breaker.Breaker
	pacer   *callPacer
	calls   *callSet
}

// nodeFetch is the state of one node.
type nodeFetch struct {
	reference mark.Reference
	content   mark.Content
	// untriedHolders starts with the member that has the node in its page cache.
	untriedHolders []*protocol.Replica
	// callCount counts the node's calls that are queued or in flight.
	callCount int
	isDone    bool
}

// FetchNodes reports a node as unreadable only after every holder in the current map has failed to supply it.
func (f *fetcher) FetchNodes(ctx context.Context, references []mark.Reference) ([]mark.Content, error) {
	noReplica := mark.Content{Err: errcode.NotFound.Errorf("its partition has no replica")}
	contents := slices.Repeat([]mark.Content{noReplica}, len(references))
	f.tryHolders(ctx, references, contents)
	if slices.ContainsFunc(contents, func(content mark.Content) bool { return content.Err != nil }) {
		if err := f.worker.updateRoutes(ctx, f.servers); err != nil {
			return nil, err
		}
		f.servers.RetryAvoided()
		f.tryHolders(ctx, references, contents)
	}
	f.worker.fetchedNodeCount.Add(uint64(len(references)))
	return contents, ctx.Err()
}

// tryHolders fetches the nodes whose content has an error.
func (f *fetcher) tryHolders(ctx context.Context, references []mark.Reference, contents []mark.Content) {
	nodes := make([]*nodeFetch, len(references))
	for index, reference := range references {
		nodes[index] = &nodeFetch{
			reference: reference, content: contents[index], untriedHolders: f.orderHolders(reference),
			isDone: contents[index].Err == nil,
		}
	}
	queue, unfinished := f.planCalls(nodes), nodes
	for ctx.Err() == nil {
		queue = append(f.planCalls(f.calls.collectRetries()), queue...)
		for len(unfinished) > 0 && unfinished[0].isDone {
			unfinished = unfinished[1:]
		}
		if len(unfinished) == 0 {
			break
		}
		if len(queue) == 0 || f.calls.isFull() {
			f.calls.waitForEvent(ctx)
			continue
		}
		call := queue[0]
		queue = queue[1:]
		if call.reads = slices.DeleteFunc(call.reads, nodeRead.isObsolete); len(call.reads) > 0 {
			f.pacer.waitForTurn(ctx, call.sumLengths())
			f.calls.startCall(call)
		}
	}
	for index, node := range nodes {
		contents[index] = node.content
	}
}

func (f *fetcher) orderHolders(reference mark.Reference) []*protocol.Replica {
	id := reference.Pointer.ID
	route := f.worker.routes.routes[id.Partition]
	holders := listHolders(route)
	if len(holders) == 0 {
		return nil
	}
	first := route.FindPreferredMember(id.Transaction) % len(holders)
	return slices.Concat(holders[first:], holders[:first])
}

// planCalls groups the next try of each node by server.
func (f *fetcher) planCalls(nodes []*nodeFetch) (calls []*nodeCall) {
	reads := map[string][]nodeRead{}
	for _, node := range nodes {
		if node.isDone {
			continue
		}
		if holder := f.takeHolder(node); holder != nil {
			reads[holder.Address] = append(reads[holder.Address], nodeRead{node, holder.Store})
			node.callCount++
		}
		node.isDone = node.callCount == 0
	}
	for _, address := range slices.Sorted(maps.Keys(reads)) {
		for batch := range slices.Chunk(reads[address], maxNodesPerCall) {
			calls = append(calls, &nodeCall{address: address, reads: batch})
		}
	}
	return calls
}

// takeHolder returns nil if no holder is left. A server with an overdue call is the last choice, and gets no hedge.
func (f *fetcher) takeHolder(node *nodeFetch) *protocol.Replica {
	index := slices.IndexFunc(node.untriedHolders, func(holder *protocol.Replica) bool {
		return !f.calls.isOverdue(holder.Address)
	})
	if len(node.untriedHolders) == 0 || index < 0 && node.callCount > 0 {
		return nil
	}
	index = max(index, 0)
	holder := node.untriedHolders[index]
	node.untriedHolders = slices.Delete(node.untriedHolders, index, index+1)
	return holder
}
