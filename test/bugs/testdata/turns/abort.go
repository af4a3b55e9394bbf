// Command abort gives up a transaction with two Rebase edits after a conflict at a third file, and times the next commit
// to the first file. It uses only the API of v0.1.0, and exits 1 if that commit takes over 1.5 s.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/timbrel-animation/cowstore"
)

const blockSize = 64 << 10

var ctx = context.Background()

func requireValue[T any](value T, err error) T {
	if err != nil {
		fmt.Println(err)
		os.Exit(2)
	}
	return value
}

func dialClient() *cowstore.Client {
	return requireValue(cowstore.Dial(ctx, requireValue(cowstore.LoadConfig(os.Getenv("COWSTORE_CONFIG")))))
}

func editFiles(client *cowstore.Client, blockIndex int64, paths ...string) *cowstore.Transaction {
	transaction := requireValue(client.Begin(ctx))
	for _, path := range paths {
		file := requireValue(transaction.Edit(ctx, path, cowstore.Rebase()))
		requireValue(file.WriteAt([]byte(time.Now().String()), blockIndex*blockSize))
	}
	return transaction
}

func main() {
	client, paths := dialClient(), []string{"/a", "/b", "/c"}
	transaction := requireValue(client.Begin(ctx))
	for _, path := range paths {
		requireValue(requireValue(transaction.Create(ctx, path)).WriteAt([]byte("x"), 2*blockSize))
	}
	requireValue(transaction.Commit(ctx))
	transaction = editFiles(client, 0, "/a", "/b")
	requireValue(requireValue(transaction.Edit(ctx, "/c")).WriteAt([]byte("x"), 0))
	other := dialClient()
	requireValue(editFiles(other, 1, paths...).Commit(ctx))
	if _, err := transaction.Commit(ctx); !errors.Is(err, cowstore.ErrConflict) {
		fmt.Println("expected ErrConflict, got", err)
		os.Exit(2)
	}
	transaction.Abort()
	start := time.Now()
	requireValue(editFiles(other, 1, "/a").Commit(ctx))
	duration := time.Since(start)
	fmt.Println("another client's commit took", duration)
	if duration > 1500*time.Millisecond {
		os.Exit(1)
	}
}
