package sorted

import (
	"cmp"
	"iter"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestUnionEqualsSortedDistinctElements(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		lists := rapid.SliceOf(rapid.SliceOf(rapid.IntRange(0, 20))).Draw(t, "lists")
		var sources []Source[int]
		for _, list := range lists {
			slices.Sort(list)
			next, stop := iter.Pull(slices.Values(list))
			defer stop()
			sources = append(sources, next)
		}
		expected := slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
		require.Equal(t, expected, slices.Collect(Union(sources, cmp.Compare)))
	})
}
