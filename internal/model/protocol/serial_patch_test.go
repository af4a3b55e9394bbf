package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

func TestOnlyASerialPatchTakesNoCredit(t *testing.T) {
	for serial, expectedCost := range map[*SerialPatch]int64{nil: 1, {}: 0} {
		body, err := proto.Marshal(&MergeRequest{Path: "/a", Changes: []*BlockChange{{Index: 11}}, Serial: serial})
		require.NoError(t, err)
		_, cost := ComputeCredits(Merge.Descriptor, body)
		require.Equal(t, expectedCost, cost)
	}
}
