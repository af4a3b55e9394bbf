package load

import (
	"context"
	"encoding/json"
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// delayingCaller answers after the duration that the address states, and fails if that ends in "!".
type delayingCaller struct{}

func (delayingCaller) Call(
	_ context.Context, address string, _ *rpc.Descriptor, _ []byte, _ [][]byte,
) (rpc.Message, error) {
	text, hasFailure := strings.CutSuffix(address, "!")
	delay, err := time.ParseDuration(text)
	time.Sleep(delay)
	if hasFailure {
		err = errors.New("refused")
	}
	return rpc.Message{}, err
}

// forwardingCaller carries each call in another typed call.
type forwardingCaller struct{}

func (forwardingCaller) Call(
	ctx context.Context, address string, _ *rpc.Descriptor, _ []byte, _ [][]byte,
) (rpc.Message, error) {
	_, err := protocol.Ping.Call(ctx, delayingCaller{}, address, &protocol.Empty{})
	return rpc.Message{}, err
}

// readWithKnownDelays takes 42 ms. Workers 0 and 1 also wait for a failed lookup and a backoff, and worker 2 fails.
func readWithKnownDelays(ctx context.Context, worker *Worker) (int64, error) {
	if worker.Index <= 2 {
		_, err := protocol.Lookup.Call(ctx, forwardingCaller{}, "100ms!", &protocol.LookupRequest{})
		if worker.Index == 2 {
			return 0, err
		}
		time.Sleep(time.Second)
	}
	_, _ = protocol.Lookup.Call(ctx, forwardingCaller{}, "10ms", &protocol.LookupRequest{})
	time.Sleep(2 * time.Millisecond)
	var gets sync.WaitGroup
	for _, delay := range []string{"30ms", "20ms"} {
		gets.Go(func() { _, _ = protocol.GetBlock.Call(ctx, delayingCaller{}, delay, &protocol.GetBlockRequest{}) })
	}
	_, err := protocol.GetRoutes.Call(ctx, delayingCaller{}, "8ms", &protocol.GetRoutesRequest{})
	gets.Wait()
	return 0, err
}

func TestBreakdownDividesTheLatencyAmongKindsOfCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		report := Run(t.Context(), Workload{Read: readWithKnownDelays, BurstSize: 201},
			Options{HasBreakdown: true, HasTimeline: true, LatencyLog: &log})
		expected := Means{
			Typical: MeanOperation{42, 2, map[string]MeanCalls{
				"Lookup": {10, 1, 0}, "GetBlock": {26, 2, 0}, "GetRoutes": {4, 1, 0}, lateStartKind: {},
			}},
			Slowest: MeanOperation{1142, 1002, map[string]MeanCalls{
				"Lookup": {110, 2, 1}, "GetBlock": {26, 2, 0}, "GetRoutes": {4, 1, 0}, lateStartKind: {},
			}},
			Failed: MeanOperation{100, 0, map[string]MeanCalls{"Lookup": {100, 1, 1}, lateStartKind: {}}},
		}
		require.Equal(t, map[string]Means{"read": expected}, report.Means)
		start := time.Now().Unix() - 1
		require.Equal(t, Timeline{"read": {
			start: {
				Latencies: Histogram{42_000: 198, 1_200_000: 2}, FailedCount: 1, CompletedCount: 198,
				FirstEndSecond: start, LastEndSecond: start + 1,
			},
			start + 1: {Latencies: Histogram{}, CompletedCount: 2},
		}}, report.Timeline)

		// Any division of the log among processes gives the same result, also through JSON.
		lines, merged := strings.SplitAfter(log.String(), "\n"), NewDetails(true, true)
		for _, part := range [][]string{lines[:150], lines[150:]} {
			details, decoded := NewDetails(true, true), Details{}
			require.NoError(t, ScanLatencyLog(strings.NewReader(strings.Join(part, "")), details.AddOperation))
			encoded, err := json.Marshal(details)
			require.NoError(t, errors.Join(err, json.Unmarshal(encoded, &decoded)))
			merged.Timeline.AddTimeline(decoded.Timeline)
			merged.Breakdown.AddBreakdown(decoded.Breakdown)
		}
		merged.UpdateMeans()
		require.Equal(t, report.Details, merged)
	})
}

func TestMeanCountsAStraddlingGroupInProportion(t *testing.T) {
	breakdown := Breakdown{}
	for index := range 1000 {
		latency := time.Millisecond
		if index >= 550 {
			latency = 5 * time.Millisecond
		}
		breakdown.AddOperation(LoggedOperation{Kind: "read", Latency: latency, HasSucceeded: true, Calls: Calls{}})
	}
	require.InDelta(t, 0.75*1+0.25*5, breakdown.ComputeMeans()["read"].Typical.LatencyMilliseconds, 1e-9)
}

func TestLatencyLogToleratesOnlyBlankAndIncompleteLines(t *testing.T) {
	lineCount := 0
	countLine := func(LoggedOperation) { lineCount++ }
	log := "5,read,7,true\r\n\n5,read,7,false,Lookup,1,1,0\n5,re"
	require.NoError(t, ScanLatencyLog(strings.NewReader(log), countLine))
	require.Equal(t, 2, lineCount)
	for _, line := range []string{"5,read,7\n", "5,read,7,true,Lookup,1\n", "5,read,x,true\n", "5,read,7,maybe\n"} {
		require.ErrorContains(t, ScanLatencyLog(strings.NewReader(line), countLine), "is not from a latency log")
	}
}
