package frontier

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

func TestDeltaRestoresAnySetFromAnyBase(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawSet := func() (set Set) {
		for range random.IntN(8) {
			first := block.TransactionID(4 * random.IntN(12))
			set.Add(first, first+block.TransactionID(random.IntN(6)))
		}
		if random.IntN(8) == 0 {
			set.Add(44, math.MaxUint64>>random.IntN(3))
		}
		return set
	}
	for range 20_000 {
		set, base := drawSet(), drawSet()
		delta := set.EncodeDelta(base)
		decoded, err := DecodeDelta(delta, base)
		require.NoError(t, err)
		require.Equal(t, set.Encode(), decoded.Encode())
		if len(delta) == 0 {
			continue
		}
		if decoded, err = DecodeDelta(delta, drawSet()); err == nil {
			require.Equal(t, set.Encode(), decoded.Encode(), "another base gave another set")
		}
		_, err = DecodeDelta(delta[:len(delta)-1], base)
		require.ErrorIs(t, err, errcode.Corrupt)
	}
}

func TestDeltaHasAboutAByteForEachActiveLease(t *testing.T) {
	const leaseCount = 10_000
	random := rand.New(rand.NewPCG(1, 1))
	var earlier, later []Range
	for lease := range block.LeaseID(leaseCount) {
		first, _ := (lease + 1).Transactions()
		end := first + block.TransactionID(200+random.IntN(200))
		earlier, later = append(earlier, Range{first, end}), append(later, Range{first, end + block.TransactionID(lease%40)})
	}
	require.Len(t, NewSet(later...).Encode(), 6*leaseCount+2)
	require.Less(t, len(NewSet(later...).EncodeDelta(NewSet(earlier...))), leaseCount+10)
}
