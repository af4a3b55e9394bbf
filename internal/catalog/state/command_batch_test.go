package state

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

// delayedLog takes a millisecond for each entry.
type delayedLog struct {
	Log
	entryCount atomic.Int64
}

func (l *delayedLog) Propose(ctx context.Context, command []byte) (any, error) {
	time.Sleep(time.Millisecond)
	l.entryCount.Add(1)
	return l.Log.Propose(ctx, command)
}

func TestConcurrentCommandsShareAnEntryAndFailApart(t *testing.T) {
	const commandCount = 100
	storeEven := NewCommand[number, number](2, "StoreEven")
	for level, expectedEntryCount := range map[feature.Level]int{feature.Level2: commandCount, feature.Level3: 2} {
		synctest.Test(t, func(t *testing.T) {
			machine := openMachine(t, vfs.NewMem())
			storeEven.Register(machine, func(tx *Tx, request *number) (*number, error) {
				if numbers.Put(tx, NewKey(request.Value), request); request.Value%2 == 1 {
					return nil, errRollback
				}
				return request, nil
			})
			log := &delayedLog{Log: NewLocalLog(machine)}
			database := NewDatabase(machine, log)
			require.NoError(t, database.RaiseLevel(t.Context(), level))
			log.entryCount.Store(0)
			var proposers sync.WaitGroup
			expectedRows := map[uint64]uint64{}
			for value := range uint64(commandCount) {
				if value%2 == 0 {
					expectedRows[value] = value
				}
				proposers.Go(func() {
					response, err := storeEven.ProposeBatched(t.Context(), sched.System, database, &number{Value: value}, 0)
					if value%2 == 1 {
						assert.ErrorIs(t, err, errRollback)
					} else if assert.NoError(t, err) {
						assert.Equal(t, value, response.Value)
					}
				})
			}
			proposers.Wait()
			require.EqualValues(t, expectedEntryCount, log.entryCount.Load())
			require.NoError(t, database.ReadLocal(func(reader Reader) error {
				require.Equal(t, expectedRows, readNumbers(reader))
				return nil
			}))
		})
	}
}

func TestCancelledCommandOfABatchHasAnUnknownOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machine := openMachine(t, vfs.NewMem())
		database := NewDatabase(machine, &delayedLog{Log: NewLocalLog(machine)})
		require.NoError(t, database.RaiseLevel(t.Context(), feature.Level3))
		ctx, cancel := context.WithTimeout(t.Context(), time.Microsecond)
		defer cancel()
		_, err := mutateCommand.ProposeBatched(ctx, sched.System, database, &number{Value: 1}, 0)
		require.ErrorIs(t, err, errcode.OutcomeUnknown)
		_, err = mutateCommand.ProposeBatched(t.Context(), sched.System, database, &number{Value: 2}, 0)
		require.NoError(t, err)
	})
}

func TestPauseBoundsTheRateOfBatchesOnlyOnAnIdleLog(t *testing.T) {
	const pause = 24 * time.Millisecond
	for _, isIdle := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			machine := openMachine(t, vfs.NewMem())
			log := &delayedLog{Log: NewLocalLog(machine)}
			database := NewDatabase(machine, log)
			require.NoError(t, database.RaiseLevel(t.Context(), feature.Level3))
			start := time.Now()
			for range 100 {
				_, err := mutateCommand.ProposeBatched(t.Context(), sched.System, database, &number{Value: 1}, pause)
				require.NoError(t, err)
				for count := 0; !isIdle && count < maxIdleDistance; count++ {
					_, err = mutateCommand.Propose(t.Context(), database, &number{Value: 1})
					require.NoError(t, err)
				}
			}
			pauseCount := float64(time.Since(start)-time.Duration(log.entryCount.Load())*time.Millisecond) / float64(pause)
			require.InDelta(t, map[bool]int{true: 99, false: 0}[isIdle], pauseCount, 1.5)
			time.Sleep(pause)
		})
	}
}
