// A faulty client that discards its uploads and commits the file /show/missing. With an argument, it uploads.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/config"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
)

type discardingCaller struct{ rpc.Caller }

func (c discardingCaller) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, payload [][]byte,
) (rpc.Message, error) {
	if method == protocol.PutBlocks.Descriptor && len(os.Args) == 1 {
		return rpc.Message{}, nil
	}
	return c.Caller.Call(ctx, address, method, body, payload)
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	ctx := context.Background()
	cluster := requireValue(connection.Open(requireValue(config.LoadClient("artist.toml")), time.Minute))
	client := requireValue(cowstore.Dial(ctx, requireValue(cowstore.LoadConfig("artist.toml")),
		cowstore.WithRuntime(sched.System, discardingCaller{cluster.Caller})))
	defer client.Close()
	transaction := requireValue(client.Begin(ctx))
	requireValue(requireValue(transaction.Create(ctx, "/show/missing")).WriteAt([]byte("content"), 0))
	_, err := transaction.Commit(ctx)
	fmt.Println(err)
}
