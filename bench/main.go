// Command bench measures the store that an engineer would assemble instead of cowstore: blocks and tree nodes in
// SeaweedFS, and roots in etcd. It starts both on loopback, runs one workload with the load generator and the tree code
// of "cowstore bench", and prints the same JSON report. compare.sh alternates it with cowstore.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"time"

	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
)

type options struct {
	load.Options
	workload  string
	blockSize int
	fileCount int
	fileSize  int64
}

func main() {
	var parsed options
	flag.StringVar(&parsed.workload, "workload", "publish", "publish, read, mix, put, get, clone or hot-file")
	flag.DurationVar(&parsed.Duration, "duration", 10*time.Second, "length of the timed part")
	flag.IntVar(&parsed.Concurrency, "concurrency", 64, "operations in flight")
	flag.Uint64Var(&parsed.Seed, "seed", 1, "seed of the access pattern")
	flag.IntVar(&parsed.blockSize, "block-size", 64<<10, "block size in bytes")
	flag.IntVar(&parsed.fileCount, "files", 16, "number of files")
	flag.Int64Var(&parsed.fileSize, "file-size", 64<<20, "file size in bytes, a multiple of the block size")
	flag.Parse()
	if err := runBenchmark(parsed); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runBenchmark(parsed options) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	servers, err := newProcessGroup()
	if err != nil {
		return err
	}
	defer servers.stopAll()
	peer := &assembledStore{options: parsed}
	if peer.roots, err = startEtcd(ctx, servers); err != nil {
		return err
	}
	if parsed.workload != "clone" && parsed.workload != "hot-file" {
		if peer.blocks, err = startSeaweedFS(ctx, servers); err != nil {
			return err
		}
	}
	workload, err := peer.prepareWorkload(ctx)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(load.Run(ctx, workload, parsed.Options))
}
