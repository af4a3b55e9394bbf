package load

import (
	"fmt"
	"os"
	"strings"
	"time"
)

// LoggedOperation is a line of Options.LatencyLog.
type LoggedOperation struct {
	End          time.Time
	Kind         string
	Latency      time.Duration
	HasSucceeded bool
}

// GetScheduledTime returns the time from which Latency counts.
func (o LoggedOperation) GetScheduledTime() time.Time { return o.End.Add(-o.Latency) }

// ReadLatencyLog ignores an incomplete last line, because the file may still be growing.
func ReadLatencyLog(path string) (operations []LoggedOperation, err error) {
	content, err := os.ReadFile(path)
	for line := range strings.Lines(strings.ReplaceAll(string(content), ",", " ")) {
		if !strings.HasSuffix(line, "\n") {
			break
		}
		var operation LoggedOperation
		var end, microseconds int64
		if _, err := fmt.Sscan(line, &end, &operation.Kind, &microseconds, &operation.HasSucceeded); err != nil {
			return nil, fmt.Errorf("%s has line=%q: %w", path, line, err)
		}
		operation.End, operation.Latency = time.UnixMilli(end), time.Duration(microseconds)*time.Microsecond
		operations = append(operations, operation)
	}
	return operations, err
}
