// Command merge-in-turn commits an edit with Merge after WaitForTurn, which the argument "true" leaves out. It exits 1
// if that commit takes over 15 s.
package main

import (
	"context"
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

func editBlock(transaction *cowstore.Transaction, index int64) *cowstore.Transaction {
	file := requireValue(transaction.Edit(ctx, "/scene", cowstore.Merge()))
	requireValue(file.WriteAt([]byte("edit"), index*blockSize))
	return transaction
}

func main() {
	client := requireValue(cowstore.Dial(ctx, requireValue(cowstore.LoadConfig(os.Getenv("COWSTORE_CONFIG")))))
	transaction := requireValue(client.Begin(ctx))
	requireValue(requireValue(transaction.Create(ctx, "/scene")).WriteAt([]byte("x"), 4*blockSize))
	requireValue(transaction.Commit(ctx))

	// Two edits of one base mark the file as contended.
	transaction = editBlock(requireValue(client.Begin(ctx)), 0)
	requireValue(editBlock(requireValue(client.Begin(ctx)), 1).Commit(ctx))
	requireValue(transaction.Commit(ctx))

	transaction = requireValue(client.Begin(ctx))
	if os.Args[1] != "true" {
		requireValue(0, transaction.WaitForTurn(ctx, "/scene"))
	}
	start := time.Now()
	requireValue(editBlock(transaction, 2).Commit(ctx))
	duration := time.Since(start)
	fmt.Printf("the commit took %s\n", duration.Round(time.Millisecond))
	if duration > 15*time.Second {
		os.Exit(1)
	}
}
