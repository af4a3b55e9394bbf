package credits

import "time"

// journal/packet-budget.md has the measurements behind these values.
const (
	// minFlushIntervalPerStream bounds the writes of all proxies together to 20,000 a second.
	// targetFlushIntervalPerStream lowers that to 2,500 where requests take long anyway.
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

const (
	// batchDelayPerStream bounds the writes for commits to 4,000 a second in each direction, up to maxBatchDelay.
	batchDelayPerStream = 250 * time.Microsecond
	maxBatchDelay       = 16 * time.Millisecond
	// The delay rises from 0 at minBatchedRate credits a second to its full value at maxBatchedRate.
	minBatchedRate, maxBatchedRate = 1000, 4000
)

// computeBatchDelay returns how long a commit may wait, if streamCount proxies use writeRate credits a second.
// Their packets delay every follower's reads, whose confirmations pass the same network queues of the leader's host.
func computeBatchDelay(streamCount, writeRate int64) time.Duration {
	fullDelay := min(time.Duration(streamCount)*batchDelayPerStream, maxBatchDelay)
	excessRate := time.Duration(min(max(writeRate, minBatchedRate), maxBatchedRate) - minBatchedRate)
	return (fullDelay * excessRate / (maxBatchedRate - minBatchedRate)).Truncate(time.Millisecond)
}
