package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore/test/faults/harness"
	"github.com/timbrel-animation/cowstore/test/faults/nemesis"
	"github.com/timbrel-animation/cowstore/test/faults/permanent"
)

const peakMeasurementTime = 10 * time.Second

var limitsByBlockSize = map[string]permanent.Limits{
	"64KiB": {Publish: 500 * time.Millisecond, Read: 100 * time.Millisecond},
	"4MiB":  {Publish: 3 * time.Second, Read: 500 * time.Millisecond},
}

// permanentRun holds the flags of the permanent command.
type permanentRun struct {
	directory, blockSize     string
	rate                     float64
	clusterCount             int
	recordFlags, assignments []string
}

func newPermanentCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "permanent [-- RECORD-FLAG...]",
		Short: "Test that a loaded cluster works beside a node whose fault never ends",
		Long: "Test that a loaded cluster works beside a node whose fault never ends.\n" +
			"Each case starts a cluster of 8 block servers and prints one JSON line. One that fails keeps its directory.",
	}
	var run permanentRun
	flags, directory := command.Flags(), addDirectoryFlag(command)
	pattern := flags.String("cases", "", "regular `EXPRESSION` that selects cases by name")
	flags.StringVar(&run.blockSize, "block-size", "64KiB", "block `SIZE` of the cluster: 64KiB or 4MiB")
	flags.Float64Var(&run.rate, "rate", 0, "publishes per second; 0 measures the peak and selects half of it")
	flags.IntVar(&run.clusterCount, "clusters", 1, "clusters that run at a time, also while the peak is measured")
	flags.StringArrayVar(&run.assignments, "set", nil, "a cluster setting, as `NAME=VALUE`")
	command.RunE = func(command *cobra.Command, recordFlags []string) error {
		run.directory, run.recordFlags = *directory, recordFlags
		if _, hasLimits := limitsByBlockSize[run.blockSize]; !hasLimits || run.clusterCount < 1 {
			return fmt.Errorf("block-size=%s must be 64KiB or 4MiB, and clusters=%d positive", run.blockSize, run.clusterCount)
		}
		cases, err := selectCases(permanent.ListCases(), *pattern, func(c permanent.Case) string { return c.Name })
		if err == nil && run.rate == 0 {
			err = run.selectHalfOfPeak(command.Context())
		}
		if err != nil {
			return err
		}
		return run.runClusters(len(cases), func(index int, options harness.Options) error {
			result, err := cases[index].RunTrial(command.Context(), options, run.rate, limitsByBlockSize[run.blockSize])
			if err != nil {
				result.Error = fmt.Sprint(options.Directory, ": ", err)
			}
			return errors.Join(err, printJSON(result))
		})
	}
	return command
}

func (r *permanentRun) selectHalfOfPeak(ctx context.Context) error {
	peaks := make([]float64, r.clusterCount)
	err := r.runClusters(len(peaks), func(index int, options harness.Options) error {
		options.RecorderArguments = append(options.RecorderArguments, "--rate", "0")
		report, err := harness.Run(ctx, options, func(ctx context.Context, _ *nemesis.Cluster) error {
			return nemesis.Sleep(ctx, peakMeasurementTime)
		})
		if err == nil {
			peaks[index] = report.Loads[0].PublishesPerSecond
		}
		return err
	})
	slices.Sort(peaks)
	r.rate = peaks[len(peaks)/2] / 2
	return err
}

// runClusters calls run count times, each with a new directory. It returns the first error, after the last call.
func (r *permanentRun) runClusters(count int, run func(index int, options harness.Options) error) error {
	var group errgroup.Group
	group.SetLimit(r.clusterCount)
	for index := range count {
		group.Go(func() (err error) {
			options := harness.Options{
				Cluster:       newClusterOptions("block_size="+r.blockSize, "repair_delay=5m", "scrub_interval=24h"),
				RecorderCount: 1, SpaceDeadline: spaceDeadline,
				RecorderArguments: append([]string{"--groups", "200"}, r.recordFlags...),
			}
			options.Cluster.Settings = append(options.Cluster.Settings, r.assignments...)
			options.Cluster.Capacity, options.Cluster.BlockServerCount = 0, 8
			if options.Directory, err = os.MkdirTemp(r.directory, "cowstore-permanent-"); err == nil {
				err = run(index, options)
			}
			if err != nil {
				return err
			}
			return os.RemoveAll(options.Directory)
		})
	}
	return group.Wait()
}
