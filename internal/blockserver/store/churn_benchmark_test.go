package store_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

const (
	// putsPerSweep fill about four segments.
	putsPerSweep = 900
	// A surviving put dies survivorSweepCount sweeps later, which keeps the live size steady.
	survivorSweepCount = 3
)

// BenchmarkChurn publishes to six stores while each sweeps and reclaims. A share of the puts survives its first sweeps.
func BenchmarkChurn(b *testing.B) {
	template := newPublishBlocks()
	for _, survivingPercent := range []int{0, 25} {
		b.Run(fmt.Sprint("surviving=", survivingPercent), func(b *testing.B) {
			b.SetBytes(countContentBytes(template))
			churners := map[*fixture]*churner{}
			runOnStores(b,
				func(f *fixture) { churners[f] = &churner{fixture: f, survivingPercent: survivingPercent} },
				func(f *fixture, _ uint64) error { return churners[f].publishBlocks(template) })
			var compactedBytes int64
			for f := range churners {
				compactedBytes += f.Statistics().CompactedBytes
			}
			b.ReportMetric(float64(compactedBytes)/float64(b.N), "compacted-B/op")
		})
	}
}

// churner drives the puts and sweeps of one store.
type churner struct {
	*fixture
	survivingPercent int

	// putMutex is held for reading during a put, so that a sweep closes no transaction in flight.
	putMutex sync.RWMutex
	// sweepMutex makes the puts wait if reclamation falls a whole cycle behind.
	sweepMutex sync.Mutex
	cycle      uint64

	mutex           sync.Mutex
	lastTransaction block.TransactionID
	survivors       []block.Key
}

func (c *churner) publishBlocks(template []store.Block) error {
	c.putMutex.RLock()
	c.mutex.Lock()
	c.lastTransaction++
	transaction, blocks := c.lastTransaction, assignTransaction(template, c.lastTransaction)
	if rand.IntN(100) < c.survivingPercent {
		c.survivors = append(c.survivors, getKeys(blocks)...)
	}
	c.mutex.Unlock()
	err := c.Put(1, generation, blocks)
	c.putMutex.RUnlock()
	if err != nil || transaction%putsPerSweep != 0 {
		return err
	}
	return c.collectGarbage()
}

func (c *churner) collectGarbage() error {
	c.putMutex.Lock()
	c.sweepMutex.Lock()
	defer c.sweepMutex.Unlock()
	c.cycle++
	c.survivors = slices.DeleteFunc(c.survivors, func(key block.Key) bool {
		return key.Transaction+survivorSweepCount*putsPerSweep < c.lastTransaction
	})
	plan, live := newFullPass(c.cycle, c.lastTransaction+1), slices.Clone(c.survivors)
	c.putMutex.Unlock()
	if _, err := c.Sweep(1, plan, iterateKeys(live)); err != nil {
		return err
	}
	return reclaimAll(c.Store)
}
