package blockio

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/retry"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// treeWalk has a proxy load the paths to some slots with one request. It only fills the client's caches: whatever it
// lacks or fails to verify is then loaded block by block.
type treeWalk struct {
	client *Client
	root   tree.Root
	// paths begin at the first node that is not cached. spans has the bytes to read of each path's slot.
	paths []tree.Path
	spans []block.Span
	fetch Fetch
}

// newWalk returns nil if the client loads nodes directly.
func (c *Client) newWalk(root tree.Root) *treeWalk {
	if !c.walksTrees || !c.isQuiet() {
		return nil
	}
	return &treeWalk{client: c, root: root}
}

// PrefetchRange loads the nodes of a range of a file, and its data if that is small. The caller releases the Fetch once
// it has read the range. It fails only if the request is shed until the timeout, or ctx ends.
func (c *Client) PrefetchRange(ctx context.Context, root tree.Root, offset, length int64) (Fetch, error) {
	walk := c.newWalk(root)
	if walk == nil {
		return nil, nil
	}
	first, start := root.SplitOffset(offset)
	for index, rest := first, length; rest > 0 && index < first+protocol.MaxWalkPathCount; index++ {
		span := block.Span{Offset: uint32(start), Length: uint32(min(rest, int64(root.BlockSize-start)))}
		if walk.addPath(index, span); len(walk.paths) == 0 {
			// The reader has been here before, and may be reading ahead.
			return nil, nil
		}
		start, rest = 0, rest-int64(span.Length)
	}
	// The disk cache may have the data from another version, which only the leaves tell.
	err := walk.run(ctx, c.isSmall(int(length)) && c.diskCache == nil)
	return walk.fetch, err
}

// PrefetchLeaves loads the nodes above slots that the transaction will write. It fails as PrefetchRange does.
func (u *Upload) PrefetchLeaves(ctx context.Context, root tree.Root, indexes []uint64) error {
	walk := u.client.newWalk(root)
	if walk == nil {
		return nil
	}
	for i, index := range indexes {
		isInNewLeaf := i == 0 || index/uint64(root.Fanout) != indexes[i-1]/uint64(root.Fanout)
		if isInNewLeaf && len(walk.paths) < protocol.MaxWalkPathCount {
			walk.addPath(index, block.Span{})
		}
	}
	if u.isAdmittedByProxy.Load() {
		ctx = rpc.WithPriority(ctx, flow.PriorityHigh)
	}
	err := walk.run(ctx, false)
	if err == nil && len(walk.paths) > 0 {
		u.isAdmittedByProxy.Store(true)
	}
	return err
}

func (w *treeWalk) addPath(index uint64, span block.Span) {
	if path, _ := w.followCachedNodes(w.root.StartPath(index)); !path.HasEnded() {
		w.paths, w.spans = append(w.paths, path), append(w.spans, span)
	}
}

// followCachedNodes returns the rest of path, and its slot if that has been reached.
func (w *treeWalk) followCachedNodes(path tree.Path) (_ tree.Path, slot tree.Slot) {
	for !path.HasEnded() {
		node, isCached := w.client.findLocalNode(blockKey{w.root.Family, path.Pointer})
		if !isCached {
			break
		}
		path, slot = path.Descend(node, w.root.Fanout)
	}
	return path, slot
}

func (w *treeWalk) run(ctx context.Context, includesData bool) error {
	if len(w.paths) == 0 {
		return nil
	}
	client := w.client
	request := &protocol.WalkTreeRequest{
		Family: uint64(w.root.Family), Fanout: uint32(w.root.Fanout), IncludesData: includesData,
	}
	for i, path := range w.paths {
		request.Paths = append(request.Paths, &protocol.TreePath{
			Pointer: path.Pointer.Encode(), Level: uint32(path.Level), Index: path.Index,
			Offset: w.spans[i].Offset, Length: w.spans[i].Length,
		})
	}
	call, startedAt := client.retries.NewCall(), client.scheduler.Now()
	call.JoinOperation(ctx)
	deadline := startedAt + client.timeout
	for {
		// Only a walk that was shed is repeated. The loads of single blocks handle any other failure.
		tries := proxyTries{failureCount: maxProxyFailureCount - 1, isPrefetch: true}
		err := client.retryThroughProxy(ctx, &call, &tries, func() time.Duration { return deadline },
			func() error { return w.tryProxy(ctx, &call, deadline, request) })
		if !errors.Is(err, errcode.Overloaded) || ctx.Err() != nil {
			return ctx.Err()
		}
		if !client.outage.WaitForRetry(ctx, startedAt, err) {
			return err
		}
		deadline = client.extendDeadline(startedAt)
	}
}

