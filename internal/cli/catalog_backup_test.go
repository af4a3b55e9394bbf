package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLogEndsOfBothReleasesAreOrdered(t *testing.T) {
	for name, ends := range map[string][2]logEnd{
		"a later term with a shorter log":     {{term: 4, index: 10}, {term: 3, index: 20, appliedIndex: 9}},
		"an earlier release that is ahead":    {{appliedIndex: 21}, {term: 3, index: 20, appliedIndex: 20}},
		"an earlier release that is behind":   {{term: 3, index: 20, appliedIndex: 1}, {appliedIndex: 19}},
		"equal logs, of which one is applied": {{term: 3, index: 20, appliedIndex: 20}, {term: 3, index: 20}},
		"an empty disk":                       {{appliedIndex: 1}, {}},
	} {
		require.True(t, ends[0].isAbove(ends[1]), name)
		require.False(t, ends[1].isAbove(ends[0]), name)
	}
}
