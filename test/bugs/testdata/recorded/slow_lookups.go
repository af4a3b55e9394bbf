// Calls Stat from several goroutines, whose number is the argument, through a proxy that limits the catalog's responses.
// Prints the number of calls, and of those that succeeded after more than 1 s.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore"
)

const bytesPerSecond = 8000

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

type slowWriter struct{ output io.Writer }

func (w slowWriter) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(len(data)) * time.Second / bytesPerSecond)
	return w.output.Write(data)
}

func runProxy(listener net.Listener, catalogAddress string) {
	for {
		client, catalog := requireValue(listener.Accept()), requireValue(net.Dial("tcp", catalogAddress))
		go io.Copy(catalog, client)
		go io.CopyBuffer(slowWriter{client}, struct{ io.Reader }{catalog}, make([]byte, 256))
	}
}

func main() {
	ctx, config := context.Background(), requireValue(cowstore.LoadConfig(os.Getenv("COWSTORE_CONFIG")))
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	go runProxy(listener, config.Catalogs[0])
	config.Catalogs = []string{listener.Addr().String()}
	client := requireValue(cowstore.Dial(ctx, config, cowstore.WithTimeout(3*time.Second)))
	var workers sync.WaitGroup
	var callCount, lateCount atomic.Int64
	deadline := time.Now().Add(8 * time.Second)
	for range requireValue(strconv.Atoi(os.Args[1])) {
		workers.Go(func() {
			for start := time.Now(); start.Before(deadline); start = time.Now() {
				callCount.Add(1)
				if _, err := client.Stat(ctx, "/directory"); err == nil && time.Since(start) > time.Second {
					lateCount.Add(1)
				}
			}
		})
	}
	workers.Wait()
	fmt.Println(callCount.Load(), lateCount.Load())
}
