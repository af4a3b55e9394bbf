package blocks

import (
	"context"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// A walk stops before its nodes exceed maxWalkNodeBytes, and has no data of more than maxWalkPartCount parts.
const maxWalkNodeBytes, maxWalkPartCount = 4 << 20, 256

// treeWalk is the state of one WalkTree request.
type treeWalk struct {
	*Service
	family block.FamilyID
	fanout int
	// paths, spans and slots have one element for each requested path. A slot is set once its path has ended.
	paths []tree.Path
	spans []block.Span
	slots []tree.Slot

	response protocol.WalkTreeResponse
	// chunks is the response's payload, and size its length.
	chunks [][]byte
	size   int
}

func (s *Service) decodeWalk(request *protocol.WalkTreeRequest) (*treeWalk, error) {
	if len(request.Paths) > protocol.MaxWalkPathCount || request.Fanout < 2 || request.Fanout > tree.MaxFanout {
		return nil, errcode.InvalidArgument.Errorf("the walk has %d paths and fanout=%d, expected at most %d and 2 to %d",
			len(request.Paths), request.Fanout, protocol.MaxWalkPathCount, tree.MaxFanout)
	}
	w := &treeWalk{Service: s, family: block.FamilyID(request.Family), fanout: int(request.Fanout)}
	for _, path := range request.Paths {
		pointer, err := block.DecodePointer(path.Pointer)
		if err != nil {
			return nil, err
		}
		if uint64(path.Offset)+uint64(path.Length) > block.MaxSize {
			return nil, errcode.InvalidArgument.Errorf("offset=%d length=%d is outside any block", path.Offset, path.Length)
		}
		w.paths = append(w.paths, tree.Path{Pointer: pointer, Level: int(path.Level), Index: path.Index})
		w.spans = append(w.spans, block.Span{Offset: path.Offset, Length: path.Length})
	}
	if length := block.SumLengths(w.spans); request.IncludesData && length > settings.MaxDirectTransferSize {
		return nil, errcode.InvalidArgument.Errorf("the walk selects %d bytes, the limit is %d",
			length, settings.MaxDirectTransferSize)
	}
	w.slots = make([]tree.Slot, len(w.paths))
	return w, nil
}

// walkTree returns what it has loaded also after a failure, which the client then meets at a single block.
func (s *Service) walkTree(
	ctx context.Context, request *protocol.WalkTreeRequest, _ []byte,
) (*protocol.WalkTreeResponse, *buffer.Buffer, error) {
	w, err := s.decodeWalk(request)
	if err != nil {
		return nil, nil, err
	}
	cost := len(w.paths) * blockCost
	if request.IncludesData {
		cost += block.SumLengths(w.spans)
	}
	ctx, finish, err := s.admitRequest(ctx, s.reads, cost, request.Timeout)
	if err != nil {
		return nil, nil, err
	}
	defer finish()
	if err = w.followPaths(ctx); err == nil {
		if parts := w.listParts(); request.IncludesData && len(parts) <= maxWalkPartCount {
			fetch := s.forwarder.StartFetch(ctx, w.family, parts)
			defer fetch.Release()
			err = w.addParts(ctx, parts, fetch)
		} else {
			w.addRoutes(parts)
		}
	}
	w.response.Error = protocol.EncodeError(err)
	payload := buffer.Get(w.size)
	payload.Bytes = payload.Bytes[:0]
	for _, chunk := range w.chunks {
		payload.Bytes = append(payload.Bytes, chunk...)
	}
	return &w.response, payload, nil
}

// followPaths loads the next node of all paths at once, until they have ended or the nodes are too large.
func (w *treeWalk) followPaths(ctx context.Context) error {
	for {
		var pointers []block.Pointer
		size := w.size
		for _, path := range w.paths {
			if !path.HasEnded() && !slices.Contains(pointers, path.Pointer) {
				pointers, size = append(pointers, path.Pointer), size+int(path.Pointer.Length)
			}
		}
		if len(pointers) == 0 || size > maxWalkNodeBytes {
			return nil
		}
		nodes, err := w.loadNodes(ctx, w.family, pointers, w.listDescent)
		if err != nil {
			return err
		}
		for i, node := range nodes {
			w.response.Nodes = append(w.response.Nodes, pointers[i].Encode())
			w.addChunk(node.Bytes())
		}
		for i, path := range w.paths {
			if !path.HasEnded() {
				w.paths[i], w.slots[i] = path.Descend(nodes[slices.Index(pointers, path.Pointer)], w.fanout)
			}
		}
	}
}

// listDescent returns the paths that continue below the node at pointer, or nil for a leaf.
func (w *treeWalk) listDescent(pointer block.Pointer) *protocol.Descent {
	var indexes []uint64
	for _, path := range w.paths {
		if path.Pointer == pointer && path.Level > 1 {
			indexes = append(indexes, path.Index)
		}
	}
	if indexes == nil {
		return nil
	}
	return &protocol.Descent{Fanout: uint32(w.fanout), Indexes: indexes}
}

func (w *treeWalk) addChunk(chunk []byte) {
	w.chunks, w.size = append(w.chunks, chunk), w.size+len(chunk)
}

// listParts returns none unless every path has ended.
func (w *treeWalk) listParts() (parts []blockio.Part) {
	for i, slot := range w.slots {
		if !w.paths[i].HasEnded() {
			return nil
		}
		parts = blockio.AppendParts(parts, slot, w.spans[i])
	}
	return parts
}

// addParts adds all of the parts, which are valid until fetch is released, or none.
func (w *treeWalk) addParts(ctx context.Context, parts []blockio.Part, fetch blockio.Fetch) error {
	fragments := make([][]byte, len(fetch))
	for i, fragment := range fetch {
		var err error
		if fragments[i], err = fragment.Wait(ctx); err != nil {
			return err
		}
	}
	for _, part := range parts {
		// A part that shares loads with other requests has several fragments.
		content := fragments[0]
		for fragments = fragments[1:]; len(content) < int(part.Span.Length); fragments = fragments[1:] {
			content = slices.Concat(content, fragments[0])
		}
		w.response.PartCrcs = append(w.response.PartCrcs, block.ComputeCRC(content))
		w.addChunk(content)
	}
	return nil
}

// addRoutes saves the client a request to the catalog, and the discovery of failed servers, before it reads the parts
// directly.
func (w *treeWalk) addRoutes(parts []blockio.Part) {
	for _, part := range parts[:min(len(parts), maxWalkPartCount)] {
		partition := part.Range.ID.Partition
		isListed := func(route *protocol.Route) bool { return route.Partition == uint32(partition) }
		if route := w.forwarder.FindRoute(partition); route != nil && !slices.ContainsFunc(w.response.Routes, isListed) {
			w.response.Routes = append(w.response.Routes, route)
			w.response.AvoidedStores = w.forwarder.AppendAvoidedStores(w.response.AvoidedStores, route)
		}
	}
}
