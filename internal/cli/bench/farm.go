package bench

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
)

// prepareFarm makes each of ClientCount new clients connect and read all of one file, once and at the same time.
func prepareFarm(ctx context.Context, r *run) (load.Workload, error) {
	files, err := r.createFiles(ctx, r.FileCount)
	return load.Workload{BurstSize: r.ClientCount, Read: func(ctx context.Context, worker *load.Worker) (int64, error) {
		client, err := r.Dial(ctx)
		if err != nil {
			return 0, err
		}
		r.mutex.Lock()
		r.clients = append(r.clients, client)
		r.mutex.Unlock()
		return r.FileSize, verifyFile(ctx, client, files[worker.Index%len(files)])
	}}, err
}
