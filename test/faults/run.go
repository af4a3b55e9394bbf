package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/test/faults/checker"
	"github.com/timbrel-animation/cowstore/test/faults/harness"
	"github.com/timbrel-animation/cowstore/test/faults/nemesis"
)

// The timers of a run are those of the benchmark, in which 30 s stand for the 24 hours of promise 4.
const (
	leaseTTL       = 5 * time.Second
	scrubInterval  = 10 * time.Second
	spaceDeadline  = 30 * time.Second
	requestTimeout = 2 * time.Second
	// storeCapacity bounds the disk use of each block server.
	storeCapacity = 320 << 20
)

func newClusterOptions(assignments ...string) nemesis.Options {
	return nemesis.Options{Options: devcluster.Options{
		CatalogCount: 3, BlockServerCount: 5, ProxyCount: 2, Capacity: storeCapacity,
		Settings: append([]string{
			"block_size=64KiB", "epoch_interval=500ms", "retention=2s", "grace_period=2s", "cycle_interval=2s",
			"lease_ttl=" + leaseTTL.String(), "repair_delay=" + leaseTTL.String(), "scrub_interval=" + scrubInterval.String(),
		}, assignments...),
	}}
}

// randomRun holds the flags of the run command.
type randomRun struct {
	harness.Options
	schedule      nemesis.Schedule
	rate          float64
	recordFlags   []string
	requiredRaces *[]checker.Race
}

// runSummary is the line that is printed for each run.
type runSummary struct {
	Seed   uint64 `json:"seed"`
	Passed bool   `json:"passed"`
	Error  string `json:"error,omitempty"`
	// FaultCounts has the number of injected faults of each kind.
	FaultCounts map[string]int `json:"fault_counts"`
	harness.Report
}

func newRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run [-- RECORD-FLAG...]",
		Short: "Start a cluster, load it under random faults, and check the records",
		Long: "Start a cluster, load it under random faults, and check the records. Each run prints one JSON line.\n" +
			"A run that passes removes its directory. A run that fails keeps its records, logs and disks.",
	}
	run := randomRun{
		Options:       harness.Options{Cluster: newClusterOptions(), SpaceDeadline: spaceDeadline},
		requiredRaces: addRacesFlag(command),
	}
	flags := command.Flags()
	directory := addDirectoryFlag(command)
	flags.Uint64Var(&run.Seed, "seed", 1, "seed of the first run")
	runCount := flags.Uint("runs", 1, "concurrent runs, with consecutive seeds")
	flags.DurationVar(&run.schedule.Duration, "duration", 5*time.Minute, "time after which no further fault begins")
	flags.StringSliceVar(&run.schedule.Kinds, "faults", nemesis.ListKinds(), "kinds of fault")
	flags.IntVar(&run.Cluster.CatalogCount, "catalogs", run.Cluster.CatalogCount, "catalog replicas")
	flags.IntVar(&run.Cluster.BlockServerCount, "block-servers", run.Cluster.BlockServerCount, "initial block servers")
	flags.IntVar(&run.Cluster.ProxyCount, "proxies", run.Cluster.ProxyCount, "proxies")
	flags.Int64Var(&run.Cluster.Capacity, "capacity", storeCapacity, "`BYTES` that each block server may allocate")
	flags.IntVar(&run.RecorderCount, "recorders", 2, "client processes")
	flags.Float64Var(&run.rate, "rate", 20, "publishes per second of each recorder")
	flags.BoolVar(&run.Cluster.Insecure, "insecure", false, "run without TLS, so that large blocks are sent by sendfile")
	assignments := flags.StringArray("set", nil, "a cluster setting, as `NAME=VALUE`")
	command.RunE = func(command *cobra.Command, recordFlags []string) error {
		run.recordFlags, run.Cluster.Settings = recordFlags, append(run.Cluster.Settings, *assignments...)
		if *runCount < 1 || run.RecorderCount < 1 || run.Cluster.CatalogCount < 3 || run.Cluster.BlockServerCount < 4 {
			return fmt.Errorf("runs=%d recorders=%d catalogs=%d block-servers=%d must be at least 1, 1, 3 and 4",
				*runCount, run.RecorderCount, run.Cluster.CatalogCount, run.Cluster.BlockServerCount)
		}
		failures := make([]error, *runCount)
		var runs sync.WaitGroup
		for index := range failures {
			runs.Go(func() { failures[index] = run.runSeed(command.Context(), *directory, run.Seed+uint64(index)) })
		}
		runs.Wait()
		return errors.Join(failures...)
	}
	return command
}

func addDirectoryFlag(command *cobra.Command) *string {
	return command.Flags().String("dir", os.TempDir(), "existing `DIRECTORY` in which each run creates its own")
}

func (r randomRun) runSeed(ctx context.Context, parentDirectory string, seed uint64) (err error) {
	if r.Directory, err = os.MkdirTemp(parentDirectory, fmt.Sprintf("cowstore-faults-%d-", seed)); err != nil {
		return err
	}
	r.Seed, r.schedule.Seed = seed, seed
	r.RecorderArguments = append([]string{"--rate", fmt.Sprint(r.rate), "--timeout", requestTimeout.String()},
		r.recordFlags...)
	summary := runSummary{Seed: seed}
	summary.Report, err = harness.Run(ctx, r.Options, func(ctx context.Context, cluster *nemesis.Cluster) (err error) {
		summary.FaultCounts, err = runSchedule(ctx, cluster, r.schedule, r.Directory)
		return err
	})
	for index := range summary.Loads {
		summary.Loads[index].PublishesBySecond, summary.Loads[index].ErrorSamples = nil, nil
	}
	if err = errors.Join(err, judgeResult(&summary.Result, *r.requiredRaces)); err != nil {
		summary.Error = err.Error()
		return errors.Join(fmt.Errorf("seed=%d failed and is kept in %s: %w", seed, r.Directory, err), printJSON(summary))
	}
	summary.Passed = true
	return errors.Join(printJSON(summary), os.RemoveAll(r.Directory))
}

// runSchedule logs the faults to nemesis.log in directory.
func runSchedule(
	ctx context.Context, cluster *nemesis.Cluster, schedule nemesis.Schedule, directory string,
) (map[string]int, error) {
	log, err := os.Create(filepath.Join(directory, "nemesis.log"))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	schedule.Logger = slog.New(slog.NewTextHandler(log, nil))
	schedule.LongFaultDuration, schedule.ScrubTime = leaseTTL*3/2, scrubInterval
	return cluster.RunSchedule(ctx, schedule)
}
