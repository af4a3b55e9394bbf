package mount

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitingWriterAdmitsReaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lock := newPathLock()
		lock.RLock()
		var isLocked atomic.Bool
		go func() {
			lock.Lock()
			isLocked.Store(true)
		}()
		synctest.Wait()
		lock.RLock()
		require.False(t, isLocked.Load())
		lock.RUnlock()

		lock.RUnlock()
		time.Sleep(time.Second)
		require.True(t, isLocked.Load())
	})
}
