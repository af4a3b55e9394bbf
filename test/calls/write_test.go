package calls_test

import (
	"context"
	"errors"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

// writeCalls each include one commit.
var writeCalls = []call{
	{"Copy", func(f *fixture, path string) {
		f.repeatCommit(func(transaction *cowstore.Transaction) error { return transaction.Copy(path, generatePath()) })
	}},
	{"Clone", func(f *fixture, path string) {
		f.repeatCommit(func(transaction *cowstore.Transaction) error {
			return getError(transaction.Clone(f.Context(), path, generatePath()))
		})
	}},
	{"CloneReader", func(f *fixture, path string) {
		source := f.openFile(path)
		f.repeatCommit(func(transaction *cowstore.Transaction) error {
			return getError(transaction.CloneReader(source, generatePath()))
		})
	}},
	{"Clone+WriteAt", func(f *fixture, path string) {
		for f.Loop() {
			f.commitPatchedClone(path, generatePath())
		}
	}},
	{"Clone+WriteAt+Adopt", func(f *fixture, path string) {
		f.repeatAbort(func(abandoned *cowstore.Transaction) {
			file, err := abandoned.Clone(f.Context(), path, generatePath())
			require.NoError(f, err)
			require.NoError(f, writePatch(file))
			f.commitTransaction(func(transaction *cowstore.Transaction) error {
				return getError(transaction.Adopt(f.Context(), file))
			})
		})
	}},
	{"Edit+WriteAt", measureEdit(writePatch)},
	{"Edit(Merge)+WriteAt", measureEdit(writePatch, cowstore.Merge())},
	{"Edit(Rebase)+WriteAt", measureEdit(writePatch, cowstore.Rebase())},
	{"Edit+WriteAt+Flush+IsModified", measureEdit(func(file *cowstore.File) error {
		return errors.Join(writePatch(file), file.Flush(), getError(file.IsModified()))
	})},
	{"Edit+ReadAt", measureEdit(func(file *cowstore.File) error {
		return getError(file.ReadAt(make([]byte, smallSize), file.Size()-smallSize))
	})},
	{"Edit+Truncate", measureEdit(func(file *cowstore.File) error { return file.Truncate(file.Size() / 2) })},
	{"Edit+SaveAs", measureEdit(func(file *cowstore.File) error { return file.SaveAs(generatePath()) })},
	{"Replace+Write", measureChange(func(ctx context.Context, transaction *cowstore.Transaction, path string) error {
		file, err := transaction.Replace(ctx, path)
		if err != nil {
			return err
		}
		return getError(file.Write(clustertest.GenerateContent(smallSize)))
	})},
	{"SetAttributes", measureChange(func(_ context.Context, transaction *cowstore.Transaction, path string) error {
		return transaction.SetAttributes(path, cowstore.WithMode(0o400))
	})},
	{"Rename", measureChange(func(_ context.Context, transaction *cowstore.Transaction, path string) error {
		return transaction.Rename(path, generatePath())
	})},
	{"Remove", measureChange(func(_ context.Context, transaction *cowstore.Transaction, path string) error {
		return transaction.Remove(path)
	})},
	{"Remove+Restore", measureChange(func(_ context.Context, transaction *cowstore.Transaction, path string) error {
		return errors.Join(transaction.Remove(path), transaction.Restore(path))
	})},
}

// measureChange commits change to a new copy of the input each time. The copy is not timed.
func measureChange(
	change func(ctx context.Context, transaction *cowstore.Transaction, path string) error,
) func(*fixture, string) {
	return func(f *fixture, source string) {
		for f.Loop() {
			f.StopTimer()
			path := generatePath()
			f.commitTransaction(func(transaction *cowstore.Transaction) error { return transaction.Copy(source, path) })
			f.StartTimer()
			f.commitTransaction(func(transaction *cowstore.Transaction) error { return change(f.Context(), transaction, path) })
		}
	}
}

func measureEdit(edit func(*cowstore.File) error, options ...cowstore.OperationOption) func(*fixture, string) {
	return measureChange(func(ctx context.Context, transaction *cowstore.Transaction, path string) error {
		file, err := transaction.Edit(ctx, path, options...)
		if err != nil {
			return err
		}
		return edit(file)
	})
}
