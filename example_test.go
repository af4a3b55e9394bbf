package cowstore_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

// dialExampleCluster stands for LoadConfig and Dial. Its in-memory cluster has one file, /show/a.usd.
func dialExampleCluster(ctx context.Context) (client *cowstore.Client, stop func()) {
	cluster := clienttest.NewCluster()
	client = cluster.NewClient(cluster.NewLink("artist"))
	saveText(ctx, client, "/show/a.usd", "light=dawn\n")
	return client, func() {
		checkError(client.Close())
		cluster.Close()
	}
}

func saveText(ctx context.Context, client *cowstore.Client, path, text string) {
	_, err := client.Update(ctx, func(transaction *cowstore.Transaction) error {
		file, err := transaction.Replace(ctx, path)
		if err != nil {
			return err
		}
		_, err = io.WriteString(file, text)
		return err
	})
	checkError(err)
}

func printFile(ctx context.Context, client *cowstore.Client, path string) {
	reader, err := client.Open(ctx, path)
	checkError(err)
	defer reader.Close()
	_, err = reader.WriteTo(os.Stdout)
	checkError(err)
}

func checkError(err error) {
	if err != nil {
		panic(err)
	}
}

// Publishing a version clones a file, patches it and commits.
func Example() {
	ctx := context.Background()
	client, stop := dialExampleCluster(ctx)
	defer stop()

	transaction, err := client.Begin(ctx)
	checkError(err)
	defer transaction.Abort()
	file, err := transaction.Clone(ctx, "/show/a.usd", "/show/b.usd")
	checkError(err)
	_, err = file.WriteAt([]byte("dusk"), 6)
	checkError(err)
	_, err = transaction.Commit(ctx)
	checkError(err)

	printFile(ctx, client, "/show/a.usd")
	printFile(ctx, client, "/show/b.usd")
	// Output:
	// light=dawn
	// light=dusk
}

// A Reader keeps its version when the file is replaced.
func ExampleClient_Open() {
	ctx := context.Background()
	client, stop := dialExampleCluster(ctx)
	defer stop()

	reader, err := client.Open(ctx, "/show/a.usd")
	checkError(err)
	defer reader.Close()
	saveText(ctx, client, "/show/a.usd", "light=noon\n")
	_, err = reader.WriteTo(os.Stdout)
	checkError(err)
	// Output: light=dawn
}

// The loser of a conflict keeps its work under another name.
func ExampleFile_SaveAs() {
	ctx := context.Background()
	client, stop := dialExampleCluster(ctx)
	defer stop()

	transaction, err := client.Begin(ctx)
	checkError(err)
	defer transaction.Abort()
	file, err := transaction.Edit(ctx, "/show/a.usd")
	checkError(err)
	_, err = file.WriteAt([]byte("dusk"), 6)
	checkError(err)
	saveText(ctx, client, "/show/a.usd", "light=noon\n") // Another artist commits first.

	_, err = transaction.Commit(ctx)
	if errors.Is(err, cowstore.ErrConflict) {
		checkError(file.SaveAs("/show/a.conflict.usd"))
		_, err = transaction.Commit(ctx)
	}
	checkError(err)

	printFile(ctx, client, "/show/a.usd")
	printFile(ctx, client, "/show/a.conflict.usd")
	// Output:
	// light=noon
	// light=dusk
}

func ExampleClient_FS() {
	ctx := context.Background()
	client, stop := dialExampleCluster(ctx)
	defer stop()

	names, err := fs.Glob(client.FS(ctx), "*/*.usd")
	checkError(err)
	fmt.Println(names)
	// Output: [show/a.usd]
}

// A cursor that is taken before a listing misses no later change.
func ExampleClient_Changes() {
	ctx := context.Background()
	client, stop := dialExampleCluster(ctx)
	defer stop()

	cursor, err := client.GetCursor(ctx, "/show")
	checkError(err)
	saveText(ctx, client, "/show/a.usd", "light=dusk\n")
	for change, err := range client.Changes(ctx, "/show", cowstore.ChangeOptions{After: cursor, Follow: true}) {
		checkError(err)
		fmt.Println(change.User, change.Operation, change.Path)
		break
	}
	// Output: artist modified /show/a.usd
}
