package bench

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
)

const (
	originalCount   = 2
	clonesPerOutput = 32
	cloneBatchSize  = 1000
)

// population is the set of files of the studio workload. Two rules keep its live size steady: a file published under
// a new name displaces the oldest such file, and once in-place patches add up to half the size of one file, the clone
// that was patched first is deleted and replaced by a new clone of its original.
type population struct {
	run         *run
	clones      []*slot
	outputs     []*slot
	patchBudget int

	mutex       sync.Mutex
	outputCount int
	patchCount  int
	// patched lists the slots that have patches, in the order of their first one.
	patched []*slot
	// displacedPaths are in no slot any more, and wait to be deleted.
	displacedPaths []string
}

// slot is one rank of popularity. A file is deleted only after it has left its slot.
type slot struct {
	original file
	file     atomic.Pointer[trackedFile]
	// patchCount is guarded by population.mutex.
	patchCount int
}

func createPopulation(ctx context.Context, r *run) (*population, error) {
	createFiles, patchBudget := r.createFiles, int(r.FileSize/2/(blocksPerPublish*r.blockSize))
	if r.Aged {
		createFiles, patchBudget = r.createAgedFiles, math.MaxInt
	}
	originals, err := createFiles(ctx, originalCount)
	if err != nil {
		return nil, err
	}
	slots := make([]*slot, r.FileCount+r.FileCount/clonesPerOutput+1)
	for index := range slots {
		slots[index] = &slot{original: originals[index%originalCount]}
	}
	for batch := range slices.Chunk(slots, cloneBatchSize) {
		result, err := r.clients[0].Update(ctx, func(transaction *cowstore.Transaction) (err error) {
			for _, empty := range batch {
				err = errors.Join(err, transaction.Copy(empty.original.path, r.newPath()))
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		for index, empty := range batch {
			empty.file.Store(empty.trackClone(result.Files[index]))
		}
	}
	return &population{run: r, clones: slots[:r.FileCount], outputs: slots[r.FileCount:], patchBudget: patchBudget}, nil
}

func (s *slot) trackClone(clone cowstore.FileInfo) *trackedFile {
	return newTrackedFile(file{clone.Path, s.original.content}, clone.Version)
}

func (p *population) pickClone(worker *load.Worker) *slot {
	return p.clones[worker.PickPopular(len(p.clones))]
}

func (p *population) pickOutput(worker *load.Worker) *slot {
	return p.outputs[worker.Random.IntN(len(p.outputs))]
}

func (p *population) countPatch(target *slot) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if target.patchCount == 0 {
		p.patched = append(p.patched, target)
	}
	target.patchCount++
	p.patchCount++
}

func (p *population) addOutput(output *trackedFile) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.outputCount++
	p.displaceFile(p.outputs[p.outputCount%len(p.outputs)], output)
}

func (p *population) displaceFile(target *slot, successor *trackedFile) {
	p.displacedPaths = append(p.displacedPaths, target.file.Swap(successor).path)
}

// turnover is the population's pending deletes and replacement, as part of one commit.
type turnover struct {
	population   *population
	removedPaths []string
	// replaced may be nil.
	replaced *slot
}

func (p *population) beginTurnover() turnover {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	begun := turnover{population: p, removedPaths: p.displacedPaths}
	p.displacedPaths = nil
	if p.patchCount > p.patchBudget {
		begun.replaced, p.patched = p.patched[0], p.patched[1:]
		p.patchCount -= begun.replaced.patchCount
		begun.replaced.patchCount = 0
	}
	return begun
}

// addOperations adds the last operations of transaction.
func (t turnover) addOperations(transaction *cowstore.Transaction) (err error) {
	for _, path := range t.removedPaths {
		err = errors.Join(err, transaction.Remove(path))
	}
	if t.replaced != nil {
		err = errors.Join(err, transaction.Copy(t.replaced.original.path, t.population.run.newPath()))
	}
	return err
}

// finish records the commit's outcome. After a refusal, a later commit repeats the deletes.
func (t turnover) finish(result cowstore.CommitResult, err error) {
	p := t.population
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case err == nil && t.replaced != nil:
		p.displaceFile(t.replaced, t.replaced.trackClone(result.Files[len(result.Files)-1]))
	case err != nil && !errors.Is(err, cowstore.ErrOutcomeUnknown):
		p.displacedPaths = append(p.displacedPaths, t.removedPaths...)
	}
}
