package store_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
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

func TestReportedLogEndOmitsAFailedWrite(t *testing.T) {
	f, blocks := newFixture(t), newBlocks(1, 2, 5000)
	f.putBlocks(blocks[:1], 1)
	expectedEnd := f.GetLogEnd()
	f.getDisk().SetFault(func(storetest.Operation) error { return syscall.ENOSPC })
	require.ErrorIs(t, f.Put(1, 1, blocks[1:]), errcode.NoSpace)
	f.getDisk().SetFault(nil)
	require.Equal(t, expectedEnd, f.GetLogEnd())
}
