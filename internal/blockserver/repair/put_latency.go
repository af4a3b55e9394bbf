package repair

import (
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

const (
	// A latencyAverage covers about this many puts. Without puts it decays over about this many heartbeats, so that a
	// store that was avoided is tried again.
	averagedPutCount    = 16
	decayHeartbeatCount = 32
)

// latencyAverage is the recent mean latency of a store's puts.
type latencyAverage struct {
	mutex sync.Mutex
	mean  time.Duration
	// latest has the last samples, and reportCount counts the reports since then.
	latest      [2]time.Duration
	reportCount int
}

func (a *latencyAverage) addSample(latency time.Duration, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.mean += (latency - a.mean) / averagedPutCount
	// A put that its client canceled gives only a lower bound.
	if err == nil || latency > a.latest[0] {
		a.latest, a.reportCount = [...]time.Duration{latency, a.latest[0]}, 0
	}
}

// takeReport is called once in each heartbeat interval, and for each early heartbeat.
func (a *latencyAverage) takeReport() (mean, minimum int64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.mean -= a.mean / decayHeartbeatCount
	if a.reportCount++; a.reportCount > decayHeartbeatCount {
		return int64(a.mean), 0
	}
	return int64(a.mean), int64(slices.Min(a.latest[:]))
}

// RecordPutLatency adds to the mean that heartbeats report for a store.
func (s *Service) RecordPutLatency(store block.StoreID, latency time.Duration, putError error) {
	if localStore, err := s.findStore(uint64(store)); err == nil {
		localStore.putLatency.addSample(latency, putError)
	}
}
