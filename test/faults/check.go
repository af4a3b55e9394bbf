package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/test/faults/checker"
	"github.com/timbrel-animation/cowstore/test/faults/history"
)

// maxPrintedViolations keeps the output readable: one lost version contradicts every later read of it.
const maxPrintedViolations = 10

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "check RECORD...", Short: "Check records against the promises", Args: cobra.MinimumNArgs(1),
	}
	requiredRaces := addRacesFlag(command)
	command.RunE = func(_ *cobra.Command, paths []string) error {
		var result checker.Result
		for _, path := range paths {
			record, err := history.Load(path)
			if err != nil {
				return err
			}
			result.AddRecord(record)
		}
		verdict := judgeResult(&result, *requiredRaces)
		return errors.Join(verdict, printJSON(result))
	}
	return command
}

func addRacesFlag(command *cobra.Command) *[]checker.Race {
	return command.Flags().StringSlice("require-races", checker.RequiredRaces,
		"races that must have occurred; empty for none")
}

// judgeResult returns an error unless result is a pass, and shortens its list of violations for printing.
func judgeResult(result *checker.Result, requiredRaces []checker.Race) error {
	if count := len(result.Violations); count > 0 {
		result.Violations = result.Violations[:min(count, maxPrintedViolations)]
		return fmt.Errorf("violation_count=%d", count)
	}
	if missing := result.ListMissingRaces(requiredRaces); len(missing) > 0 {
		return fmt.Errorf("no violation, but these races never occurred: %v", missing)
	}
	return nil
}

func newPrintCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "print RECORD",
		Short: "Print a record's header and events as JSON lines",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			record, err := history.Load(paths[0])
			if err == nil {
				err = printJSON(record.Header)
			}
			for index := 0; err == nil && index < len(record.Events); index++ {
				err = printJSON(record.Events[index])
			}
			return err
		},
	}
}
