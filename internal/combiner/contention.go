package combiner

import (
	"hash/crc32"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/sched"
)

const (
	// contentionPeriod exceeds the time from a writer's lookup to its commit, so a busy file stays in the table.
	contentionPeriod    = time.Second
	contentionSlotCount = 1024
)

// contentionTable is an approximate set of the paths that were added within contentionPeriod. It has a fixed size and no
// lock, because every lookup reads it. A hash collision only sends a merge through the combiner needlessly.
type contentionTable struct {
	scheduler   sched.Scheduler
	expiryTimes [contentionSlotCount]atomic.Int64
}

func (t *contentionTable) addPath(path string) {
	t.getSlot(path).Store(int64(t.scheduler.Now() + contentionPeriod))
}

func (t *contentionTable) containsPath(path string) bool {
	return t.scheduler.Now() < time.Duration(t.getSlot(path).Load())
}

func (t *contentionTable) getSlot(path string) *atomic.Int64 {
	return &t.expiryTimes[crc32.ChecksumIEEE([]byte(path))%contentionSlotCount]
}
