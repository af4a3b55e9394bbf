package bench

import (
	"context"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
)

// coldStart runs studio on new clients. Each connects in its first operation, whose latency includes that.
type coldStart struct {
	*studio
	// dialMutexes guards the client of each element of studio.readers.
	dialMutexes []sync.Mutex
}

// restartClients returns the workload of s on new clients. Of the old ones, only the first stays open, for the cleanup.
func (s *studio) restartClients() load.Workload {
	_ = runForEachIndex(len(s.clients)-1, func(index int) error { return s.clients[index+1].Close() })
	s.clients, s.readers = s.clients[:1], make([]readerPool, len(s.readers))
	start := &coldStart{s, make([]sync.Mutex, len(s.readers))}
	return load.Workload{Publish: start.connectBefore(s.publishVersion), Read: start.connectBefore(s.readBlock)}
}

func (c *coldStart) connectBefore(operation load.Operation) load.Operation {
	return func(ctx context.Context, worker *load.Worker) (int64, error) {
		if err := c.connectClient(ctx, worker.Index%len(c.readers)); err != nil {
			return 0, err
		}
		return operation(ctx, worker)
	}
}

func (c *coldStart) connectClient(ctx context.Context, index int) error {
	c.dialMutexes[index].Lock()
	defer c.dialMutexes[index].Unlock()
	if c.readers[index].client != nil {
		return nil
	}
	client, err := c.Dial(ctx)
	if err != nil {
		return err
	}
	c.readers[index].client = client
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.clients = append(c.clients, client)
	return nil
}
