// Command edit-clones commits one clone of /library/asset for each argument, with that many new tree leaves. It exits 1
// if the outcome is unknown.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/timbrel-animation/cowstore"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		fmt.Println(err)
		os.Exit(2)
	}
	return value
}

func main() {
	ctx := context.Background()
	client := requireValue(cowstore.Dial(ctx, requireValue(cowstore.LoadConfig("")), cowstore.WithTimeout(10*time.Second)))
	transaction := requireValue(client.Begin(ctx))
	for fileIndex, leafCount := range os.Args[1:] {
		file := requireValue(transaction.Clone(ctx, "/library/asset", fmt.Sprint("/show/", fileIndex)))
		for index := range int64(requireValue(strconv.Atoi(leafCount))) {
			requireValue(file.WriteAt([]byte("x"), (index+1)<<22-1))
		}
	}
	start := time.Now()
	_, err := transaction.Commit(ctx)
	fmt.Printf("Commit returned %v after %s\n", err, time.Since(start).Round(time.Second))
	if errors.Is(err, cowstore.ErrOutcomeUnknown) {
		os.Exit(1)
	}
	requireValue(0, err)
}
