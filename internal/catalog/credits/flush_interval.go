package credits

import "time"

// journal/packet-budget.md has the measurements behind these values.
const (
	// minFlushIntervalPerStream bounds the writes of all proxies together, and the replica's own to them, to 20,000 a
	// second. targetFlushIntervalPerStream lowers that to 2,500 where requests take long anyway.
	minFlushIntervalPerStream    = 50 * time.Microsecond
	targetFlushIntervalPerStream = 400 * time.Microsecond
	minTargetFlushInterval       = time.Millisecond
	maxTargetFlushInterval       = 4 * time.Millisecond
	// Each stream allows an interval of the latency over maxBatchingStreamCount. So a small cluster pays little for
	// batches that it does not need, and sequential requests never wait.
	maxBatchingStreamCount = 8
)

// computeFlushInterval returns the mean time between two writes on each of streamCount connections, for requests that
// take latency in the replica.
func computeFlushInterval(streamCount int64, latency time.Duration) time.Duration {
	count := time.Duration(streamCount)
	target := min(max(count*targetFlushIntervalPerStream, minTargetFlushInterval), maxTargetFlushInterval)
	affordable := latency * min(count, maxBatchingStreamCount) / maxBatchingStreamCount
	return max(count*minFlushIntervalPerStream, min(target, affordable))
}
