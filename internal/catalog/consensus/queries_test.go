package consensus_test

import (
	"context"
	"runtime/pprof"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/rpc/rpctest"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const concurrentQueryCount = 100

// countingLocker counts the calls of Lock, including those that are blocked.
type countingLocker struct {
	sync.Locker
	lockCount atomic.Int64
}

func (l *countingLocker) Lock() {
	l.lockCount.Add(1)
	l.Locker.Lock()
}

func countQueryLocks(r *testReplica) *countingLocker {
	counter := &countingLocker{}
	r.WrapQueryMutex(func(engineMutex sync.Locker) sync.Locker {
		counter.Locker = engineMutex
		return counter
	})
	return counter
}

// runBlockedQueries holds the engine's mutex until concurrentQueryCount calls of query are blocked. It returns how many
// of them waited for that mutex, and how many locked it in total. Its callers must not be parallel with each other.
func runBlockedQueries(t *testing.T, r *testReplica, query func()) (waiterCount, lockCount int64) {
	counter := countQueryLocks(r)
	var queries sync.WaitGroup
	engineMutex := counter.Locker
	engineMutex.Lock()
	for range concurrentQueryCount {
		queries.Go(func() { runQuery(query) })
	}
	areAllBlocked := func() bool { return countBlockedQueries() == concurrentQueryCount }
	assert.Eventually(t, areAllBlocked, testTimeout, time.Millisecond)
	waiterCount = counter.lockCount.Load()
	engineMutex.Unlock()
	queries.Wait()
	return waiterCount, counter.lockCount.Load()
}

// runQuery marks a goroutine's stack for countBlockedQueries.
func runQuery(query func()) { query() }

func countBlockedQueries() (blockedCount int) {
	var stacks strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&stacks, 2) // A strings.Builder returns no error.
	for stack := range strings.SplitSeq(stacks.String(), "\n\n") {
		if strings.Contains(stack, "[sync.Mutex.Lock") && strings.Contains(stack, "_test.runQuery(") {
			blockedCount++
		}
	}
	return blockedCount
}

func TestOneQueryAtATimeWaitsForTheEngine(t *testing.T) {
	r := startGroup(t, rpctest.NewNetwork(), 1, 0).waitForLeader()
	for name, query := range map[string]func(){
		"Statistics":      func() { r.Statistics() },
		"ReportStatus":    func() { r.ReportStatus(&protocol.ClusterStatus{}) },
		"ListOtherVoters": func() { r.ListOtherVoters() },
		"ListWitnesses":   func() { r.ListWitnesses() },
		"ListRemovedIDs":  func() { r.ListRemovedIDs() },
		"ListCommands":    func() { _, _ = r.ListCommands(0) },
	} {
		waiterCount, lockCount := runBlockedQueries(t, r, query)
		require.EqualValues(t, 1, waiterCount, name)
		require.EqualValues(t, concurrentQueryCount, lockCount, name)
	}
}

func TestConcurrentRequestsShareOneFreshReplicaList(t *testing.T) {
	g := startGroup(t, rpctest.NewNetwork(), 1, 0)
	r := g.waitForLeader()
	for range 2 {
		index := g.commitValue(nil)
		_, lockCount := runBlockedQueries(t, r, func() { assert.GreaterOrEqual(t, r.ListReplicas().LastIndex, index) })
		require.EqualValues(t, 1, lockCount)
	}
}

func TestHeartbeatsDoNotLockTheEngine(t *testing.T) {
	r := startGroup(t, rpctest.NewNetwork(), 1, 0).waitForLeader()
	counter := countQueryLocks(r)
	handler := r.ObserveHeartbeats(protocol.SendServerHeartbeat.Descriptor,
		func(context.Context, []byte, []byte) (rpc.Message, error) { return rpc.Message{}, nil })
	_, err := handler(t.Context(), nil, nil)
	require.NoError(t, err)
	require.Zero(t, counter.lockCount.Load())
}
