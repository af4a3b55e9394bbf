package interfaces_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

type outcome string

const (
	succeeded outcome = "succeeded"
	refused   outcome = "refused"
	unknown   outcome = "unknown"
	// undocumented is an error that no fault justifies.
	undocumented outcome = "undocumented"
)

type result struct {
	Outcome outcome
	Detail  string
}

// call is one element of the record.
type call struct {
	result
	Client, Path string
	IsWrite      bool
	// WriteID identifies the content that was sent or received. It is 0 for bytes that are not one whole version.
	WriteID    uint64
	Start, End time.Duration
}

// generateContent returns writeID followed by 2 to 24 blocks that depend on it.
// The largest files are uploaded in several batches. The contents of two writes in three end with the same bytes at
// different offsets, so a save shares them with the version that it replaces.
func generateContent(writeID uint64) []byte {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], writeID)
	source := rand.NewChaCha8(seed)
	content := make([]byte, 2*clustertest.BlockSize+source.Uint64()%(22*clustertest.BlockSize))
	_, _ = source.Read(content) // It never fails.
	if writeID%3 > 0 {
		_, _ = rand.NewChaCha8([32]byte{}).Read(content[source.Uint64()%(2*clustertest.BlockSize):])
	}
	binary.BigEndian.PutUint64(content, writeID)
	return content
}

// identifyContent is the inverse of generateContent. It returns 0 for any other bytes.
func identifyContent(content []byte) uint64 {
	if len(content) < binary.Size(uint64(0)) || !bytes.Equal(content, generateContent(binary.BigEndian.Uint64(content))) {
		return 0
	}
	return binary.BigEndian.Uint64(content)
}

var registerModel = porcupine.Model{
	Init: func() any { return uint64(0) },
	Step: func(current, input, _ any) (bool, any) {
		next := input.(call)
		return next.IsWrite || next.WriteID == current, next.WriteID
	},
}

// checkRecord returns the violations of promises 1, 2 and 5.
func checkRecord(calls []call) (err error) {
	wasRead := map[uint64]bool{}
	for _, next := range calls {
		if !next.IsWrite && next.Outcome == succeeded {
			wasRead[next.WriteID] = true
		}
	}
	operationsByPath := map[string][]porcupine.Operation{}
	for _, next := range calls {
		operation := porcupine.Operation{Input: next, Call: int64(next.Start), Return: int64(next.End)}
		switch {
		case next.Outcome == undocumented:
			err = errors.Join(err, fmt.Errorf("undocumented error: %+v", next))
		case next.Outcome == succeeded && next.WriteID == 0:
			err = errors.Join(err, fmt.Errorf("not one whole version: %+v", next))
		case next.Outcome == succeeded:
			operationsByPath[next.Path] = append(operationsByPath[next.Path], operation)
		case !next.IsWrite || !wasRead[next.WriteID]:
		case next.Outcome == refused:
			err = errors.Join(err, fmt.Errorf("a refused write was read: %+v", next))
		default:
			operation.Return = math.MaxInt64
			operationsByPath[next.Path] = append(operationsByPath[next.Path], operation)
		}
	}
	for path, operations := range operationsByPath {
		verdict := porcupine.CheckOperationsTimeout(registerModel, operations, clustertest.Timeout)
		if verdict != porcupine.Ok {
			err = errors.Join(err, fmt.Errorf("the calls on %s are not linearizable (result=%s)", path, verdict))
		}
	}
	return err
}

func TestCheckRecordFindsEachViolation(t *testing.T) {
	mixed := generateContent(2)
	copy(mixed[clustertest.BlockSize:], generateContent(1)[clustertest.BlockSize:])
	// Writes 1 and 2 and a read follow each other.
	checkCalls := func(secondOutcome outcome, received []byte) error {
		return checkRecord([]call{
			{result: result{Outcome: succeeded}, IsWrite: true, WriteID: 1, Start: 1, End: 2},
			{result: result{Outcome: secondOutcome}, IsWrite: true, WriteID: 2, Start: 3, End: 4},
			{result: result{Outcome: succeeded}, WriteID: identifyContent(received), Start: 5, End: 6},
		})
	}
	require.NoError(t, checkCalls(unknown, generateContent(1)))
	require.NoError(t, checkCalls(unknown, generateContent(2)))
	require.ErrorContains(t, checkCalls(succeeded, generateContent(1)), "not linearizable")
	require.ErrorContains(t, checkCalls(succeeded, mixed), "not one whole version")
	require.ErrorContains(t, checkCalls(succeeded, generateContent(2)[:clustertest.BlockSize]), "not one whole version")
	require.ErrorContains(t, checkCalls(refused, generateContent(2)), "refused write was read")
	require.ErrorContains(t, checkCalls(undocumented, generateContent(1)), "undocumented error")
}
