package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/timbrel-animation/cowstore/internal/proxy"
)

// NewProxySource returns the metrics of a proxy.
func NewProxySource(server *proxy.Proxy) Source {
	return func(scrape Scrape) {
		for lane, queue := range server.GetQueueStatistics() {
			scrape := scrape.withLabels(prometheus.Labels{"lane": lane})
			addGauge(scrape, "proxy_credits", "Credits that the catalog replicas in use have granted.", queue.Capacity)
			addGauge(scrape, "proxy_used_credits", "Credits of the unanswered requests.", queue.RunningCost)
			addGauge(scrape, "proxy_queued_requests", "Requests that wait for credits.", queue.WaitingCount)
			addCounter(scrape, "proxy_shed_requests_total", "Requests that were refused for lack of credits.",
				queue.ShedCount)
			addCounter(scrape, "proxy_queue_seconds_total", "Time that forwarded requests waited for credits.",
				queue.WaitTime.Seconds())
		}
		for kind, queue := range server.Blocks.GetQueueStatistics() {
			scrape := scrape.withLabels(prometheus.Labels{"kind": kind})
			addGauge(scrape, "proxy_block_window_bytes", "Bound on the block requests in progress.", queue.Capacity)
			addCounter(scrape, "proxy_block_shed_total", "Block requests that were shed.", queue.ShedCount)
		}
	}
}
