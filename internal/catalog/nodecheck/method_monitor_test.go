package nodecheck

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestDeclinedInlineExecutionIsNeitherFailureNorSuccess(t *testing.T) {
	monitor := installMethodMonitor(new(rpc.Mux), sched.System)
	var result error
	handler := monitor.wrapHandler(protocol.GetBlock.Descriptor,
		func(context.Context, []byte, []byte) (rpc.Message, error) { return rpc.Message{}, result })
	describeFaultAfter := func(results ...error) string {
		for _, result = range results {
			_, _ = handler(t.Context(), nil, nil)
		}
		return monitor.describeFault()
	}
	require.Empty(t, describeFaultAfter(rpc.ErrWouldBlock, rpc.ErrWouldBlock))
	require.Contains(t, describeFaultAfter(errcode.Internal, rpc.ErrWouldBlock, errcode.Internal), "2 GetBlock requests")
}
