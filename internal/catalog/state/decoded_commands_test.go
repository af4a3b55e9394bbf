package state

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDecodedRequestIsTakenOnceAndOnlyForItsOwnEntry(t *testing.T) {
	var decoded decodedCommands
	kept := &number{Value: 7}
	encoded := appendMessage(nil, kept)
	decoded.keepRequest(encoded, kept)
	require.NotSame(t, kept, takeRequest[number](&decoded, bytes.Clone(encoded)))
	require.Same(t, kept, takeRequest[number](&decoded, encoded))
	repeated := takeRequest[number](&decoded, encoded)
	require.NotSame(t, kept, repeated)
	require.Equal(t, kept.Value, repeated.Value)
}
