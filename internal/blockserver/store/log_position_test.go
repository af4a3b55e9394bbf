package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
)

func TestReportedLogEndSurvivesAPowerLoss(t *testing.T) {
	f := newFixture(t)
	require.Nil(t, f.GetLogEnd())
	for _, written := range newBlocks(1, 3, 5000) {
		imageEnd, err := store.ReadLogEnd(f.options)
		require.NoError(t, err)
		f.putBlocks([]store.Block{written}, 1)
		reportedEnd := f.GetLogEnd()
		require.Greater(t, reportedEnd.Segment, imageEnd.Segment)
		f.cutPower()
		bootEnd, err := store.ReadLogEnd(f.options)
		require.NoError(t, err)
		require.Equal(t, reportedEnd, bootEnd)
		f.restart()
	}
}
