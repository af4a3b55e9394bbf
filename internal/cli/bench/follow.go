package bench

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/internal/cli/synthetic"
)

// deliveryTimeout bounds the wait of a commit for its followers.
const deliveryTimeout = 30 * time.Second

// delivery is a commit whose change has not reached all of its followers.
type delivery struct {
	remainingCount atomic.Int64
	done           chan struct{}
}

// followerSet has one follower for each client. Client i follows the directory i modulo directoryCount.
type followerSet struct {
	*run
	directoryCount int
	// deliveries maps a path to its *delivery.
	deliveries sync.Map
	failure    atomic.Pointer[error]
}

// prepareFollow creates symlinks in FileCount directories. The latency of a publish is the time from the commit's
// acknowledgement until the last follower of its directory has the change. Each must get it once.
func prepareFollow(ctx context.Context, r *run) (load.Workload, error) {
	f := &followerSet{run: r, directoryCount: min(r.FileCount, len(r.clients))}
	following, stopFollowing := context.WithCancel(ctx)
	r.verifyLater(0, func(context.Context, *cowstore.Client) error {
		defer stopFollowing()
		if failure := f.failure.Load(); failure != nil {
			return *failure
		}
		return nil
	})
	return load.Workload{Publish: f.publishChange}, runForEachIndex(len(r.clients), func(index int) error {
		directory := f.formatDirectory(index % f.directoryCount)
		cursor, err := r.clients[index].GetCursor(ctx, directory)
		if err == nil {
			go f.followDirectory(following, r.clients[index], directory, cursor)
		}
		return err
	})
}

func (f *followerSet) formatDirectory(index int) string {
	return fmt.Sprint(f.directory, "/shot-", index)
}

func (f *followerSet) followDirectory(
	ctx context.Context, client *cowstore.Client, directory string, cursor cowstore.Cursor,
) {
	isReceived := map[string]bool{}
	for change, err := range client.Changes(ctx, directory, cowstore.ChangeOptions{After: cursor, Follow: true}) {
		if err == nil && isReceived[change.Path] {
			err = fmt.Errorf("%w: the log of %s repeats %s", synthetic.ErrMismatch, directory, change.Path)
		}
		if err != nil {
			f.failure.CompareAndSwap(nil, &err)
			return
		}
		isReceived[change.Path] = true
		if awaited, ok := f.deliveries.Load(change.Path); ok && awaited.(*delivery).remainingCount.Add(-1) == 0 {
			close(awaited.(*delivery).done)
		}
	}
}

func (f *followerSet) publishChange(ctx context.Context, worker *load.Worker) (int64, error) {
	index := worker.Random.IntN(f.directoryCount)
	path := fmt.Sprint(f.formatDirectory(index), "/", f.pathCount.Add(1))
	awaited := &delivery{done: make(chan struct{})}
	awaited.remainingCount.Store(int64((len(f.clients) - index + f.directoryCount - 1) / f.directoryCount))
	f.deliveries.Store(path, awaited)
	defer f.deliveries.Delete(path)
	_, err := f.getClient(worker).Update(ctx, func(transaction *cowstore.Transaction) error {
		return transaction.Symlink("target", path)
	})
	if err != nil {
		return 0, err
	}
	worker.LatencyStart = time.Now()
	select {
	case <-awaited.done:
		return 0, nil
	case <-ctx.Done():
		return 0, ctx.Err()
	case <-time.After(deliveryTimeout):
		return 0, fmt.Errorf("%d followers lack %s after %s", awaited.remainingCount.Load(), path, deliveryTimeout)
	}
}
