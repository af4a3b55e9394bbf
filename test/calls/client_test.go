package calls_test

import (
	"bytes"
	"errors"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

// clientCalls take no existing file or directory.
var clientCalls = []call{
	{"LoadConfig+Dial+Stat+Close", func(f *fixture, path string) {
		f.repeatCall(func() error {
			client := f.dialClient()
			return errors.Join(getError(client.Stat(f.Context(), path)), client.Close())
		})
	}},
	{"GetBlockSize", func(f *fixture, _ string) {
		f.repeatCall(func() error { return getError(f.client.GetBlockSize(f.Context())) })
	}},
	{"GetLatestVersion", func(f *fixture, path string) {
		f.repeatCall(func() error { return getError(f.client.GetLatestVersion(f.Context(), path)) })
	}},
	{"GetUsage", func(f *fixture, _ string) {
		f.repeatCall(func() error { return getError(f.client.GetUsage(f.Context())) })
	}},
	{"ComputeDigest(4MiB)", func(f *fixture, _ string) {
		for content := clustertest.GenerateContent(4 << 20); f.Loop(); {
			require.NotZero(f, cowstore.ComputeDigest(content))
		}
	}},
	{"Begin+CheckLease+Abort", func(f *fixture, _ string) {
		f.repeatAbort(func(transaction *cowstore.Transaction) { require.NoError(f, transaction.CheckLease(f.Context())) })
	}},
	{"Resolve", func(f *fixture, _ string) {
		f.repeatAbort(func(transaction *cowstore.Transaction) {
			require.ErrorIs(f, getError(f.client.Resolve(f.Context(), transaction.ID())), cowstore.ErrAborted)
		})
	}},
	{"Mkdir", func(f *fixture, _ string) {
		f.repeatCommit(func(transaction *cowstore.Transaction) error { return transaction.Mkdir(generatePath()) })
	}},
	{"Symlink", func(f *fixture, path string) {
		f.repeatCommit(func(transaction *cowstore.Transaction) error { return transaction.Symlink(path, generatePath()) })
	}},
	{"Create+ReadFrom(1KB)", measureCreation(smallSize)},
	{"Create+ReadFrom(100MB)", measureCreation(100e6)},
	{"1000*(Create+ReadFrom(1KB))", func(f *fixture, _ string) {
		for f.Loop() {
			f.createDirectory(generatePath(), filesPerCommit)
		}
	}},
	{"10000*Copy", func(f *fixture, _ string) {
		f.repeatCommit(func(transaction *cowstore.Transaction) (err error) {
			for index := 0; index < limits.MaxOperationsPerCommit && err == nil; index++ {
				err = transaction.Copy("/small", generatePath())
			}
			return err
		})
	}},
}

func measureCreation(size int) func(*fixture, string) {
	return func(f *fixture, _ string) {
		content := clustertest.GenerateContent(size)
		f.repeatCommit(func(transaction *cowstore.Transaction) error {
			return f.stageFile(transaction, generatePath(), 0, bytes.NewReader(content))
		})
	}
}

func (f *fixture) repeatAbort(use func(*cowstore.Transaction)) {
	for f.Loop() {
		transaction, err := f.client.Begin(f.Context())
		require.NoError(f, err)
		use(transaction)
		transaction.Abort()
	}
}
