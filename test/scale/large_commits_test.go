package scale_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

// BenchmarkLargeCommitBurst reports the latency of small commits and lookups, through proxies, beside one commit of
// 10,000 clones in each second, and while 64 clients each make one at once.
func BenchmarkLargeCommitBurst(b *testing.B) {
	const largeCommitCount, fileCount = 64, limits.MaxOperationsPerCommit
	cluster := clustertest.Start(b, devcluster.Options{CatalogCount: 3, BlockServerCount: 3, ProxyCount: 2})
	cluster.WaitUntilHealthy(b)
	clients := make([]*cowstore.Client, clientCount+largeCommitCount)
	for index := range clients {
		clients[index] = cluster.Dial(b, cowstore.WithTimeout(stepTimeout))
	}
	addClones := func(transaction *cowstore.Transaction, directory string, count int) (err error) {
		for file := 0; file < count && err == nil; file++ {
			err = transaction.Copy("/source", directory+"/"+formatFileName(uint64(file)))
		}
		return err
	}
	cloneFiles := func(client *cowstore.Client, directory string, count int) error {
		_, err := client.Update(b.Context(), func(transaction *cowstore.Transaction) error {
			return addClones(transaction, directory, count)
		})
		return err
	}
	cluster.MustRun(b, "put", "/dev/null", "/source")
	require.NoError(b, cloneFiles(clients[0], "/files", fileCount))
	workload := load.Workload{
		Publish: func(_ context.Context, worker *load.Worker) (int64, error) {
			return 0, cloneFiles(clients[worker.Index%clientCount], fmt.Sprint("/small/", worker.Random.Uint64()), 1)
		},
		Read: func(_ context.Context, worker *load.Worker) (int64, error) {
			path := "/files/" + formatFileName(worker.Random.Uint64N(fileCount))
			_, err := clients[worker.Index%clientCount].Stat(b.Context(), path)
			return 0, err
		},
	}
	measureLatency(b, "warmup", workload, func() { time.Sleep(2 * time.Second) })
	measureLatency(b, "control", workload, func() { time.Sleep(*loadDuration) })
	measureLatency(b, "single", workload, func() {
		for index := range int(*loadDuration / time.Second) {
			nextTime := time.Now().Add(time.Second)
			require.NoError(b, cloneFiles(clients[clientCount], fmt.Sprint("/single/", index), fileCount))
			time.Sleep(time.Until(nextTime))
		}
	})
	// Building all transactions at once would take this machine's cores from the measured load.
	var transactions []*cowstore.Transaction
	for index, client := range clients[clientCount:] {
		transaction, err := client.Begin(b.Context())
		require.NoError(b, err)
		require.NoError(b, addClones(transaction, fmt.Sprint("/large/", index), fileCount))
		transactions = append(transactions, transaction)
	}
	measureLatency(b, "burst", workload, func() {
		var group errgroup.Group
		for _, transaction := range transactions {
			group.Go(func() error {
				_, err := transaction.Commit(b.Context())
				return err
			})
		}
		require.NoError(b, group.Wait())
	})
}

// measureLatency reports the duration of step, and the latencies of workload at commitRate meanwhile.
func measureLatency(b *testing.B, name string, workload load.Workload, step func()) {
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	reports := make(chan load.Report, 1)
	options := load.Options{Duration: stepTimeout, Rate: *commitRate, Seed: rand.Uint64()}
	go func() { reports <- load.Run(ctx, workload, options) }()
	measureStep(b, name, step)
	cancel()
	report := <-reports
	reportMetric(b, report.PublishP50Milliseconds, name+"-commit-p50-ms")
	reportMetric(b, report.PublishP99Milliseconds, name+"-commit-p99-ms")
	reportMetric(b, report.ReadP50Milliseconds, name+"-lookup-p50-ms")
	reportMetric(b, report.ReadP99Milliseconds, name+"-lookup-p99-ms")
	require.Empty(b, report.ErrorSamples)
}
