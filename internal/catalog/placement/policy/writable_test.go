package policy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

func TestRemaindersOfAFewStoresAreNotOfferedToEveryClient(t *testing.T) {
	for _, test := range []struct {
		fullCount, freePercent int
		expected               error
	}{{29, 1, nil}, {30, 1, errcode.NoSpace}, {30, 3, nil}} {
		m := newBalancedModel(t, 40, 1, 1)
		for index, store := range m.Stores {
			addBytes(store, diskCapacity)
			if index >= test.fullCount {
				addBytes(store, -diskCapacity/100*int64(test.freePercent))
			}
		}
		_, err := FindWritable(&m.Cluster)
		require.ErrorIs(t, err, test.expected, "test=%+v", test)
	}
}
