// Command fleet merges the results of the hosts of scripts/fleet.sh, and judges them by the limits of
// docs/internals/performance.md for 64 KiB blocks.
package main

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
)

func main() {
	root := &cobra.Command{Use: "fleet", Short: "Evaluate a run of scripts/fleet.sh", SilenceUsage: true}
	root.CompletionOptions.DisableDefaultCmd = true
	root.AddCommand(newReduceCommand(), newReportCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func newReduceCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "reduce WORKLOAD-N.csv...",
		Short: "Print the latency logs of `cowstore bench` as one histogram per second",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			reduced := load.Timeline{}
			for _, path := range paths {
				if err := addLatencyLog(reduced, path); err != nil {
					return err
				}
			}
			return json.NewEncoder(command.OutOrStdout()).Encode(reduced)
		},
	}
}

func newReportCommand() *cobra.Command {
	var inventoryPath, timelinePath string
	r := &report{output: os.Stdout}
	command := &cobra.Command{
		Use:   "report DIRECTORY",
		Short: "Judge the results in DIRECTORY/ROLE/HOST; exit with 1 if a requirement is missed or was not measured",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) (err error) {
			if r.run, err = loadRun(inventoryPath, arguments[0]); err != nil {
				return err
			}
			if err := os.WriteFile(timelinePath, r.formatTimeline(), 0o666); err != nil {
				return err
			}
			if r.printReport(); r.missCount > 0 {
				return fmt.Errorf("%d requirements were missed", r.missCount)
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&inventoryPath, "inventory", "inventory", "the fleet's inventory `FILE`")
	flags.StringVar(&timelinePath, "timeline", "timeline.csv", "`FILE` that receives each second's rates and p99s")
	flags.DurationVar(&r.purgeDelay, "purge-delay", 0, "longest time for which a deleted version stays a root")
	flags.DurationVar(&r.garbageDeadline, "garbage-deadline", 0, "greatest permitted age of garbage")
	flags.BoolVar(&r.showsMetrics, "metrics", false, "print every sampled metric for each phase")
	return command
}
