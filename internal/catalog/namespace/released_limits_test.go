package namespace

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/timbrel-animation/cowstore/internal/model/limits"
)

// These constants decide the effect of log entries that are larger than those of the recorded logs.
func TestLimitsOfLogEntriesHaveTheirReleasedValues(t *testing.T) {
	for name, value := range map[string]struct{ actual, released int64 }{
		"batchRowCount":               {batchRowCount, 1024},
		"maxMeasuredEntries":          {maxMeasuredEntries, 32_768},
		"maxSuccessorCount":           {maxSuccessorCount, 256},
		"minMetadataLimit":            {minMetadataLimit, 16 << 20},
		"maxMetadataLimit":            {maxMetadataLimit, 64 << 30},
		"MaxPathLength":               {limits.MaxPathLength, 4096},
		"MaxNameLength":               {limits.MaxNameLength, 255},
		"MaxPathDepth":                {limits.MaxPathDepth, 256},
		"MaxExtendedAttributesSize":   {limits.MaxExtendedAttributesSize, 128 << 10},
		"MaxImplicitEntriesPerCommit": {limits.MaxImplicitEntriesPerCommit, 32_768},
		"MaxStepsPerCommit":           {limits.MaxStepsPerCommit, 1 << 19},
		"MaxCommitResultSize":         {limits.MaxCommitResultSize, 12 << 20},
		"MaxOpenTransactionsPerLease": {limits.MaxOpenTransactionsPerLease, 16_384},
		"MaxGrantsPerUser":            {limits.MaxGrantsPerUser, 1024},
		"MaxQuotas":                   {limits.MaxQuotas, 10_000},
	} {
		assert.Equal(t, value.released, value.actual,
			"replicas of two releases would diverge: put the new value of %s behind a new feature level", name)
	}
}
