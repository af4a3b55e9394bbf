package namespace

import (
	"context"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// BenchmarkLargestCommit reports the applier's CPU time for a commit with as many operations as are allowed. Other
// commits wait for that long.
func BenchmarkLargestCommit(b *testing.B) {
	const directory = "/show/sequence/shot"
	for _, kind := range []string{"clone", "clone-beside-mounts", "create", "patch", "rename"} {
		b.Run(kind, func(b *testing.B) {
			alice := newBenchmarkClient(b)
			alice.createFiles(directory, limits.MaxOperationsPerCommit)
			files := alice.listPages(alice.ListDirectory, directory)
			if kind == "clone-beside-mounts" {
				alice.machine.SetGuard(func(tx *state.Tx, _, _ any) error {
					AppendChangedKeys(nil, tx)
					return nil
				})
			}
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			var applierTime time.Duration
			local := alice.log.Log
			alice.log.Log = logFunc(func(ctx context.Context, command []byte) (any, error) {
				applierTime -= readClock(b, unix.CLOCK_THREAD_CPUTIME_ID)
				defer func() { applierTime += readClock(b, unix.CLOCK_THREAD_CPUTIME_ID) }()
				return local.Propose(ctx, command)
			})
			for commitCount := 0; b.Loop(); commitCount++ {
				operations := make([]*protocol.Operation, len(files))
				for index, file := range files {
					switch path := fmt.Sprintf("%s-%d/frame-%d", directory, commitCount, index); kind {
					case "clone", "clone-beside-mounts":
						operations[index] = newClone(file.Path, path, 0)
					case "create":
						operations[index] = newCreate(path, 1)
					case "patch":
						operations[index] = newPatch(file.Path, file, file.Root.Size+1)
					case "rename":
						operations[index] = newRename(file.Path, path)
					}
				}
				result, err := alice.Commit(alice.ctx, alice.newCommit(operations...))
				require.NoError(b, err)
				require.NoError(b, result.Refusal.Decode())
				files = result.Files
			}
			b.ReportMetric(applierTime.Seconds()*1000/float64(b.N), "applier-ms/op")
		})
	}
}
