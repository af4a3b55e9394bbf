package node

import (
	"context"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestFailedReplicaExitsAlthoughAWriteHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		err := runUntilFailure(func(watch func(task) task) error {
			err := watch(func(context.Context) error { return syscall.EIO })(t.Context())
			<-t.Context().Done()
			return err
		})
		require.ErrorContains(t, err, syscall.EIO.Error())
	})
}
