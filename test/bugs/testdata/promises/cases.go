// Command cases runs the case os.Args[1] against the cluster of COWSTORE_CONFIG, with the public library only.
// os.Args[2] is "true" for the control. It exits 0 if the promise holds, 1 if it is broken, and 2 on a set-up error.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"

	"github.com/timbrel-animation/cowstore"
)

var ctx = context.Background()

func main() {
	cases := map[string]func(isControl bool) string{"append": runAppend}
	if violation := cases[os.Args[1]](os.Args[2] == "true"); violation != "" {
		fmt.Println("BUG:", violation)
		os.Exit(1)
	}
	fmt.Println("PASS:", os.Args[1])
}

func requireSuccess(err error) {
	if err != nil {
		fmt.Println("SETUP ERROR:", err)
		os.Exit(2)
	}
}

func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func dialClient() *cowstore.Client {
	return requireValue(cowstore.Dial(ctx, requireValue(cowstore.LoadConfig(""))))
}

func createFiles(client *cowstore.Client, prefix string, fileCount int) {
	requireValue(client.Update(ctx, func(transaction *cowstore.Transaction) error {
		for index := range fileCount {
			requireValue(transaction.Create(ctx, fmt.Sprint(prefix, index)))
		}
		return nil
	}))
}

// appendText runs beforeCommit, unless it is nil, between the write and the commit.
func appendText(client *cowstore.Client, path string, beforeCommit func(*cowstore.Transaction)) error {
	_, err := client.Update(ctx, func(transaction *cowstore.Transaction) error {
		file, err := transaction.Edit(ctx, path, cowstore.MergeAppends())
		if err == nil {
			_, err = file.WriteAt([]byte(rand.Text()), file.Size())
		}
		if beforeCommit != nil {
			beforeCommit(transaction)
		}
		return err
	})
	return err
}

func runAppend(isControl bool) string {
	client := dialClient()
	createFiles(client, "/logs/", 1)
	err := appendText(client, "/logs/0", func(transaction *cowstore.Transaction) {
		if !isControl {
			requireSuccess(transaction.RequireUnlockedName(requireValue(client.Stat(ctx, "/logs")).Inode, "unused"))
		}
		requireSuccess(appendText(client, "/logs/0", nil))
	})
	if errors.Is(err, cowstore.ErrConflict) {
		return fmt.Sprint("the append was refused: ", err)
	}
	requireSuccess(err)
	return ""
}
