package bench

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/internal/cli/synthetic"
)

// catalogWorkload is the catalog's part of studio. Its files are holes, and a publish changes only a size, so it sends
// nothing to block servers.
type catalogWorkload struct {
	*run
	// sizes has the acknowledged size of each file.
	sizes []atomic.Int64
	// outputs has the last name that each worker has published.
	outputs []string
}

func prepareCatalog(ctx context.Context, r *run) (load.Workload, error) {
	c := &catalogWorkload{r, make([]atomic.Int64, max(r.FileCount, r.CountWorkers())), make([]string, r.CountWorkers())}
	err := runForEachIndex((len(c.sizes)-1)/cloneBatchSize+1, func(directory int) error {
		_, err := r.clients[0].Update(ctx, func(transaction *cowstore.Transaction) error {
			for index := directory * cloneBatchSize; index < min((directory+1)*cloneBatchSize, len(c.sizes)); index++ {
				if _, err := transaction.Create(ctx, c.formatPath(index)); err != nil {
					return err
				}
			}
			return nil
		})
		return err
	})
	return load.Workload{Publish: c.publishVersion, Read: c.openFile}, err
}

func prepareCommit(ctx context.Context, r *run) (load.Workload, error) {
	catalog, err := prepareCatalog(ctx, r)
	return load.Workload{Publish: catalog.Publish}, err
}

func prepareLookup(ctx context.Context, r *run) (load.Workload, error) {
	catalog, err := prepareCatalog(ctx, r)
	return load.Workload{Read: catalog.Read}, err
}

func (c *catalogWorkload) formatPath(index int) string {
	return fmt.Sprintf("%s/shot-%d/%d", c.directory, index/cloneBatchSize, index)
}

// openFile keeps a popular file open, and so pinned, for the duration of a render.
func (c *catalogWorkload) openFile(ctx context.Context, worker *load.Worker) (int64, error) {
	index := worker.PickPopular(len(c.sizes))
	acknowledgedSize := c.sizes[index].Load()
	reader, err := c.getClient(worker).Open(ctx, c.formatPath(index))
	if err != nil {
		return 0, err
	}
	time.AfterFunc(renderDuration, func() { _ = reader.Close() })
	if reader.Size() < acknowledgedSize {
		return 0, fmt.Errorf("%w: opened %s with size=%d, expected size>=%d",
			synthetic.ErrMismatch, c.formatPath(index), reader.Size(), acknowledgedSize)
	}
	return 0, nil
}

// publishVersion changes in place only the worker's own files, because conflicting patches are the combiner's work.
func (c *catalogWorkload) publishVersion(ctx context.Context, worker *load.Worker) (int64, error) {
	if worker.Random.IntN(2) == 0 {
		return 0, c.publishNewName(ctx, worker)
	}
	index := worker.Index + len(c.outputs)*worker.PickPopular(len(c.sizes)/len(c.outputs))
	result, err := c.getClient(worker).Update(ctx, func(transaction *cowstore.Transaction) error {
		return c.extendFile(transaction.Edit(ctx, c.formatPath(index)))
	})
	if err == nil {
		c.sizes[index].Store(result.Files[0].Size)
	}
	return 0, err
}

func (c *catalogWorkload) publishNewName(ctx context.Context, worker *load.Worker) error {
	source, path, previousPath := c.formatPath(worker.PickPopular(len(c.sizes))), c.newPath(), c.outputs[worker.Index]
	c.outputs[worker.Index] = ""
	_, err := c.getClient(worker).Update(ctx, func(transaction *cowstore.Transaction) error {
		if err := c.extendFile(transaction.Clone(ctx, source, path)); err != nil || previousPath == "" {
			return err
		}
		return transaction.Remove(previousPath)
	})
	if err == nil {
		c.outputs[worker.Index] = path
	}
	return err
}

func (c *catalogWorkload) extendFile(output *cowstore.File, err error) error {
	if err != nil {
		return err
	}
	return output.Truncate(output.Size() + c.blockSize)
}
