package placement

import (
	"fmt"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/catalog/placement/policy"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// No store is reported for a time below minAlertLatency.
	minAlertLatency = 100 * time.Millisecond
	// A service time excludes the queue. That of a healthy hard disk stays below twice the median under any load.
	alertServiceTimeFactor = 2.5
	// Put latencies show a disk that hangs, or whose reads are fast and whose syncs are slow.
	alertPutLatencyFactor = 10
)

// slowStoreDetector compares stores with the median one.
type slowStoreDetector struct{ medianServiceTime, medianPutLatency time.Duration }

func (s *Service) newSlowStoreDetector(cluster *policy.Cluster) slowStoreDetector {
	detector := slowStoreDetector{medianPutLatency: cluster.ComputeMedianPutLatency()}
	var serviceTimes []time.Duration
	for _, server := range s.clusterMap.servers {
		for _, store := range server.stores {
			if serviceTime := time.Duration(store.usage.GetServiceTime()); serviceTime > 0 {
				serviceTimes = append(serviceTimes, serviceTime)
			}
		}
	}
	if slices.Sort(serviceTimes); len(serviceTimes) > 0 {
		detector.medianServiceTime = serviceTimes[(len(serviceTimes)-1)/2]
	}
	return detector
}

// describeSlowness returns "" unless the store with usage is much slower than its peers.
func (d slowStoreDetector) describeSlowness(usage *protocol.StoreUsage) string {
	serviceTime, putLatency := time.Duration(usage.GetServiceTime()), time.Duration(usage.GetMinPutLatency())
	switch {
	case serviceTime > max(minAlertLatency, time.Duration(alertServiceTimeFactor*float64(d.medianServiceTime))):
		return fmt.Sprintf("a block takes %s, and %s on the median disk",
			serviceTime.Round(time.Millisecond), d.medianServiceTime.Round(100*time.Microsecond))
	case putLatency > max(minAlertLatency, alertPutLatencyFactor*max(d.medianPutLatency, d.medianServiceTime)):
		return fmt.Sprintf("uploads take %s", putLatency.Round(time.Millisecond))
	}
	return ""
}
