package metrics

import "github.com/timbrel-animation/cowstore/internal/mirror"

// NewMirrorSource returns the metrics of a mirror's worker.
func NewMirrorSource(worker *mirror.Mirror) Source {
	return func(scrape Scrape) {
		statistics := worker.GetStatistics()
		addGauge(scrape, "mirror_lag_seconds", "Time since the destination was last current.", statistics.Lag.Seconds())
		addGauge(scrape, "mirror_claimed_bytes", "Bytes that the running tasks have yet to send.", statistics.ClaimedBytes)
		addCounter(scrape, "mirror_sent_bytes_total", "One copy of the blocks sent.", statistics.SentBytes)
		addCounter(scrape, "mirror_steps_total", "Steps that this worker has published.", statistics.StepCount)
		addCounter(scrape, "mirror_failures_total", "Failures that were retried.", statistics.FailureCount)
	}
}
