package bench

import (
	"context"
	"fmt"
	"slices"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/internal/cli/synthetic"
)

const blocksPerPublish = 4

func preparePublish(ctx context.Context, r *run) (load.Workload, error) {
	files, err := r.createFiles(ctx, r.FileCount)
	return load.Workload{Publish: newPublishOperation(r, files)}, err
}

func prepareRead(ctx context.Context, r *run) (load.Workload, error) {
	mix, err := prepareMix(ctx, r)
	return load.Workload{Read: mix.Read}, err
}

func prepareMix(ctx context.Context, r *run) (load.Workload, error) {
	files, err := r.createFiles(ctx, r.FileCount)
	if err != nil {
		return load.Workload{}, err
	}
	// Each client keeps every file open until the client is closed.
	readers := make([]*cowstore.Reader, len(r.clients)*len(files))
	err = runForEachIndex(len(readers), func(index int) (err error) {
		readers[index], err = r.clients[index/len(files)].Open(ctx, files[index%len(files)].path)
		return err
	})
	read := func(ctx context.Context, worker *load.Worker) (int64, error) {
		index := worker.PickPopular(len(files))
		reader := readers[r.getClientIndex(worker)*len(files)+index].WithContext(ctx)
		return verifyBlock(reader, files[index].content, r.pickBlockOffset(worker, r.FileSize), r.blockSize)
	}
	return load.Workload{Publish: newPublishOperation(r, files), Read: read}, err
}

func newPublishOperation(r *run, sources []file) load.Operation {
	return func(ctx context.Context, worker *load.Worker) (int64, error) {
		source, path := sources[worker.PickPopular(len(sources))], r.newPath()
		patch := make(synthetic.Content, 0, blocksPerPublish)
		for len(patch) < min(blocksPerPublish, int((r.FileSize-1)/r.blockSize+1)) {
			offset := r.pickBlockOffset(worker, r.FileSize)
			if !slices.ContainsFunc(patch, func(write synthetic.Write) bool { return write.Offset == offset }) {
				patch = append(patch, newWrite(offset, r.blockSize))
			}
		}
		_, err := r.getClient(worker).Update(ctx, func(transaction *cowstore.Transaction) error {
			output, err := transaction.Clone(ctx, source.path, path)
			if err != nil {
				return err
			}
			return applyWrites(output, patch)
		})
		if err == nil {
			r.sampleWritten(worker, file{path, slices.Concat(source.content, patch)})
		}
		return countBytes(patch), err
	}
}

func countBytes(writes []synthetic.Write) (byteCount int64) {
	for _, write := range writes {
		byteCount += write.Length
	}
	return byteCount
}

func prepareClone(ctx context.Context, r *run) (load.Workload, error) {
	files, err := r.createFiles(ctx, r.FileCount)
	return load.Workload{Publish: func(ctx context.Context, worker *load.Worker) (int64, error) {
		source, path := files[worker.PickPopular(len(files))], r.newPath()
		_, err := r.getClient(worker).Update(ctx, func(transaction *cowstore.Transaction) error {
			return transaction.Copy(source.path, path)
		})
		if err == nil {
			r.sampleWritten(worker, file{path, source.content})
		}
		return 0, err
	}}, err
}

// prepareLargeCommit counts FileCount clones in one transaction as one publish.
func prepareLargeCommit(ctx context.Context, r *run) (load.Workload, error) {
	sources, err := r.createFiles(ctx, 1)
	return load.Workload{Publish: func(ctx context.Context, worker *load.Worker) (int64, error) {
		directory := r.newPath()
		formatPath := func(index int) string { return fmt.Sprintf("%s/frame-%d", directory, index) }
		result, err := r.getClient(worker).Update(ctx, func(transaction *cowstore.Transaction) (err error) {
			for index := 0; index < r.FileCount && err == nil; index++ {
				err = transaction.Copy(sources[0].path, formatPath(index))
			}
			return err
		})
		if err != nil {
			return 0, err
		}
		r.sampleWritten(worker, file{formatPath(worker.Random.IntN(r.FileCount)), sources[0].content})
		for index := range r.FileCount {
			if index >= len(result.Files) || result.Files[index].Path != formatPath(index) {
				return 0, fmt.Errorf("%w: the commit's result lacks %s", synthetic.ErrMismatch, formatPath(index))
			}
		}
		return 0, nil
	}}, err
}

// preparePut makes each worker replace its own file, so that garbage collection bounds the space of a long run.
func preparePut(_ context.Context, r *run) (load.Workload, error) {
	return load.Workload{Publish: func(ctx context.Context, worker *load.Worker) (int64, error) {
		created := file{fmt.Sprintf("%s/worker-%d", r.directory, worker.Index), synthetic.Content{newWrite(0, r.FileSize)}}
		err := putFile(ctx, r.getClient(worker), created, cowstore.Force())
		if err == nil && worker.Index < sampleSize {
			r.verifyLater(worker.Index, created.verifyContent)
		}
		return r.FileSize, err
	}}, nil
}

func prepareGet(ctx context.Context, r *run) (load.Workload, error) {
	files, err := r.createFiles(ctx, r.FileCount)
	return load.Workload{Read: func(ctx context.Context, worker *load.Worker) (int64, error) {
		return r.FileSize, files[worker.PickPopular(len(files))].verifyContent(ctx, r.getClient(worker))
	}}, err
}
