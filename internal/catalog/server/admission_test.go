package server

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const operationTime = 20 * time.Microsecond

// commitPipeline is the admission and the turns before a log that applies one operation in operationTime.
type commitPipeline struct {
	turns    *TurnQueue
	handler  rpc.Handler
	requests sync.WaitGroup
	// applied has the transactions in the order of the log.
	applied []uint64
}

func newCommitPipeline() *commitPipeline {
	p := &commitPipeline{turns: NewTurnQueue(sched.System, func(context.Context, string) error { return nil })}
	applier := sched.NewSemaphore(sched.System, 1)
	commit := func(ctx context.Context, body, _ []byte) (rpc.Message, error) {
		decoded, err := protocol.Commit.DecodeRequest(body)
		if err != nil {
			return rpc.Message{}, err
		}
		request := decoded.(*protocol.CommitRequest)
		defer p.turns.GateCommit(ctx, request)(nil)
		err = applier.Acquire(ctx)
		defer applier.Release()
		time.Sleep(time.Duration(len(request.Operations)) * operationTime)
		p.applied = append(p.applied, request.Attempt.Transaction)
		return rpc.Message{}, err
	}
	p.handler = newAdmission(sched.System, p.turns.HoldsTurn).wrapHandler(protocol.Commit.Descriptor, commit)
	return p
}

func encodeCommit(t *testing.T, transaction uint64, path string, operationCount int) []byte {
	body, err := proto.Marshal(&protocol.CommitRequest{
		Attempt:    &protocol.Attempt{Transaction: transaction, Number: 1},
		Operations: slices.Repeat([]*protocol.Operation{{Path: path}}, operationCount),
	})
	require.NoError(t, err)
	return body
}

// startCommit returns once the commit waits.
func (p *commitPipeline) startCommit(t *testing.T, body []byte) {
	p.requests.Go(func() {
		_, err := p.handler(t.Context(), body, nil)
		assert.NoError(t, err)
	})
	synctest.Wait()
}

func (p *commitPipeline) measureCommit(t *testing.T, body []byte) time.Duration {
	start := time.Now()
	_, err := p.handler(t.Context(), body, nil)
	require.NoError(t, err)
	return time.Since(start)
}

func listTransactions(count int) (transactions []uint64) {
	for index := range uint64(count) {
		transactions = append(transactions, index+1)
	}
	return transactions
}

func TestWritersThatWaitForATurnDelayNoOtherFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, transactions := newCommitPipeline(), listTransactions(3*commitCapacity)
		endTurn := p.turns.HoldTurn(t.Context(), "/hot", true)
		for _, transaction := range transactions {
			p.startCommit(t, encodeCommit(t, transaction, "/hot", 1))
		}
		require.Equal(t, operationTime, p.measureCommit(t, encodeCommit(t, 0, "/other", 1)))
		time.Sleep(2 * maxQueueDelay)
		endTurn()
		p.requests.Wait()
		require.Equal(t, transactions, p.applied[1:])
	})
}

func TestSmallCommitWaitsForOneLargeCommit(t *testing.T) {
	const operationCount = 10_000
	synctest.Test(t, func(t *testing.T) {
		p, transactions := newCommitPipeline(), listTransactions(16)
		for _, transaction := range transactions {
			p.startCommit(t, encodeCommit(t, transaction, "/large", operationCount))
		}
		require.Equal(t, (operationCount+1)*operationTime, p.measureCommit(t, encodeCommit(t, 0, "/small", 1)))
		p.requests.Wait()
		require.Equal(t, transactions, slices.Delete(p.applied, 1, 2))
	})
}

func TestTurnHolderPrecedesWaitingCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newCommitPipeline()
		_, _, err := p.turns.acquireWriterTurn(t.Context(), &protocol.WaitForTurnRequest{Path: "/hot"}, writer{"", 7})
		require.NoError(t, err)
		for range 2 * commitCapacity {
			p.startCommit(t, encodeCommit(t, 0, "/other", 1))
		}
		require.Equal(t, (commitCapacity+1)*operationTime, p.measureCommit(t, encodeCommit(t, 7, "/hot", 1)))
		p.requests.Wait()
	})
}

func TestSummarizeCommit(t *testing.T) {
	body := encodeCommit(t, 1<<40, "/a", 300)
	cost, _, transaction := summarizeCommit(body)
	require.EqualValues(t, 300, cost)
	require.EqualValues(t, 1<<40, transaction)
	for size := range body {
		cost, _, _ := summarizeCommit(body[:size])
		require.Positive(t, cost)
	}
	cost, _, _ = summarizeCommit(encodeCommit(t, 1, string(make([]byte, 100*bytesPerCost)), 1))
	require.EqualValues(t, 101, cost)
}
