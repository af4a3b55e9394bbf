package main

import (
	"os"
	"path/filepath"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
)

// addLatencyLog adds the operations of the file WORKLOAD-N.csv at path, under the kinds "WORKLOAD_KIND".
func addLatencyLog(timeline load.Timeline, path string) error {
	workload, _, _ := strings.Cut(filepath.Base(path), "-")
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return load.ScanLatencyLog(file, func(operation load.LoggedOperation) {
		operation.Kind = workload + "_" + operation.Kind
		timeline.AddOperation(operation)
	})
}
