package audit

import (
	"fmt"
	"time"

	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// BeginEra is SkipToEra, followed by a record that tells an exporter why the sequences jump, and from where.
func BeginEra(tx *state.Tx, era uint64, now time.Time) {
	detail := fmt.Sprintf("previous_sequence:%d", lastSequence.Get(tx))
	SkipToEra(tx, era)
	sequence := AllocateSequence(tx)
	administrativeRecords.Put(tx, state.NewKey(sequence),
		&protocol.AuditRecord{Sequence: sequence, Time: now.UnixNano(), Action: "BeginEra", Detail: detail})
}
