package calls_test

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

const (
	smallSize      = 1000
	holeSize       = 300e9
	filesPerCommit = 1000
)

var (
	largeSize  = flag.Int64("large-size", 1e9, "bytes in the large file")
	entryCount = flag.Int("entry-count", 100_000, "files in the large directory")
	cloneDepth = flag.Int("clone-depth", 1000, "patched clones in the chain")
)

// input is a file or a directory. One that scripts/time-commands.sh has already stored at the same path is reused.
type input struct{ name, path string }

func (f *fixture) createFiles() []input {
	f.createRandomFile("/small", 0, smallSize)
	f.createRandomFile("/large", 0, *largeSize)
	f.createRandomFile("/sparse", holeSize, smallSize)
	f.createRandomFile("/chain/0", 0, 64<<10)
	chainEnd := fmt.Sprint("/chain/", *cloneDepth)
	if f.isAbsent(chainEnd) {
		for depth := range *cloneDepth {
			f.commitPatchedClone(fmt.Sprint("/chain/", depth), fmt.Sprint("/chain/", depth+1))
		}
	}
	return []input{
		{"1KB", "/small"}, {"large", "/large"}, {"sparse", "/sparse"}, {"first-clone", "/chain/1"}, {"last-clone", chainEnd},
	}
}

func (f *fixture) createDirectories() []input {
	f.createDirectory("/frame", 1)
	f.createDirectory("/frames", *entryCount)
	return []input{{"1-file", "/frame"}, {fmt.Sprint(*entryCount, "-files"), "/frames"}}
}

func (f *fixture) isAbsent(path string) bool {
	return errors.Is(getError(f.client.Stat(f.Context(), path)), fs.ErrNotExist)
}

func (f *fixture) createRandomFile(path string, offset, length int64) {
	if f.isAbsent(path) {
		f.commitTransaction(func(transaction *cowstore.Transaction) error {
			return f.stageFile(transaction, path, offset, io.LimitReader(clustertest.NewContentReader(), length))
		})
	}
}

func (f *fixture) createDirectory(path string, fileCount int) {
	if !f.isAbsent(path) {
		return
	}
	for first := 0; first < fileCount; first += filesPerCommit {
		f.commitTransaction(func(transaction *cowstore.Transaction) (err error) {
			for index := first; index < min(first+filesPerCommit, fileCount) && err == nil; index++ {
				err = f.stageSmallFile(transaction, fmt.Sprintf("%s/%09d", path, index))
			}
			return err
		})
	}
}

func (f *fixture) stageSmallFile(transaction *cowstore.Transaction, path string) error {
	return f.stageFile(transaction, path, 0, io.LimitReader(clustertest.NewContentReader(), smallSize))
}

func (f *fixture) stageFile(transaction *cowstore.Transaction, path string, offset int64, content io.Reader) error {
	file, err := transaction.Create(f.Context(), path)
	if err != nil {
		return err
	}
	return errors.Join(getError(file.Seek(offset, io.SeekStart)), getError(file.ReadFrom(content)))
}

func (f *fixture) commitPatchedClone(source, path string) {
	f.commitTransaction(func(transaction *cowstore.Transaction) error {
		file, err := transaction.Clone(f.Context(), source, path)
		if err != nil {
			return err
		}
		return writePatch(file)
	})
}

// writePatch writes new bytes each time, because an unchanged block is not uploaded.
func writePatch(file *cowstore.File) error {
	return getError(file.WriteAt(clustertest.GenerateContent(smallSize), smallSize/2))
}
