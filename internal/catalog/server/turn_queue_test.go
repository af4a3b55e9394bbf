package server

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/rpc/rpctest"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestTurnsAreFIFOAndEndByCommitOrTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewTurnQueue(sched.System, func(context.Context, string) error { return nil })
		network := rpctest.NewNetwork()
		mux := &rpc.Mux{}
		queue.RegisterHandlers(mux, func(context.Context, *protocol.LookupRequest) (*protocol.LookupResponse, error) {
			return nil, nil
		})
		network.Attach("catalog", mux)
		waitForTurn := func(transaction uint64) {
			request := &protocol.WaitForTurnRequest{Path: "/hot", Transaction: transaction}
			_, err := protocol.WaitForTurn.Call(t.Context(), network.NewCaller(rpc.Peer{Name: "artist"}), "catalog", request)
			assert.NoError(t, err)
		}
		commitPath := func(path string, transaction uint64) {
			queue.GateCommit(rpc.WithPeer(t.Context(), rpc.Peer{Name: "artist"}), &protocol.CommitRequest{
				Attempt:    &protocol.Attempt{Transaction: transaction},
				Operations: []*protocol.Operation{{Path: path}},
			})(nil)
		}
		granted := make(chan uint64, 4)
		requireGranted := func(transaction uint64) {
			synctest.Wait()
			require.Len(t, granted, 1)
			require.Equal(t, transaction, <-granted)
		}
		for transaction := range uint64(3) {
			go func() { waitForTurn(transaction); granted <- transaction }()
			synctest.Wait()
		}
		go func() { commitPath("/hot", 3); granted <- 3 }()

		commitPath("/other", 9)
		requireGranted(0)
		commitPath("/hot", 0)
		requireGranted(1)
		commitPath("/hot", 1)
		requireGranted(2)
		time.Sleep(turnTimeout)
		requireGranted(3)
		require.Empty(t, queue.tickets)
		require.Empty(t, queue.heldTurns)
	})
}

func TestHeldTurnExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewTurnQueue(sched.System, func(context.Context, string) error { return nil })
		defer queue.HoldTurn(t.Context(), "/hot", true)()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		start := time.Now()
		queue.GateCommit(ctx, &protocol.CommitRequest{
			Attempt:    &protocol.Attempt{Transaction: 1},
			Operations: []*protocol.Operation{{Path: "/hot"}},
		})(nil)
		require.Equal(t, protocol.MaxTurnDuration, time.Since(start))
	})
}

// The combiner has a goroutine for each path of a file, and all of them have one identity.
func TestBatchesOfOneFileDoNotShareATurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewTurnQueue(sched.System, func(context.Context, string) error { return nil })
		queue.ExpandPath = func(string) string { return "/hot" }
		const foldTime = 2 * turnTimeout
		start := time.Now()
		time.AfterFunc(foldTime, queue.HoldTurn(t.Context(), "/hot", true))
		time.AfterFunc(foldTime, queue.HoldTurn(t.Context(), "/alias", false))
		require.Equal(t, foldTime, time.Since(start))
		queue.HoldTurn(t.Context(), "/hot", true)()
		require.Equal(t, 2*foldTime, time.Since(start))
	})
}

func TestWriterThatRebasesOneFileAtATimeKeepsATurnOnAllItsFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		queue := NewTurnQueue(sched.System, func(context.Context, string) error { return nil })
		ctx := rpc.WithPeer(t.Context(), rpc.Peer{Name: "artist"})
		request := &protocol.CommitRequest{
			Attempt: &protocol.Attempt{Transaction: 1}, Operations: []*protocol.Operation{{Path: "/a"}, {Path: "/b"}},
		}
		runAttempt := func(rebasedPath string, failedIndex uint32) (heldPathCount int) {
			refuseRebasedAttempt(ctx, t, queue, request, rebasedPath, failedIndex)
			synctest.Wait()
			return len(queue.tickets)
		}
		require.Zero(t, runAttempt("/a", 1))
		require.Equal(t, 2, runAttempt("/b", 0))
		require.Zero(t, runAttempt("/a", 0), "a conflict at the rebased file is final")
	})
}

func TestWriterThatAbortsAfterAConflictReleasesItsTurn(t *testing.T) {
	for failedIndex, expectedDelay := range map[uint32]time.Duration{0: nextRebaseTimeout, 2: 0} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute)
			queue := NewTurnQueue(sched.System, func(context.Context, string) error { return nil })
			ctx := rpc.WithPeer(t.Context(), rpc.Peer{Name: "artist"})
			request := &protocol.CommitRequest{
				Attempt:    &protocol.Attempt{Transaction: 1},
				Operations: []*protocol.Operation{{Path: "/a"}, {Path: "/b"}, {Path: "/c"}},
			}
			refuseRebasedAttempt(ctx, t, queue, request, "/a", 1)
			refuseRebasedAttempt(ctx, t, queue, request, "/b", failedIndex)
			start := time.Now()
			queue.HoldTurn(ctx, "/a", true)()
			require.Equal(t, expectedDelay, time.Since(start))
		})
	}
}

