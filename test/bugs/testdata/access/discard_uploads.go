// Uploads and discards files until a store refuses. It commits each transaction, or aborts it if the argument is "true".
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"log"
	"os"
	"time"

	"github.com/timbrel-animation/cowstore"
)

func requireValue[T any](value T, err error) T {
	if errors.Is(err, cowstore.ErrNoSpace) {
		log.Print(err)
		os.Exit(0)
	} else if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	ctx, config := context.Background(), requireValue(cowstore.LoadConfig("artist.toml"))
	client := requireValue(cowstore.Dial(ctx, config, cowstore.WithTimeout(time.Minute)))
	for range 200 {
		transaction := requireValue(client.Begin(ctx))
		file := requireValue(transaction.Create(ctx, "/show/cache"))
		requireValue(io.CopyN(file, rand.Reader, 2<<20))
		requireValue(0, file.Flush())
		file.Discard()
		log.Print("discarded 2 MiB")
		requireValue(0, transaction.Mkdir("/show", cowstore.Force()))
		if os.Args[1] != "true" {
			requireValue(transaction.Commit(ctx))
		}
		transaction.Abort()
	}
}
