// Command large_edit_of_a_clone_never_commits writes one byte in every 4 MiB of the first 294 GB of /show/asset, and
// commits. os.Args[1] is the client's timeout, or 0 for the default. It exits 1 if the commit fails.
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/timbrel-animation/cowstore"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	ctx := context.Background()
	var options []cowstore.Option
	if timeout := requireValue(time.ParseDuration(os.Args[1])); timeout != 0 {
		options = append(options, cowstore.WithTimeout(timeout))
	}
	client := requireValue(cowstore.Dial(ctx, requireValue(cowstore.LoadConfig("")), options...))
	transaction := requireValue(client.Begin(ctx))
	file := requireValue(transaction.Edit(ctx, "/show/asset"))
	for index := range int64(70000) {
		requireValue(file.WriteAt([]byte("x"), (index+1)<<22-1))
	}
	start := time.Now()
	_, err := transaction.Commit(ctx)
	fmt.Printf("Commit after %s: %v\n", time.Since(start).Round(time.Second), err)
	if err != nil {
		os.Exit(1)
	}
}
