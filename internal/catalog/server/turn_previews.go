package server

import (
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A turn is a put and then a log entry. The next writer learns the holder's root before that is logged, so that its own
// put overlaps the holder's entry. The preview promises nothing: the writer still waits for its grant.

// maxPreviewOperationCount bounds the paths that a commit's previews expand.
const maxPreviewOperationCount = 16

// recordRequest notes a request that waits with the ticket.
func (q *TurnQueue) recordRequest(waiting *ticket, request *protocol.WaitForTurnRequest, expandedPath string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !request.FollowsPreview || waiting.arrivedAt == 0 {
		waiting.arrivedAt = q.logicalClock.Add(1)
	}
	if waiting.previewPath, waiting.previewRoot = "", nil; request.AcceptsPreview {
		waiting.previewPath = expandedPath
	}
}

// followsLoggedCommit reports whether a commit that was proposed after turn's request has a result. That proves what
// a read barrier would.
func (q *TurnQueue) followsLoggedCommit(turn *ticket) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return turn.predecessorLoggedAt.Load() > turn.arrivedAt
}

// sendPreviews passes the roots that held's commit writes to the next writers of their paths.
func (q *TurnQueue) sendPreviews(held *ticket, operations []*protocol.Operation) {
	for _, operation := range operations[:min(len(operations), maxPreviewOperationCount)] {
		root := operation.GetWrite().GetRoot()
		if root == nil || q.isStale(operation) {
			continue
		}
		path := q.ExpandPath(operation.Path)
		q.mutex.Lock()
		if queue := q.tickets[path]; len(queue) > 1 && queue[0] == held && queue[1].previewPath == path {
			queue[1].previewRoot = proto.CloneOf(root)
			queue[1].granted.Notify()
		}
		q.mutex.Unlock()
	}
}

func (q *TurnQueue) takePreview(waiting *ticket) (root *protocol.Root) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	root, waiting.previewRoot = waiting.previewRoot, nil
	return root
}
