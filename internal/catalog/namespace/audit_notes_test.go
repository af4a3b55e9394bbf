package namespace

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/rpc/rpctest"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/audit"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// listAuditRecords omits the times.
func (f *fixture) listAuditRecords(afterSequence uint64) (records []string) {
	network, mux := rpctest.NewNetwork(), &rpc.Mux{}
	audit.NewService(sched.System, f.options.Database, ScanAuditNotes).RegisterHandlers(mux)
	network.Attach("catalog", mux)
	page, err := protocol.ListAuditRecords.Call(f.t.Context(), network.NewCaller(rpc.Peer{Role: rpc.RoleAdmin}),
		"catalog", &protocol.ListAuditRecordsRequest{AfterSequence: &afterSequence})
	require.NoError(f.t, err)
	for _, record := range page.Records {
		require.NotZero(f.t, record.Time)
		records = append(records,
			fmt.Sprintln(record.Sequence, record.User, record.Action, record.Path, record.Version, record.Detail))
	}
	return records
}

func TestAuditNotesGiveTheRecordsOfLevel2(t *testing.T) {
	commitOperations := func(level feature.Level) *client {
		c, longPath := newFixtureAtLevel(t, level).newClient("alice"), strings.Repeat("/directory", 60)
		file := c.requireCommit(newMakeDirectory("/empty"), newCreate(longPath, 1), newCreate("/a/b/file", 1))
		c.requireCommit(newPatch(file.Path, file, 2), withForce(newMakeDirectory("/a")), newClone(longPath, "/copy", 0))
		var operations []*protocol.Operation
		for index := range 2 * maxRecordItemCount {
			path := fmt.Sprint("/many/", index)
			operations = append(operations, newClone("/copy", path, 0), newRename(path, path+".new"))
		}
		c.requireCommit(operations...)
		c.requireCommit(withForce(newRename("/copy", file.Path)), newRemove("/many", true), newRemove("/empty", false))
		return c
	}
	expected, c := commitOperations(feature.Level2).listAuditRecords(0), commitOperations(feature.Level3)
	for _, after := range []int{0, 1, 5, 70, 300, len(expected) - 1} {
		require.Equal(t, expected[after:], c.listAuditRecords(uint64(after)))
	}
	auditRows := state.NewTable[protocol.AuditRecord](154)
	require.Less(t, countRows(c.fixture, auditRows), 10)

	c.advanceEpochs(purgeEpochs, c)
	require.Zero(t, countRows(c.fixture, changeRecords))
	require.Equal(t, expected, c.listAuditRecords(0))
}
