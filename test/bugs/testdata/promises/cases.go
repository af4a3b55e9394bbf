// Command cases runs the case os.Args[1] against the cluster of COWSTORE_CONFIG, with the public library only.
// os.Args[2] is "true" for the control. It exits 0 if the promise holds, 1 if it is broken, and 2 on a set-up error.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore"
)

var ctx = context.Background()

func main() {
	cases := map[string]func(isControl bool) string{"append": runAppend, "backlog": runBacklog}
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

func runBacklog(isControl bool) string {
	const editCount = 100
	for index := 0; index < 100 && !isControl; index++ {
		createFiles(dialClient(), fmt.Sprint("/idle/", index), 1)
	}
	client := dialClient()
	createFiles(client, "/logs/", editCount+1)
	appendToLastFile := func() { requireSuccess(appendText(client, fmt.Sprint("/logs/", editCount), nil)) }
	for range 10 {
		appendToLastFile()
		time.Sleep(200 * time.Millisecond)
	}
	requireSuccess(exec.Command("cowstore", "dev", "stop", "catalog-1", "--dir", "cluster").Run())
	var finishedCount atomic.Int64
	for index := range editCount {
		go func() {
			requireSuccess(appendText(client, fmt.Sprint("/logs/", index), nil))
			finishedCount.Add(1)
		}()
	}
	time.Sleep(3 * time.Second)
	requireSuccess(exec.Command("cowstore", "dev", "up", "--dir", "cluster").Run())
	startedAt, laterCount := time.Now(), 0
	for ; finishedCount.Load() < editCount; laterCount++ {
		if duration := time.Since(startedAt); duration > 10*time.Second && laterCount >= 10 {
			return fmt.Sprintf("%s after the outage, %d of its %d edits still wait, and %d later ones have committed",
				duration.Round(time.Second), editCount-finishedCount.Load(), editCount, laterCount)
		}
		appendToLastFile()
		time.Sleep(500 * time.Millisecond)
	}
	return ""
}
