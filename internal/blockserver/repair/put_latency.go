package repair

import (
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
}

func (a *latencyAverage) addSample(latency time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.mean += (latency - a.mean) / averagedPutCount
}

// takeReport is called once for each heartbeat.
func (a *latencyAverage) takeReport() time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.mean -= a.mean / decayHeartbeatCount
	return a.mean
}

// RecordPutLatency adds to the mean that heartbeats report for a store.
func (s *Service) RecordPutLatency(store block.StoreID, latency time.Duration) {
	if localStore, err := s.findStore(uint64(store)); err == nil {
		localStore.putLatency.addSample(latency)
	}
}
