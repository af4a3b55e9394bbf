// Command deferred-open has a new client open a file 20 times a second beside 150 idle clients. During its first upload,
// it pauses the processes os.Args[1:] for a second. It exits 1 if an Open took over 8 s although most were fast.
package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/timbrel-animation/cowstore"
)

var ctx = context.Background()

func requireValue[T any](value T, err error) T {
	if err != nil {
		fmt.Println(err)
		os.Exit(2)
	}
	return value
}

func dialClient() *cowstore.Client {
	return requireValue(cowstore.Dial(ctx, requireValue(cowstore.LoadConfig(""))))
}

func createFile(client *cowstore.Client, path string) {
	transaction := requireValue(client.Begin(ctx))
	requireValue(requireValue(transaction.Create(ctx, path)).Write([]byte("x")))
	requireValue(transaction.Commit(ctx))
}

func signalServers(signal syscall.Signal) {
	for _, processID := range os.Args[1:] {
		requireValue(0, syscall.Kill(requireValue(strconv.Atoi(processID)), signal))
	}
}

func main() {
	createFile(dialClient(), "/file")
	for range 150 {
		defer requireValue(dialClient().Open(ctx, "/file")).Close()
	}
	time.Sleep(2 * time.Second)
	client, latencies := dialClient(), make([]time.Duration, 160)
	var calls sync.WaitGroup
	for index := range latencies {
		if index == 60 {
			signalServers(syscall.SIGSTOP)
			time.AfterFunc(time.Second, func() { signalServers(syscall.SIGCONT) })
			go createFile(client, "/upload")
		}
		calls.Go(func() {
			limited, cancel := context.WithTimeout(ctx, 9*time.Second)
			defer cancel()
			start := time.Now()
			if reader, err := client.Open(limited, "/file"); limited.Err() == nil {
				requireValue(reader, err).Close()
			}
			latencies[index] = time.Since(start).Round(time.Millisecond)
		})
		time.Sleep(50 * time.Millisecond)
	}
	calls.Wait()
	slices.Sort(latencies)
	median, maximum := latencies[len(latencies)/2], slices.Max(latencies)
	fmt.Printf("Open took up to %s, and %s at the median\n", maximum, median)
	if maximum > 8*time.Second && median < time.Second {
		os.Exit(1)
	}
}
