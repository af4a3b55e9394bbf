package blockio

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestSpreaderSeparatesNeighboursAndKeepsShares(t *testing.T) {
	routes := make([]*protocol.Route, 20)
	for index := range routes {
		routes[index] = &protocol.Route{Members: []*protocol.Replica{{Store: uint64(index)}}}
	}
	var spreader storeSpreader
	var repeatCount int
	random, unusedCounts, previous := rand.New(rand.NewPCG(1, 2)), make([]int, len(routes)), -1
	for range 1000 {
		chosen := spreader.chooseIndex(routes, func() int {
			index := min(random.IntN(len(routes)), random.IntN(len(routes)))
			unusedCounts[index]++
			return index
		})
		if chosen == previous {
			repeatCount++
		}
		require.Positive(t, unusedCounts[chosen])
		require.LessOrEqual(t, unusedCounts[chosen], candidateCount)
		unusedCounts[chosen]--
		spreader.recordBatch(&Batch{route: routes[chosen], size: spreadBytes / minSpreadDistance})
		previous = chosen
	}
	require.Less(t, repeatCount, 10, "67 of the draws are expected to repeat the previous one")
}
