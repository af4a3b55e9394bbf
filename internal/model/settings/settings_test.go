package settings

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

func TestAssignmentsAcceptUsualSpellings(t *testing.T) {
	parsed, err := New([]string{"BLOCK_SIZE = 64 kib", "retention=0", "scrub_interval=7D", "lease_ttl=1m 30s",
		"direct_transfer_size=8KiB"})
	require.NoError(t, err)
	expected := Default()
	expected.BlockSize, expected.DirectTransferSize = 65536, 8192
	expected.Retention = 0
	expected.ScrubInterval = 7 * 24 * time.Hour
	expected.LeaseTTL = 90 * time.Second
	require.Equal(t, expected, Decode(parsed.Encode()))

	var listed []string
	for _, assignment := range parsed.List() {
		listed = append(listed, assignment.Name+"="+assignment.Value)
	}
	again, err := New(listed)
	require.NoError(t, err)
	require.Equal(t, parsed, again)
}

func TestInvalidAssignmentsNameTheCause(t *testing.T) {
	for assignment, expected := range map[string]string{
		"block_size=4 MB":    "power of two",
		"block_size=1,5MiB":  "ambiguous",
		"retention=-1h":      "invalid",
		"retention=6":        "invalid",
		"retention":          "NAME=VALUE",
		"retension=1h":       "unknown name",
		"cycle_interval=23h": "24 hours",
		"lease_ttl=0":        "above 0",
		"epoch_interval=1s":  "cannot change",
	} {
		_, err := Default().Update([]string{assignment})
		require.ErrorIs(t, err, errcode.InvalidArgument, assignment)
		require.ErrorContains(t, err, expected)
	}
	_, err := Default().Update([]string{"retention=365d"})
	require.NoError(t, err)
}

func TestHasElapsedExcludesTheStartingEpoch(t *testing.T) {
	require.False(t, Default().HasElapsed(11*time.Second, 5, 7))
	require.True(t, Default().HasElapsed(11*time.Second, 5, 8))
}

func TestAmbiguousDurationIsRefusedExceptInTheLog(t *testing.T) {
	for _, value := range []string{"1M", " 1.5 M ", "1M15d", "2d3M"} {
		_, err := New([]string{"Retention=" + value})
		require.ErrorContains(t, err, "ambiguous", value)
	}
	require.NoError(t, CheckUnits([]string{"retention=1m", "retention=1H 30M", "retention=500MS", "block_size=1MiB"}))
	logged, err := Default().Update([]string{"retention=1M"})
	require.NoError(t, err)
	require.Equal(t, time.Minute, logged.Retention)
}
