package workload

import (
	"context"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
)

const (
	burstInterval   = time.Second
	maxBurstClients = 32
)

// readInBurst has many clients read one block at once, as a render farm does. Its members then redirect to relays.
func (w *workload) readInBurst(ctx context.Context, worker *load.Worker) {
	file := w.population.pickPopularFile(worker)
	var readers []*reader
	for _, c := range w.clients[:min(len(w.clients), maxBurstClients)] {
		opened, err := c.openFile(ctx, file)
		if err != nil {
			return
		}
		defer opened.Close()
		readers = append(readers, opened)
	}
	blockIndex := w.layout.drawOffset(worker.Random, readers[0].Size()) / w.layout.blockSize
	var reads sync.WaitGroup
	for _, opened := range readers {
		bounds := w.layout.drawReadBounds(worker.Random)
		// The outcome is in the record.
		reads.Go(func() { _, _ = opened.readBlock(blockIndex, bounds) })
	}
	reads.Wait()
}