func refuseRebasedAttempt(
	ctx context.Context, t *testing.T, queue *TurnQueue, request *protocol.CommitRequest, path string, failedIndex uint32,
) {
	t.Helper()
	caller := writer{rpc.GetPeer(ctx).GetPrincipal(), request.Attempt.Transaction}
	_, _, err := queue.acquireWriterTurn(ctx, &protocol.WaitForTurnRequest{Path: path}, caller)
	require.NoError(t, err)
	conflict := protocol.EncodeError(errcode.Conflict)
	queue.GateCommit(ctx, request)(&protocol.CommitResult{Refusal: conflict, FailedOperation: failedIndex})
}

func TestStaleCommitLeavesTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewTurnQueue(sched.System, func(context.Context, string) error { return nil })
		start := time.Now()
		queue.GetVersion = func(string) uint64 { return 5 + uint64(time.Since(start)/time.Second) }
		defer queue.HoldTurn(t.Context(), "/hot", true)()
		for _, expected := range []uint64{4, 5} {
			queue.GateCommit(t.Context(), &protocol.CommitRequest{
				Operations: []*protocol.Operation{{Path: "/hot", Precondition: &protocol.Precondition{Version: expected}}},
			})(nil)
			require.Equal(t, time.Duration(expected-4)*time.Second, time.Since(start))
		}
		require.Len(t, queue.tickets["/hot"], 1)
	})
}

// Each turn takes a second, so most writers wait much longer than the timeout of a request.
func TestPollingWritersKeepTheirOrderWhileTheQueueAdvances(t *testing.T) {
	const writerCount, requestTimeout = 20, 3 * time.Second
	synctest.Test(t, func(t *testing.T) {
		queue := NewTurnQueue(sched.System, func(context.Context, string) error { return nil })
		poll := func(transaction uint64) (*ticket, error) {
			ctx, cancel := context.WithTimeout(t.Context(), requestTimeout)
			defer cancel()
			request := &protocol.WaitForTurnRequest{Path: "/hot", PollInterval: int64(requestTimeout / 3)}
			turn, _, err := queue.acquireWriterTurn(ctx, request, writer{"", transaction})
			return turn, err
		}
		granted := make(chan uint64, writerCount)
		for _, transaction := range listTransactions(writerCount + 1) {
			go func() {
				turn, err := poll(transaction)
				for ; errors.Is(err, errcode.Locked); turn, err = poll(transaction) {
					if transaction > writerCount {
						return // It abandons its parked ticket.
					}
					time.Sleep(10 * time.Millisecond)
				}
				assert.NoError(t, err)
				granted <- transaction
				time.Sleep(time.Second)
				queue.releaseTicket(turn)
			}()
			synctest.Wait()
		}
		for _, expected := range listTransactions(writerCount) {
			require.Equal(t, expected, <-granted)
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		require.Empty(t, queue.tickets)
		require.Empty(t, queue.parkedTickets)

		defer queue.HoldTurn(t.Context(), "/hot", true)()
		_, err := poll(1)
		require.ErrorIs(t, err, context.DeadlineExceeded, "a queue that stands still ends in the timeout")
	})
}

func TestTurnSkipsTheReadBarrierOnlyAfterALaterLoggedCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewTurnQueue(sched.System, func(context.Context, string) error { return nil })
		network, mux, skips := rpctest.NewNetwork(), &rpc.Mux{}, make(chan bool, 1)
		queue.RegisterHandlers(mux, func(ctx context.Context, _ *protocol.LookupRequest) (*protocol.LookupResponse, error) {
			skips <- state.IsReadBarrierSkipped(ctx)
			return nil, nil
		})
		network.Attach("catalog", mux)
		peer := rpc.Peer{Name: "artist"}
		startWaiting := func(transaction uint64) {
			request := &protocol.WaitForTurnRequest{Path: "/hot", Transaction: transaction}
			go func() {
				assert.NoError(t, getError(protocol.WaitForTurn.Call(t.Context(), network.NewCaller(peer), "catalog", request)))
			}()
			synctest.Wait()
		}
		proposeCommit := func(transaction uint64) func(*protocol.CommitResult) {
			return queue.GateCommit(rpc.WithPeer(t.Context(), peer),
				&protocol.CommitRequest{Attempt: &protocol.Attempt{Transaction: transaction}})
		}
		startWaiting(1)
		require.False(t, <-skips)
		finish := proposeCommit(1)
		for transaction := range uint64(3) {
			startWaiting(2 + transaction)
		}
		finish(&protocol.CommitResult{})
		require.False(t, <-skips, "the request arrived after the proposal")
		proposeCommit(2)(&protocol.CommitResult{})
		require.True(t, <-skips)
		proposeCommit(3)(nil)
		require.False(t, <-skips, "the replica may have lost its leadership")
		proposeCommit(4)(nil)
	})
}

func getError[Result any](_ Result, err error) error { return err }
