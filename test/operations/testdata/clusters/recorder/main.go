// Command recorder does for record.sh what the command line cannot. It is built in the recorded release's source tree.
//
// `recorder write DIRECTORY` writes a symlink and a file with attributes. `recorder hold DIRECTORY` holds an open
// version, an uncommitted upload and locks until it is killed.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/timbrel-animation/cowstore"
)

// acquireLocks is replaced by locks.go in the releases that have locks.
var acquireLocks = func(context.Context, *cowstore.Client, string) {}

func main() {
	ctx, directory := context.Background(), os.Args[2]
	client := requireValue(cowstore.Dial(ctx, requireValue(cowstore.LoadConfig(os.Getenv("COWSTORE_CONFIG")))))
	defer client.Close()
	transaction := requireValue(client.Begin(ctx))
	file := requireValue(transaction.Create(ctx, directory+"/"+os.Args[1], cowstore.WithMode(0o751),
		cowstore.WithModifiedTime(time.Unix(1e9, 5)), cowstore.WithExtendedAttribute("user.color", []byte("blue"))))
	requireValue(file.Write([]byte("content")))
	if os.Args[1] == "write" {
		requireValue(0, transaction.Symlink("shot/scene", directory+"/link"))
		requireValue(transaction.Commit(ctx))
		return
	}
	requireValue(0, file.Flush())
	reader := requireValue(client.Open(ctx, directory+"/replaced"))
	defer reader.Close()
	acquireLocks(ctx, client, directory)
	fmt.Println("ready")
	time.Sleep(time.Hour)
}

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
