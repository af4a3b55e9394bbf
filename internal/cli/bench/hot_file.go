package bench

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"
	"strconv"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/internal/cli/synthetic"
)

// prepareHotFile gives each worker of each process its own block of one of the files. No update may be lost, so the
// files are read back afterwards.
func prepareHotFile(ctx context.Context, r *run) (load.Workload, error) {
	r.FileSize = max(r.FileSize, int64((r.CountWorkers()*r.ProcessCount-1)/r.FileCount+1)*r.blockSize)
	createFiles, verifyWrites := r.createFiles, file.verifyPatchedContent
	if r.SharedPath != "" {
		createFiles, verifyWrites = r.createSharedFiles, file.verifyRanges
	}
	files, err := createFiles(ctx, r.FileCount)
	// lastWrites has an element for each file and worker.
	lastWrites := make([]synthetic.Content, len(files))
	for index, hot := range files {
		lastWrites[index] = make(synthetic.Content, r.CountWorkers())
		r.verifyLater(index, func(ctx context.Context, client *cowstore.Client) error {
			writes := slices.DeleteFunc(lastWrites[index], func(write synthetic.Write) bool { return write.Length == 0 })
			return verifyWrites(hot, ctx, client, writes)
		})
	}
	mode := cowstore.Merge()
	if r.Strict {
		mode = cowstore.Rebase()
	}
	return load.Workload{Publish: func(ctx context.Context, worker *load.Worker) (int64, error) {
		writerIndex := worker.Index*r.ProcessCount + r.ProcessIndex
		fileIndex, blockIndex := writerIndex%len(files), writerIndex/len(files)
		write := newWrite(int64(blockIndex)*r.blockSize, r.blockSize)
		_, err := r.getClient(worker).Update(ctx, func(transaction *cowstore.Transaction) error {
			output, err := transaction.Edit(ctx, files[fileIndex].path, mode)
			if err != nil {
				return err
			}
			return write.ApplyTo(output)
		})
		if err == nil {
			lastWrites[fileIndex][worker.Index] = write
		} else if errors.Is(err, cowstore.ErrOutcomeUnknown) && r.SharedPath != "" {
			lastWrites[fileIndex][worker.Index] = synthetic.Write{}
		}
		return write.Length, err
	}}, err
}

// createSharedFiles creates sparse files, unless another process has.
func (r *run) createSharedFiles(ctx context.Context, count int) ([]file, error) {
	files := make([]file, count)
	return files, runForEachIndex(count, func(index int) error {
		files[index].path = path.Join(r.SharedPath, strconv.Itoa(index))
		_, err := r.clients[0].Update(ctx, func(transaction *cowstore.Transaction) error {
			output, err := transaction.Create(ctx, files[index].path)
			if err != nil {
				return err
			}
			return output.Truncate(r.FileSize)
		})
		if errors.Is(err, fs.ErrExist) {
			return nil
		}
		return err
	})
}

func (f file) verifyPatchedContent(ctx context.Context, client *cowstore.Client, writes synthetic.Content) error {
	return file{f.path, slices.Concat(f.content, writes)}.verifyContent(ctx, client)
}

// verifyRanges reads only the ranges of writes, because other processes own the rest of the file.
func (f file) verifyRanges(ctx context.Context, client *cowstore.Client, writes synthetic.Content) error {
	reader, err := client.Open(ctx, f.path)
	if err != nil {
		return err
	}
	defer reader.Close()
	return runForEachIndex(len(writes), func(index int) error {
		_, err := verifyBlock(reader, writes[index:index+1], writes[index].Offset, writes[index].Length)
		return err
	})
}
