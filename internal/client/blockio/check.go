package blockio

import (
	"context"
	"sync/atomic"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// maxCheckRoundCount gives a check a second round, on a refreshed route.
const maxCheckRoundCount = 2

// HasIntactCopy reports whether a server has just verified its copy of a block. It transfers no content, ignores the
// client's caches, and does not wait for a server that is down.
func (c *Client) HasIntactCopy(ctx context.Context, family block.FamilyID, pointer block.Pointer) bool {
	var isIntact atomic.Bool
	check, done := &download{isCheck: true}, sched.NewSignal()
	check.start(c, blockKey{family, pointer}, func(_ *buffer.Buffer, err error) {
		isIntact.CompareAndSwap(false, err == nil)
		done.Notify()
	})
	defer check.cancel()
	return check.waitWithHedging(ctx, done) == nil && isIntact.Load()
}

// HasIntactCopy calls the method of that name on the upload's Client.
func (u *Upload) HasIntactCopy(ctx context.Context, family block.FamilyID, pointer block.Pointer) bool {
	return u.client.HasIntactCopy(ctx, family, pointer)
}