func (w *treeWalk) tryProxy(
	ctx context.Context, call *retry.Call, deadline time.Duration, request *protocol.WalkTreeRequest,
) error {
	var response *protocol.WalkTreeResponse
	var payload *buffer.Buffer
	err := w.client.tryProxy(ctx, call, deadline, false,
		func(ctx context.Context, address string, timeout time.Duration) (err error) {
			request.Timeout = int64(timeout)
			response, payload, err = protocol.WalkTree.CallWithPayload(
				ctx, w.client.catalog.GetHedgingCaller(), address, request, nil)
			return err
		})
	if err != nil {
		return err
	}
	defer payload.Release()
	content := cmp.Or(payload, &buffer.Buffer{}).Bytes
	w.client.downloadedBytes.Add(uint64(len(content)))
	w.client.recordTransfer(len(content))
	w.client.routes.addRoutes(response.Routes...)
	for _, store := range response.AvoidedStores {
		w.client.health.avoidStore(penaltyKey{store, getOperation}, reportedPenalty)
	}
	if content, err = w.acceptNodes(response.Nodes, content); err == nil && len(response.PartCrcs) > 0 {
		err = w.acceptParts(response.PartCrcs, content)
	}
	return cmp.Or(response.Error.Decode(), err)
}

var errShortWalk = errcode.Corrupt.Errorf("the response to WalkTree is shorter than its blocks")

// acceptNodes caches each node under a pointer that it matches, and returns the rest of content. A lookup finds it only
// if its parent has that pointer.
func (w *treeWalk) acceptNodes(pointers [][]byte, content []byte) ([]byte, error) {
	for _, encoded := range pointers {
		pointer, err := block.DecodePointer(encoded)
		if err != nil || int(pointer.Length) > len(content) {
			return nil, cmp.Or(err, errShortWalk)
		}
		if err := pointer.Verify(content[:pointer.Length]); err != nil {
			return nil, err
		}
		node, err := tree.DecodeNode(bytes.Clone(content[:pointer.Length]))
		if err != nil {
			return nil, err
		}
		w.client.getCount.Add(1)
		w.client.nodes.addNode(w.client.nodes.read, blockKey{w.root.Family, pointer}, node)
		if w.client.diskCache != nil {
			w.client.diskCache.Write(block.SelectBlock(w.root.Family, pointer), content[:pointer.Length])
		}
		content = content[pointer.Length:]
	}
	return content, nil
}

// acceptParts takes the parts from the client's own leaves, so that the response cannot misplace any bytes.
func (w *treeWalk) acceptParts(crcs []uint32, content []byte) error {
	var parts []Part
	for i, path := range w.paths {
		rest, slot := w.followCachedNodes(path)
		if !rest.HasEnded() {
			return nil
		}
		parts = AppendParts(parts, slot, w.spans[i])
	}
	for i, part := range parts {
		if len(parts) != len(crcs) || int(part.Span.Length) > len(content) {
			return errShortWalk
		}
		selection, selected := block.SelectSpan(w.root.Family, part.Range, part.Span), buffer.Get(int(part.Span.Length))
		content = content[copy(selected.Bytes, content):]
		if err := verifyResponse(selection, &protocol.GetBlockResponse{SpanCrc: &crcs[i]}, selected); err != nil {
			selected.Release()
			return err
		}
		w.client.getCount.Add(1)
		w.fetch = append(w.fetch, Fragment{part.Position, w.client.loads.addFinishedLoad(selection, selected)})
	}
	return nil
}

// addFinishedLoad takes ownership of the content of a selection of one span, and returns a reference to it. Readers
// find it unless another Load has some of its bytes.
func (t *loadTable) addFinishedLoad(selection block.Selection, content *buffer.Buffer) loadedSpan {
	load := t.newLoad(selection, true)
	load.content, load.isFinished = content, true
	close(load.done)
	added, key := loadedSpan{selection.Spans[0], load}, rangeKey{selection.Family, selection.Ranges[0]}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.addReference(load)
	known := t.spans[key]
	if index := findFirstEndingAfter(known, added.Offset); index == len(known) || known[index].Offset >= added.End() {
		t.spans[key] = slices.Insert(known, index, added)
		t.cacheLoad(load)
	}
	return added
}
