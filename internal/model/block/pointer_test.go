package block_test

import (
	"hash/crc32"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

func TestCRCIsCastagnoliAtEveryLengthAndSplit(t *testing.T) {
	content, table := make([]byte, 13_000), crc32.MakeTable(crc32.Castagnoli)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for length := range len(content) {
		actual := block.ExtendCRC(block.ComputeCRC(content[:length/3]), content[length/3:length])
		require.Equal(t, crc32.Checksum(content[:length], table), actual, "length=%d", length)
	}
}
