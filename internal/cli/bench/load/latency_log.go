package load

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"
)

// A line of the latency log has operationFieldCount fields, and callFieldCount more for each kind of call.
const operationFieldCount, callFieldCount = 4, 4

// LoggedOperation is a line of Options.LatencyLog.
type LoggedOperation struct {
	End          time.Time
	Kind         string
	Latency      time.Duration
	HasSucceeded bool
	// Calls is nil without Options.HasBreakdown.
	Calls Calls
}

// GetScheduledTime returns the time from which Latency counts.
func (o LoggedOperation) GetScheduledTime() time.Time { return o.End.Add(-o.Latency) }

func (o LoggedOperation) appendLine(lines []byte) []byte {
	lines = fmt.Appendf(lines, "%d,%s,%d,%t", o.End.UnixMilli(), o.Kind, o.Latency.Microseconds(), o.HasSucceeded)
	for kind, totals := range o.Calls {
		lines = fmt.Appendf(lines, ",%s,%d,%d,%d", kind, totals.Microseconds, totals.Count, totals.FailedCount)
	}
	return append(lines, '\n')
}

func parseLine(line string) (operation LoggedOperation, err error) {
	fields := strings.Split(line, ",")
	if len(fields) < operationFieldCount || (len(fields)-operationFieldCount)%callFieldCount != 0 {
		return operation, fmt.Errorf("it has %d fields, expected %d and %d for each kind of call",
			len(fields), operationFieldCount, callFieldCount)
	}
	parseInteger := func(field string) int64 {
		value, parseError := strconv.ParseInt(field, 10, 64)
		err = errors.Join(err, parseError)
		return value
	}
	operation.HasSucceeded, err = strconv.ParseBool(fields[3])
	operation.End, operation.Kind = time.UnixMilli(parseInteger(fields[0])), fields[1]
	operation.Latency = time.Duration(parseInteger(fields[2])) * time.Microsecond
	if len(fields) > operationFieldCount {
		operation.Calls = Calls{}
	}
	for call := fields[operationFieldCount:]; len(call) > 0; call = call[callFieldCount:] {
		operation.Calls[call[0]] = CallTotals{parseInteger(call[1]), parseInteger(call[2]), parseInteger(call[3])}
	}
	return operation, err
}

// ScanLatencyLog calls visit for each operation. It ignores an incomplete last line, as that of a growing log.
func ScanLatencyLog(log io.Reader, visit func(LoggedOperation)) error {
	for lines := bufio.NewReader(log); ; {
		line, err := lines.ReadString('\n')
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if line = strings.TrimSpace(line); line == "" {
			continue
		}
		operation, err := parseLine(line)
		if err != nil {
			return fmt.Errorf("line=%.100q is not from a latency log: %w", line, err)
		}
		visit(operation)
	}
}

// ReadLatencyLog is ScanLatencyLog for a file that fits in memory.
func ReadLatencyLog(path string) (operations []LoggedOperation, err error) {
	log, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	err = ScanLatencyLog(log, func(operation LoggedOperation) { operations = append(operations, operation) })
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return operations, nil
}
