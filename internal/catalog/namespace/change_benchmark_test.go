package namespace

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

var loggedChangeCount = flag.Int("changes", 1_000_000, "number of changes in the log of BenchmarkReadLog")

// BenchmarkReadLog reads the whole log of a shot with 10 changes, of one among 280 busy shots, and of all of them.
func BenchmarkReadLog(b *testing.B) {
	const rangeChangeCount = 12_000 // indexInterval at 6,000 commits a second
	for _, isIndexed := range []bool{false, true} {
		b.Run(fmt.Sprint("indexed=", isIndexed), func(b *testing.B) {
			alice, random := newBenchmarkClient(b), rand.New(rand.NewPCG(1, 2))
			var commands [][]byte
			for index := range *loggedChangeCount {
				path := fmt.Sprintf("/show/shot-%d/layer-%d/%d", random.IntN(studioDirectoryCount), random.IntN(8), index)
				if index%(*loggedChangeCount/10) == 0 {
					path = fmt.Sprint("/show/quiet/", index)
				}
				commands = append(commands, encodeCommit(b, alice, alice.newCommit(newMakeSymlink(path, "target"))))
				if len(commands) == rangeChangeCount || index == *loggedChangeCount-1 {
					replayCommands(alice.machine, commands)
					if commands = nil; isIndexed {
						require.NoError(b, alice.indexChanges(alice.ctx, defaultRangeBounds))
					}
				}
			}
			require.NoError(b, alice.machine.Sync())
			for _, path := range []string{"/show/quiet", "/show/shot-7", "/show", "/"} {
				b.Run("path="+path, func(b *testing.B) {
					var changes []*protocol.Change
					for b.Loop() {
						var err error
						changes, err = alice.readChanges(alice.ctx, &protocol.ListChangesRequest{Path: path})
						require.NoError(b, err)
					}
					b.ReportMetric(float64(len(changes)), "changes")
				})
			}
		})
	}
}
