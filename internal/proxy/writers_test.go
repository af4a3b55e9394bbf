package proxy

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestCommitOfASequentialWriterOrATurnIsNotBatched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writers, commit := &writerTable{scheduler: sched.System}, protocol.Commit.Descriptor
		writer, other := rpc.WithConnectionID(t.Context(), 1), rpc.WithConnectionID(t.Context(), 2)
		for _, previous := range []*rpc.Descriptor{commit, protocol.WaitForTurn.Descriptor} {
			writers.recordAnswer(writer, protocol.Lookup.Descriptor)
			require.True(t, writers.mayBatch(writer, commit))
			writers.recordAnswer(writer, previous)
			time.Sleep(sequenceTimeout / 2)
			require.False(t, writers.mayBatch(writer, commit))
			require.True(t, writers.mayBatch(other, commit))
			time.Sleep(sequenceTimeout / 2)
		}
		require.False(t, writers.mayBatch(other, protocol.Lookup.Descriptor))
	})
}
