package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestRecordIsQueuedWhileASaveHangs(t *testing.T) {
	var queue recordQueue
	queue.saveMutex.Lock()
	queue.addRecord(&protocol.AuditRecord{})
	require.Len(t, queue.listRecords(), 1)
}
