package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/test/faults/harness"
	"github.com/timbrel-animation/cowstore/test/faults/impact"
	"github.com/timbrel-animation/cowstore/test/faults/nemesis"
)

func newMeasureCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "measure [-- RECORD-FLAG...]",
		Short: "Start a cluster, and measure what single faults cost its clients",
		Long: "Start a cluster, and measure what single faults cost its clients. Each case prints one JSON line.\n" +
			"The load is a closed loop that saturates the cluster, unless flags of the record command say otherwise.",
	}
	directory := addDirectoryFlag(command)
	pattern := command.Flags().String("cases", "", "regular `EXPRESSION` that selects cases by name")
	blockSize := command.Flags().String("block-size", "64KiB", "block `SIZE` of the cluster")
	command.RunE = func(command *cobra.Command, recordFlags []string) error {
		cases, err := selectCases(impact.ListCases(), *pattern, func(c impact.Case) string { return c.Name })
		if err != nil {
			return err
		}
		options := harness.Options{
			Cluster:       newClusterOptions("block_size="+*blockSize, "repair_delay=1h", "scrub_interval=24h"),
			RecorderCount: 1, SpaceDeadline: spaceDeadline,
			RecorderArguments: append([]string{"--rate", "0", "--groups", "500"}, recordFlags...),
		}
		options.Cluster.Capacity, options.Cluster.HasDirectBlockTraffic = 0, true
		if options.Directory, err = os.MkdirTemp(*directory, "cowstore-measure-"); err != nil {
			return err
		}
		if err := measureCases(command.Context(), options, cases); err != nil {
			return fmt.Errorf("the run failed and is kept in %s: %w", options.Directory, err)
		}
		return os.RemoveAll(options.Directory)
	}
	return command
}

func selectCases[Case any](cases []Case, pattern string, getName func(Case) string) ([]Case, error) {
	selector, err := regexp.Compile(pattern)
	if err != nil {
		return nil, err
	}
	cases = slices.DeleteFunc(cases, func(listed Case) bool { return !selector.MatchString(getName(listed)) })
	if len(cases) == 0 {
		return nil, fmt.Errorf("cases=%q matches no case", pattern)
	}
	return cases, nil
}

func measureCases(ctx context.Context, options harness.Options, cases []impact.Case) error {
	var trials []impact.Trial
	report, err := harness.Run(ctx, options, func(ctx context.Context, cluster *nemesis.Cluster) error {
		for _, next := range cases {
			trial, err := next.RunTrial(ctx, cluster)
			if err != nil {
				return fmt.Errorf("case %s: %w", next.Name, err)
			}
			trials = append(trials, trial)
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, trial := range trials {
		err = errors.Join(err, printJSON(trial.ComputeImpact(report.Records[0])))
	}
	return errors.Join(err, judgeResult(&report.Result, nil))
}
