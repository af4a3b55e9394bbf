// Command rebase commits one transaction that edits two files with Rebase, while other writers edit other blocks of
// each. It uses only the API of v0.1.0, and exits 1 once 100 other commits have overtaken that commit.
package main

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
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
	client := dialClient()
	paths := []string{fmt.Sprintf("/%d/a", os.Getpid()), fmt.Sprintf("/%d/b", os.Getpid())}
	transaction := requireValue(client.Begin(ctx))
	for _, path := range paths {
		requireValue(requireValue(transaction.Create(ctx, path)).WriteAt([]byte("x"), 16*blockSize))
	}
	requireValue(transaction.Commit(ctx))
	transaction = editFiles(client, 0, paths...)
	var commitCount atomic.Int64
	for index := range int64(8) {
		go func() {
			for writer := dialClient(); ; commitCount.Add(1) {
				requireValue(editFiles(writer, index+1, paths[index%2]).Commit(ctx))
			}
		}()
	}
	for commitCount.Load() < 30 {
		time.Sleep(10 * time.Millisecond)
	}
	commitCount.Store(0)
	go func() {
		for commitCount.Load() < 100 {
			time.Sleep(10 * time.Millisecond)
		}
		fmt.Println("Commit is still retrying after 100 other commits")
		os.Exit(1)
	}()
	requireValue(transaction.Commit(ctx))
	fmt.Printf("Commit succeeded beside %d other commits\n", commitCount.Load())
}
