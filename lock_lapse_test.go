package cowstore_test

import (
	"testing"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func TestRequestThatDiscoversALapseHoldsNoRange(t *testing.T) {
	runLockTest(t, func(f lockFixture) {
		lapsed, requested := cowstore.Range{Offset: 0, Length: 1}, cowstore.Range{Offset: 1, Length: 1}
		f.requireAcquire(nil, f.firstLock, shared, lapsed)
		resumeReports := f.first.Link.HoldRequests(protocol.ReportLocks.Descriptor)
		f.first.Link.InterceptNext(protocol.SetLocks.Descriptor, func(deliver clienttest.Deliver) (rpc.Message, error) {
			defer resumeReports()
			if _, err := f.secondLock.Acquire(f.Context(), exclusive, lapsed); err != nil {
				return rpc.Message{}, err
			}
			return deliver()
		})
		f.requireAcquire(cowstore.ErrLockLost, f.firstLock, exclusive, requested)
		f.requireAcquire(nil, f.secondLock, exclusive, requested)
	})
}
