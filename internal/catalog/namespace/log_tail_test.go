package namespace

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// The ranges start before, within and after the tail, which drops its oldest records on the way.
func TestLogTailYieldsTheStoredRecords(t *testing.T) {
	alice, random := newFixture(t).newClient("alice"), rand.New(rand.NewPCG(1, 2))
	alice.requireCommit(newCreate("/source", 1))
	positions := []uint64{0}
	var tail logTail
	for index := range 50 {
		alice.requireCommit(newClones("/source", fmt.Sprint("/shot-", index), 1+random.IntN(2)*999)...)
		alice.renewLease(&protocol.RenewLeaseRequest{})
		alice.readLocal(func(reader state.Reader) {
			positions = append(positions, protocol.GetRevisionEnd(reader.Revision()))
			for range random.IntN(4) {
				first := len(positions) - 1 - random.IntN(min(len(positions), 1+random.IntN(2)*3+index%10/9*30))
				after, end := positions[first], positions[first+random.IntN(len(positions)-first)]
				var expected, actual [][2]uint64
				for position, changes := range scanRecords(reader, after, end) {
					expected = append(expected, [2]uint64{position, uint64(len(changes))})
				}
				for record := range tail.scanRecords(reader, after, end) {
					actual = append(actual, [2]uint64{record.position, uint64(len(record.keys))})
				}
				require.Equal(t, expected, actual)
			}
		})
	}
	alice.readLocal(func(reader state.Reader) {
		var whole logTail
		changeCount := 0
		for record := range whole.scanRecords(reader, 0, positions[len(positions)-1]) {
			changeCount += len(record.changes)
		}
		require.Greater(t, changeCount, pageEntryCount)
		require.LessOrEqual(t, whole.cost, maxTailCost+2*pageEntryCount)
	})
}

// BenchmarkFeedRound is a replica's work for one round of 16 proxies with 156 feeds each, at 6,000 commits a second.
func BenchmarkFeedRound(b *testing.B) {
	const proxyCount, commitsPerRound, shotCount, changedFeedCount = 16, 180, 2000, 14
	alice := newBenchmarkClient(b)
	for b.Loop() {
		b.StopTimer()
		after := protocol.GetRevisionEnd(query(alice.fixture, state.Reader.Revision))
		var feeds []*protocol.ChangeFeed
		for range commitsPerRound {
			shot := fmt.Sprint("/show/sequence/shot-", rand.IntN(shotCount))
			alice.requireCommit(withForce(newCreate(shot+"/cache/file", 1)))
			feeds = append(feeds, &protocol.ChangeFeed{Path: shot, User: "admin", Role: uint32(rpc.RoleAdmin)})
		}
		b.StartTimer()
		for range proxyCount {
			keys, err := alice.ListChangeKeys(b.Context(), &protocol.ListChangeKeysRequest{AfterPosition: &after})
			require.NoError(b, err)
			response, err := alice.ReadChangeFeeds(b.Context(), &protocol.ReadChangeFeedsRequest{
				AfterPosition: after, EndPosition: keys.Position, Feeds: feeds[:changedFeedCount],
			})
			require.NoError(b, err)
			require.NotEmpty(b, response.Changes)
		}
	}
}
