package bench

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/internal/cli/synthetic"
)

const (
	changesPerSave      = 4
	maxSaveChangeLength = 4 << 10
)

// prepareSave writes whole files again, each with a few small changes. Saves of one file take turns.
func prepareSave(ctx context.Context, r *run) (load.Workload, error) {
	files, err := r.createFiles(ctx, r.FileCount)
	mutexes, isShifted := make([]sync.Mutex, len(files)), make([]bool, len(files))
	return load.Workload{Publish: func(ctx context.Context, worker *load.Worker) (int64, error) {
		index := worker.Index % len(files)
		mutexes[index].Lock()
		defer mutexes[index].Unlock()
		isShifted[index] = !isShifted[index]
		saved := file{files[index].path, changeContent(files[index].content, worker.Random, isShifted[index])}
		_, err := r.getClient(worker).Update(ctx, func(transaction *cowstore.Transaction) error {
			output, err := transaction.Replace(ctx, saved.path)
			if err == nil {
				_, err = output.ReadFrom(saved.content.NewReader())
			}
			return err
		})
		if err == nil {
			files[index] = saved
			r.verifyLater(index%sampleSize, func(ctx context.Context, client *cowstore.Client) error {
				return saved.verifyContent(ctx, client)
			})
		}
		return saved.content.Size(), err
	}}, err
}

// changeContent overwrites some ranges or, if isShifted, inserts and removes them in turn.
func changeContent(content synthetic.Content, random *rand.Rand, isShifted bool) synthetic.Content {
	for change := range changesPerSave {
		size := content.Size()
		length := 1 + random.Int64N(min(maxSaveChangeLength, max(size/2, 1)))
		write, removedLength := newWrite(random.Int64N(size-length+1), length), length
		if isShifted && change%2 == 0 {
			removedLength = 0
		} else if isShifted {
			write.Length = 0
		}
		content = content.Splice(write, removedLength)
	}
	return content
}
