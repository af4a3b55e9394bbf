package marks

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
)

// BenchmarkGuard measures what the applier adds to a commit that creates one entry, and meets no mark.
func BenchmarkGuard(b *testing.B) {
	for _, markCount := range []uint64{0, 100_000} {
		b.Run(fmt.Sprint("marks=", markCount), func(b *testing.B) {
			machine, err := state.Open(state.Options{FS: vfs.NewMem(), Directory: "state"})
			require.NoError(b, err)
			defer machine.Close()
			namespace.RegisterCommands(machine)
			RegisterCommands(machine)
			ctx := rpc.WithPeer(b.Context(), rpc.Peer{Name: "admin", Role: rpc.RoleAdmin})
			database, update := state.NewDatabase(machine, state.NewLocalLog(machine)), &protocol.MarkUpdate{}
			require.NoError(b, namespace.Initialize(ctx, database, settings.Default()))
			for index := range markCount {
				update.AddedMarks = append(update.AddedMarks, &protocol.CacheMark{Key: protocol.NewContentKey(1<<40 + index)})
			}
			_, err = updateMarksCommand.Propose(ctx, database, update)
			require.NoError(b, err)
			service := namespace.NewService(namespace.Options{
				Scheduler: sched.System, Database: database, Logger: slog.New(slog.DiscardHandler),
				TokenKey:              auth.LeaseTokenKey("key"),
				GetWritablePartitions: func() *protocol.WritablePartitions { return &protocol.WritablePartitions{} },
			})
			grant, err := service.OpenLease(ctx, &protocol.ClientInfo{})
			require.NoError(b, err)

			machine.SetGuard(func(tx *state.Tx, request, response any) (err error) {
				for b.Loop() {
					err = declineMarkedChanges(tx, request, response)
				}
				return err
			})
			transaction, _ := block.LeaseID(grant.Lease).Transactions()
			result, err := service.Commit(ctx, &protocol.CommitRequest{
				Attempt: &protocol.Attempt{Transaction: uint64(transaction)},
				Operations: []*protocol.Operation{
					{Path: "/shot", Kind: &protocol.Operation_MakeDirectory{MakeDirectory: &protocol.Empty{}}},
				},
			})
			require.NoError(b, err)
			require.Nil(b, result.Refusal)
		})
	}
}
