package bench

import (
	"context"
	"errors"
	"io/fs"

	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/internal/cli/synthetic"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// prepareFarm makes each of ClientCount new clients connect and read all of one file, once and at the same time.
func prepareFarm(ctx context.Context, r *run) (load.Workload, error) {
	files, err := r.createFarmFiles(ctx)
	return load.Workload{BurstSize: r.ClientCount, Read: func(ctx context.Context, worker *load.Worker) (int64, error) {
		client, err := r.Dial(ctx)
		if err != nil {
			return 0, err
		}
		r.mutex.Lock()
		r.clients = append(r.clients, client)
		r.mutex.Unlock()
		return r.FileSize, files[worker.Index%len(files)].verifyContent(ctx, client)
	}}, err
}

// createFarmFiles derives the content of SharedPath from the path, so that every process can check it.
func (r *run) createFarmFiles(ctx context.Context) ([]file, error) {
	if r.SharedPath == "" {
		return r.createFiles(ctx, r.FileCount)
	}
	seed := uint64(block.ComputeCRC([]byte(r.SharedPath)))
	shared := file{r.SharedPath, synthetic.Content{{Seed: seed, Length: r.FileSize}}}
	_, err := r.clients[0].Stat(ctx, shared.path)
	if errors.Is(err, fs.ErrNotExist) {
		err = putFile(ctx, r.clients[0], shared)
	}
	return []file{shared}, err
}
