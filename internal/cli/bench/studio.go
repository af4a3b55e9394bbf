package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/internal/cli/synthetic"
)

const (
	// Half of the publishes are in place, and one in appendPeriod of those appends. The other half go to a new name,
	// and one in newFilePeriod of those is a new file.
	appendPeriod  = 10
	newFilePeriod = 10
	// One in outputReadPeriod reads goes to a recently published name.
	outputReadPeriod = 10
	maxPatchRanges   = 6
)

// studio is the main job: publishes, reads and deletes on a population of files of steady size.
type studio struct {
	*run
	population *population
	readers    []readerPool
}

func prepareStudio(ctx context.Context, r *run) (load.Workload, error) {
	files, err := createPopulation(ctx, r)
	s := &studio{run: r, population: files, readers: make([]readerPool, len(r.clients))}
	for index, client := range r.clients {
		s.readers[index].client = client
	}
	if r.IsColdStart {
		return s.restartClients(), err
	}
	return load.Workload{Publish: s.publishVersion, Read: s.readBlock}, err
}

func (s *studio) getReaders(worker *load.Worker) *readerPool {
	return &s.readers[worker.Index%len(s.readers)]
}

func (s *studio) readBlock(ctx context.Context, worker *load.Worker) (int64, error) {
	source := s.population.pickClone(worker)
	if worker.Random.IntN(outputReadPeriod) == 0 {
		source = s.population.pickOutput(worker)
	}
	return retryRaces(source, func(source *trackedFile) (int64, error) {
		opened, err := s.getReaders(worker).acquireVersion(ctx, source)
		if err != nil {
			return 0, err
		}
		defer opened.releaseReference()
		return opened.readBlock(ctx, worker, s.pickBlockOffset(worker, opened.reader.Size()), s.blockSize)
	})
}

func (s *studio) publishVersion(ctx context.Context, worker *load.Worker) (int64, error) {
	source := s.population.pickClone(worker)
	if worker.Random.IntN(2) == 0 {
		return retryRaces(source, func(source *trackedFile) (int64, error) { return s.publishNewName(ctx, worker, source) })
	}
	isAppend := worker.Random.IntN(appendPeriod) == 0
	defer s.population.countPatch(source)
	return retryRaces(source, func(target *trackedFile) (int64, error) {
		return s.patchInPlace(ctx, worker, target, isAppend)
	})
}

// retryRaces repeats operation on the slot's file after a conflict, or when the file was deleted under it.
func retryRaces(source *slot, operation func(*trackedFile) (int64, error)) (int64, error) {
	for {
		current := source.file.Load()
		byteCount, err := operation(current)
		switch {
		case errors.Is(err, fs.ErrNotExist) && source.file.Load() == current:
			return 0, fmt.Errorf("%w: %s was not deleted: %w", synthetic.ErrMismatch, current.path, err)
		case !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, cowstore.ErrConflict):
			return byteCount, err
		}
	}
}

func (s *studio) patchInPlace(
	ctx context.Context, worker *load.Worker, target *trackedFile, isAppend bool,
) (int64, error) {
	transaction, err := s.getReaders(worker).client.Begin(ctx)
	if err != nil {
		return 0, err
	}
	defer transaction.Abort()
	output, err := transaction.Edit(ctx, target.path, cowstore.MergeAppends())
	if err != nil {
		return 0, err
	}
	base, _ := output.Base()
	writes := s.drawPatch(worker, base.Size)
	if isAppend {
		writes = synthetic.Content{newWrite(base.Size, s.drawLength(worker))}
	}
	if err := applyWrites(output, writes); err != nil {
		return 0, err
	}
	return countBytes(writes), target.trackCommit(base.Version, writes, func() (cowstore.CommitResult, error) {
		result, err := transaction.Commit(ctx)
		// Unless it is resolved, one unknown outcome makes every later check of the file fail.
		if unknown, ok := errors.AsType[*cowstore.OutcomeUnknownError](err); ok {
			return s.getReaders(worker).client.Resolve(ctx, unknown.Transaction)
		}
		return result, err
	})
}

// publishNewName also carries the population's deletes, so that they are not counted as publishes of their own.
func (s *studio) publishNewName(ctx context.Context, worker *load.Worker, source *trackedFile) (int64, error) {
	path := s.newPath()
	var output *cowstore.File
	var writes synthetic.Content
	turnover := s.population.beginTurnover()
	result, err := s.getReaders(worker).client.Update(ctx, func(transaction *cowstore.Transaction) (err error) {
		if worker.Random.IntN(newFilePeriod) == 0 {
			output, err = transaction.Create(ctx, path)
			writes = synthetic.Content{newWrite(0, s.drawLength(worker))}
		} else {
			output, err = transaction.Clone(ctx, source.path, path)
			writes = s.drawPatch(worker, s.FileSize)
		}
		if err != nil {
			return err
		}
		return errors.Join(applyWrites(output, writes), turnover.addOperations(transaction))
	})
	turnover.finish(result, err)
	if err != nil {
		return 0, err
	}
	// The expected content depends on the source's commits in flight. The wait for them is no part of this publish.
	worker.DeferredCheck = func() (err error) {
		var inherited synthetic.Content
		if base, isClone := output.Base(); isClone {
			if inherited, err = source.getContent(base.Version); err != nil {
				return err
			}
		}
		s.population.addOutput(newTrackedFile(file{path, slices.Concat(inherited, writes)}, result.Files[0].Version))
		return nil
	}
	return countBytes(writes), nil
}

// drawPatch returns 1 to 6 unaligned ranges. One in seven crosses a block boundary, so they touch 4 blocks on average.
func (s *studio) drawPatch(worker *load.Worker, size int64) synthetic.Content {
	patch := make(synthetic.Content, 1+worker.Random.IntN(maxPatchRanges))
	for index := range patch {
		patch[index] = s.drawPatchRange(worker.Random, size)
	}
	return patch
}

func (r *run) drawPatchRange(random *rand.Rand, size int64) synthetic.Write {
	length := min(1+random.Int64N(2*r.blockSize/7), size)
	return newWrite(random.Int64N(size-length+1), length)
}

// drawLength returns the length of an append or a new file, which also touch about 4 blocks on average.
func (s *studio) drawLength(worker *load.Worker) int64 {
	return 1 + worker.Random.Int64N((2*blocksPerPublish-1)*s.blockSize)
}
