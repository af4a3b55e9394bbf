package calls_test

import (
	"crypto/rand"
	"errors"
	"io/fs"

	"github.com/timbrel-animation/cowstore"
)

// directoryCalls leave the directory with the entries that it had.
var directoryCalls = []call{
	{"Stat", measureStat},
	{"ReadDir", func(f *fixture, path string) {
		f.repeatCall(func() error { return consumeListing(f.client.ReadDir(f.Context(), path)) })
	}},
	{"fs.ReadDir", func(f *fixture, path string) {
		f.repeatCall(func() error { return getError(fs.ReadDir(f.client.FS(f.Context()), path[1:])) })
	}},
	{"Create+Remove(entry)", func(f *fixture, path string) {
		f.repeatCommit(func(transaction *cowstore.Transaction) error {
			entryPath := path + "/" + rand.Text()
			return errors.Join(f.stageSmallFile(transaction, entryPath), transaction.Remove(entryPath))
		})
	}},
	{"Rename+Rename", func(f *fixture, path string) {
		f.repeatCommit(func(transaction *cowstore.Transaction) error {
			newPath := generatePath()
			return errors.Join(transaction.Rename(path, newPath), transaction.Rename(newPath, path))
		})
	}},
	{"Remove+Restore", func(f *fixture, path string) {
		f.repeatCommit(func(transaction *cowstore.Transaction) error {
			return errors.Join(transaction.Remove(path, cowstore.Recursive()), transaction.Restore(path, cowstore.Recursive()))
		})
	}},
	{"CloneDirectory", func(f *fixture, path string) {
		f.repeatCall(func() error { return getError(f.client.CloneDirectory(f.Context(), path, generatePath())) })
	}},
}
