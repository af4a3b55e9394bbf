package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/test/faults/history"
)

func TestHealthyStatusMustNotOutlastAFailingProbe(t *testing.T) {
	listViolations := func(failedProbes ...string) []Violation {
		var record history.Record
		for index, probe := range failedProbes {
			start := time.Duration(index) * 20 * time.Second
			event := history.Event{Kind: history.KindHealth, Start: start, End: start}
			if probe != "" {
				event.ProbeErrors = map[string]string{probe: "failed"}
			}
			record.Events = append(record.Events, event)
		}
		var result Result
		result.AddRecord(record)
		return result.Violations
	}
	require.Empty(t, listViolations("copies", "copies", "", "copies", "garbage", "copies"))
	require.Len(t, listViolations("copies", "copies", "copies"), 1)
}
