package settings

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpareCyclesKeepReclamationWithinADay(t *testing.T) {
	for assignments, expected := range map[string]uint64{
		"retention=6h": 9, "cycle_interval=5h": 3, "cycle_interval=12h": 0, "retention=168h": 9,
	} {
		updated, err := New(strings.Fields(assignments))
		require.NoError(t, err)
		require.Equal(t, expected, updated.CountSpareCycles(), assignments)
	}
}
