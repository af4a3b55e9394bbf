package store_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
)

func TestStoreWithoutQuotaReportsNoFreeSpace(t *testing.T) {
	f := newFixture(t)
	f.getDisk().SetFault(func(operation storetest.Operation) error {
		if operation.Kind == storetest.Write && strings.Contains(operation.Path, "/segments/") {
			return syscall.EDQUOT
		}
		return nil
	})
	require.ErrorIs(t, f.Put(1, generation, newBlocks(1, 1, 100)), errcode.NoSpace)
	require.Zero(t, f.Usage().FreeBytes)
	f.getDisk().SetFault(nil)
	require.Eventually(t, func() bool { return f.Usage().FreeBytes > 0 }, time.Minute, 50*time.Millisecond)
}
