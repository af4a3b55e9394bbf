package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/test/faults/harness"
	"github.com/timbrel-animation/cowstore/test/faults/inject"
	"github.com/timbrel-animation/cowstore/test/faults/workload"
)

func newRecordCommand() *cobra.Command {
	options := workload.Options{OnLoadStart: func() { fmt.Fprintln(os.Stderr, harness.LoadStartMessage) }}
	var processName, latencyPath string
	command := &cobra.Command{
		Use:   "record RECORD",
		Short: "Load a running cluster, write every call and result to the new file RECORD, and print rates and latencies",
		Long: "Load a running cluster, write every call and result to the new file RECORD, and print rates and latencies.\n" +
			"SIGINT or SIGTERM ends the load early. The files are then read whole and deleted, as after --duration.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if processName != "" {
				err := inject.Install(filepath.Join(filepath.Dir(options.ConfigPath), inject.FileName), processName, "")
				if err != nil {
					return err
				}
			}
			if latencyPath != "" {
				log, err := os.Create(latencyPath)
				if err != nil {
					return err
				}
				defer log.Close()
				options.LatencyLog = log
			}
			options.RecordPath = arguments[0]
			report, err := workload.Run(command.Context(), options)
			return errors.Join(err, printJSON(report))
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.ConfigPath, "config", os.Getenv("COWSTORE_CONFIG"), "client configuration `FILE`")
	flags.DurationVar(&options.Duration, "duration", time.Minute, "length of the load")
	flags.Float64Var(&options.Rate, "rate", 20,
		"publishes per second, with 20 reads to 3 publishes; 0 selects a closed loop")
	flags.IntVar(&options.Concurrency, "concurrency", 32, "workers of a closed loop")
	flags.IntVar(&options.ClientCount, "clients", 4, "clients, each with its own lease and connections")
	flags.IntVar(&options.GroupCount, "groups", 16, "pairs of files; each file holds about 32 blocks")
	flags.IntVar(&options.SlowClientCount, "slow-clients", 3, "long readers, and as many slow writers")
	flags.DurationVar(&options.HoldTime, "hold", 16*time.Second,
		"longest time for which a slow client keeps a version or a transaction open")
	flags.DurationVar(&options.RequestTimeout, "timeout", 30*time.Second, "timeout of each request")
	flags.DurationVar(&options.SpaceDeadline, "space-deadline", 24*time.Hour,
		"time within which a healthy cluster frees a replaced version")
	flags.StringVar(&latencyPath, "latency-log", "", "CSV `FILE` that receives the latency of each operation")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the operations and the data")
	flags.StringVar(&processName, "process-name", "",
		"the `NAME` under which the run command injects faults into this process")
	return command
}
