package synthetic

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestContentMatchesByteSliceModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var content Content
	model := make([]byte, 200_000)
	for range 50 {
		write := Write{Seed: random.Uint64(), Offset: random.Int64N(150_000), Length: 1 + random.Int64N(20_000)}
		content = append(content, write)
		write.Fill(model[write.Offset:][:write.Length], write.Offset)

		actual, err := io.ReadAll(content.NewReader())
		require.NoError(t, err)
		require.True(t, bytes.Equal(model[:content.Size()], actual))
		require.NoError(t, content.VerifyStream(bytes.NewReader(actual)))
		require.ErrorIs(t, content.VerifyStream(bytes.NewReader(actual[:len(actual)-1])), ErrMismatch)
		actual[random.IntN(len(actual))] ^= 1
		require.ErrorIs(t, content.Verify(actual, 0), ErrMismatch)
	}
}

func TestSpliceMatchesByteSliceModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var content Content
	var model []byte
	for range 50 {
		offset, inserted := random.IntN(len(model)+1), make([]byte, random.IntN(3)*random.IntN(1000))
		write := Write{Seed: random.Uint64(), Offset: int64(offset), Length: int64(len(inserted))}
		write.Fill(inserted, write.Offset)
		removedLength := min(random.IntN(500), len(model)-offset)
		content = content.Splice(write, int64(removedLength))
		model = slices.Replace(model, offset, offset+removedLength, inserted...)
		require.NoError(t, content.VerifyStream(bytes.NewReader(model)))
	}
}
