// Appends 2 MiB, or 512 KiB if the argument is "true", beside a steady appender. It exits with 1 if no attempt commits.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"os"

	"github.com/timbrel-animation/cowstore"
)

const attemptCount = 10

func checkError(err error) {
	if err != nil {
		panic(err)
	}
}

// stageAppend returns an uncommitted append of size random bytes.
func stageAppend(ctx context.Context, client *cowstore.Client, size int) *cowstore.Transaction {
	transaction, err := client.Begin(ctx)
	checkError(err)
	file, err := transaction.Edit(ctx, "/log", cowstore.MergeAppends())
	checkError(err)
	data := make([]byte, size)
	rand.Read(data)
	_, err = file.WriteAt(data, file.Size())
	checkError(err)
	return transaction
}

func main() {
	ctx := context.Background()
	config, err := cowstore.LoadConfig(os.Getenv("COWSTORE_CONFIG"))
	checkError(err)
	client, err := cowstore.Dial(ctx, config)
	checkError(err)
	size := 2 << 20
	if os.Args[1] == "true" {
		size = 512 << 10
	}
	for range attemptCount {
		transaction := stageAppend(ctx, client, size)
		_, err := stageAppend(ctx, client, 100).Commit(ctx)
		checkError(err)
		if _, err = transaction.Commit(ctx); !errors.Is(err, cowstore.ErrConflict) {
			checkError(err)
			return
		}
		transaction.Abort()
	}
	os.Exit(1)
}
