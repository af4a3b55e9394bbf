// Package transfer copies files and directory trees between the local file system and a cluster.
//
// It keeps modes, modification times, symlinks and holes. A tree transfer that was interrupted resumes when it is run
// again, because files whose block digests match on both sides are skipped.
package transfer

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/timbrel-animation/cowstore"
)

// Each file in transit holds a share of memoryBudget, so that 64 small files run at once, but only two large ones,
// which are parallel internally.
const (
	memoryBudget       = 128 << 20
	minFileMemory      = 2 << 20
	maxFileMemory      = 64 << 20
	maxConcurrentFiles = memoryBudget / minFileMemory
)

// Progress observes a transfer in bytes. It must be safe for concurrent use.
type Progress interface {
	// AddTotal announces work. A stream of unknown length announces none.
	AddTotal(byteCount int64)
	// Advance reports bytes that were copied, compared or skipped.
	Advance(byteCount int64)
}

// Copier transfers files through one client.
type Copier struct {
	TreeOptions
	// Source is what GetTree reads. It is the client unless the caller replaces it by one of its views.
	Source cowstore.Tree
	// LostRanges are ascending and disjoint. GetFile and GetStream write zeros in their place.
	LostRanges []cowstore.Range
	client     *cowstore.Client
	progress   Progress
	memory     *semaphore.Weighted
}

// NewCopier returns a Copier that reports to progress.
func NewCopier(client *cowstore.Client, progress Progress) *Copier {
	return &Copier{Source: client, client: client, progress: progress, memory: semaphore.NewWeighted(memoryBudget)}
}

// beginTreeTransfer contacts the catalog, so that an unreachable cluster is reported after the ordinary timeout. Calls
// with the returned context wait during a later outage.
func (c *Copier) beginTreeTransfer(ctx context.Context) (context.Context, error) {
	if err := c.validate(); err != nil {
		return nil, err
	}
	_, err := c.client.GetBlockSize(ctx)
	return c.client.NewTransferContext(ctx), err
}

// progressWriter reports the bytes written to it.
type progressWriter struct{ Progress }

func (w progressWriter) Write(data []byte) (int, error) {
	w.Advance(int64(len(data)))
	return len(data), nil
}
