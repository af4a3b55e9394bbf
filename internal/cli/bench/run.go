package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/internal/cli/synthetic"
)

const (
	setupConcurrency = 8
	// sampleSize is the number of written files that are read back after the timed part.
	sampleSize = 8
)

// run is the state that all workloads share.
type run struct {
	Options
	directory string
	clients   []*cowstore.Client
	blockSize int64
	pathCount atomic.Int64

	mutex sync.Mutex
	// finalChecks maps a sample index to a check that runs once the timed part is over.
	finalChecks map[int]func(context.Context, *cowstore.Client) error
}

func (r *run) dialClients(ctx context.Context) error {
	clientCount := min(r.ClientCount, r.CountWorkers())
	if r.Workload == "farm" {
		// Its readers connect in the timed part.
		clientCount = 1
	}
	for range clientCount {
		client, err := r.Dial(ctx)
		if err != nil {
			return err
		}
		r.clients = append(r.clients, client)
	}
	blockSize, err := r.clients[0].GetBlockSize(ctx)
	r.blockSize = int64(blockSize)
	return err
}

func (r *run) closeClients() {
	var closing sync.WaitGroup
	for _, client := range r.clients {
		// A lease that cannot be released expires.
		closing.Go(func() { _ = client.Close() })
	}
	closing.Wait()
}

func (r *run) removeDirectory(ctx context.Context) error {
	_, err := r.clients[0].Update(ctx, func(transaction *cowstore.Transaction) error {
		return transaction.Remove(r.directory, cowstore.Recursive())
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("remove the benchmark's directory %s: %w", r.directory, err)
	}
	return nil
}

func (r *run) getClientIndex(worker *load.Worker) int { return worker.Index % len(r.clients) }

func (r *run) getClient(worker *load.Worker) *cowstore.Client {
	return r.clients[r.getClientIndex(worker)]
}

func (r *run) newPath() string {
	return r.directory + "/" + strconv.FormatInt(r.pathCount.Add(1), 10)
}

// newFile describes a file of new data that has not been written yet.
func (r *run) newFile(size int64) file {
	return file{r.newPath(), synthetic.Content{newWrite(0, size)}}
}

// newWrite ignores Options.Seed, which selects the access pattern, so that the data differs between runs too.
func newWrite(offset, length int64) synthetic.Write {
	return synthetic.Write{Seed: rand.Uint64(), Offset: offset, Length: length}
}

// pickBlockOffset returns the offset of a random block of a file of the given size.
func (r *run) pickBlockOffset(worker *load.Worker, size int64) int64 {
	return worker.Random.Int64N(size) / r.blockSize * r.blockSize
}

// sampleWritten makes written a candidate for being read back.
func (r *run) sampleWritten(worker *load.Worker, written file) {
	r.verifyLater(worker.Random.IntN(sampleSize), written.verifyContent)
}

func (r *run) verifyLater(sampleIndex int, check func(context.Context, *cowstore.Client) error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.finalChecks == nil {
		r.finalChecks = map[int]func(context.Context, *cowstore.Client) error{}
	}
	r.finalChecks[sampleIndex] = check
}

func (r *run) createFiles(ctx context.Context, count int) ([]file, error) {
	files := make([]file, count)
	return files, runForEachIndex(count, func(index int) error {
		files[index] = r.newFile(r.FileSize)
		return putFile(ctx, r.clients[index%len(r.clients)], files[index])
	})
}

func runForEachIndex(count int, task func(index int) error) error {
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(setupConcurrency)
	for index := 0; index < count && failed.Err() == nil; index++ {
		group.Go(func() error { return task(index) })
	}
	return group.Wait()
}
