// Command snapshot-readers makes many clients walk one snapshot at once, with the requests of `mount --snapshot`.
//
// Usage: COWSTORE_CONFIG=FILE go run ./scripts/snapshot-readers [-clients N] [-read-suffix S] DIRECTORY SNAPSHOT
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore"
)

var (
	clientCount = flag.Int("clients", 2000, "number of clients")
	readSuffix  = flag.String("read-suffix", "/", "also read the files whose names end with this")
)

func main() {
	if flag.Parse(); flag.NArg() != 2 || *clientCount < 1 {
		log.Fatal("usage: snapshot-readers [-clients N] [-read-suffix S] DIRECTORY SNAPSHOT")
	}
	start, durations, entryCounts := time.Now(), make([]time.Duration, *clientCount), make([]int, *clientCount)
	var clients errgroup.Group
	for index := range *clientCount {
		clients.Go(func() (err error) {
			entryCounts[index], err = runClient(context.Background(), flag.Arg(0), flag.Arg(1))
			durations[index] = time.Since(start).Round(time.Millisecond)
			return err
		})
	}
	if err := clients.Wait(); err != nil || slices.Min(entryCounts) != slices.Max(entryCounts) {
		log.Fatalf("entries: %d to %d, error: %v", slices.Min(entryCounts), slices.Max(entryCounts), err)
	}
	slices.Sort(durations)
	fmt.Printf("%d clients read %d entries each: half after %s, 90%% after %s, all after %s\n", *clientCount,
		entryCounts[0], durations[*clientCount/2], durations[*clientCount*9/10], durations[*clientCount-1])
}

func runClient(ctx context.Context, directory, snapshot string) (entryCount int, _ error) {
	config, err := cowstore.LoadConfig("")
	if err != nil {
		return 0, err
	}
	client, err := cowstore.Dial(ctx, config, cowstore.WithCacheSize(0), cowstore.WithResumableWrites())
	if err != nil {
		return 0, err
	}
	defer client.Close()
	view, err := client.OpenSnapshot(ctx, directory, snapshot)
	if err != nil {
		return 0, err
	}
	root, err := view.Stat(ctx, directory)
	if err != nil {
		return 0, err
	}
	return walkDirectory(ctx, view.NewCache(), cowstore.ViewDirectory{Path: root.Path, Inode: root.Inode})
}

func walkDirectory(ctx context.Context, cache *cowstore.ViewCache, directory cowstore.ViewDirectory) (int, error) {
	entryCount := 0
	for token := []byte(nil); ; {
		page, err := cache.ListPage(ctx, directory, token)
		for index := 0; index < len(page.Entries) && err == nil; index++ {
			entry, descendantCount := page.Entries[index], 0
			if entry.Type == cowstore.TypeDirectory {
				descendantCount, err = walkDirectory(ctx, cache,
					cowstore.ViewDirectory{Path: entry.Path, Inode: entry.Inode, ParentInode: directory.Inode})
			} else if strings.HasSuffix(entry.Path, *readSuffix) {
				err = readFile(ctx, entry)
			}
			entryCount += 1 + descendantCount
		}
		if token = page.NextToken; len(token) == 0 || err != nil {
			return entryCount, err
		}
	}
}

func readFile(ctx context.Context, entry cowstore.ViewEntry) error {
	reader, err := entry.Open(ctx)
	if err != nil {
		return err
	}
	defer reader.Close()
	_, err = reader.WriteTo(io.Discard)
	return err
}
