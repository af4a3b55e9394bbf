package gc

import (
	"bytes"
	"crypto/sha256"
	"errors"

	"github.com/timbrel-animation/cowstore/internal/model/frontier"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// planDelta has the frontiers of a sweep plan, and their deltas from base. It is immutable.
type planDelta struct {
	base, closed, sinceClosed     []byte
	closedDelta, sinceClosedDelta []byte
}

// compressPlan replaces the frontiers of plan by deltas, if base is the frontier that the request's sender has. Nearly
// all servers have the same one, so the last result is reused.
func (r *registry) compressPlan(plan *protocol.SweepPlan, request *protocol.GetSweepPlanRequest, base []byte) error {
	if digest := sha256.Sum256(base); len(base) == 0 || !bytes.Equal(digest[:], request.KnownFrontierDigest) {
		return nil
	}
	delta := r.lastDelta.Load()
	if delta == nil || !bytes.Equal(delta.base, base) || !bytes.Equal(delta.closed, plan.Closed) ||
		!bytes.Equal(delta.sinceClosed, plan.SinceClosed) {
		baseSet, baseError := frontier.Decode(base)
		closed, closedError := frontier.Decode(plan.Closed)
		sinceClosed, sinceError := frontier.Decode(plan.SinceClosed)
		if err := errors.Join(baseError, closedError, sinceError); err != nil {
			return err
		}
		delta = &planDelta{base, plan.Closed, plan.SinceClosed, closed.EncodeDelta(baseSet), sinceClosed.EncodeDelta(baseSet)}
		r.lastDelta.Store(delta)
	}
	plan.Closed, plan.SinceClosed, plan.HasDeltas = delta.closedDelta, delta.sinceClosedDelta, true
	return nil
}
