// Package metrics exposes a node's Prometheus metrics, health and profiles over HTTP.
//
// The services keep plain counters, which are read only when a scrape arrives. Requests are the one thing that this
// package measures itself. docs/operations/monitoring.md lists every metric.
package metrics

import (
	"crypto/tls"
	"maps"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/timbrel-animation/cowstore/internal/base/release"
)

const prefix = "cowstore_"

// Source adds the current values of some metrics to a scrape.
type Source func(Scrape)

// Describe implements prometheus.Collector. It describes nothing, because only the leader has the cluster's metrics.
func (Source) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (s Source) Collect(output chan<- prometheus.Metric) { s(Scrape{output: output}) }

// Scrape receives samples.
type Scrape struct {
	output chan<- prometheus.Metric
	labels prometheus.Labels
}

func (s Scrape) withLabels(labels prometheus.Labels) Scrape {
	maps.Copy(labels, s.labels)
	return Scrape{s.output, labels}
}

func (s Scrape) addSample(name, help string, kind prometheus.ValueType, value float64) {
	description := prometheus.NewDesc(prefix+name, help, nil, s.labels)
	metric, err := prometheus.NewConstMetric(description, kind, value)
	if err != nil {
		metric = prometheus.NewInvalidMetric(description, err)
	}
	s.output <- metric
}

type number interface{ int | int64 | uint64 | float64 }

func addCounter[Value number](scrape Scrape, name, help string, value Value) {
	scrape.addSample(name, help, prometheus.CounterValue, float64(value))
}

func addGauge[Value number](scrape Scrape, name, help string, value Value) {
	scrape.addSample(name, help, prometheus.GaugeValue, float64(value))
}

func addFlag(scrape Scrape, name, help string, isSet bool) {
	value := 0
	if isSet {
		value = 1
	}
	addGauge(scrape, name, help, value)
}

// NewNodeSource describes the process. getCertificate returns nil without TLS.
func NewNodeSource(name, role string, getCertificate func() *tls.Certificate) Source {
	return func(scrape Scrape) {
		identity := scrape.withLabels(prometheus.Labels{"name": name, "role": role, "version": release.GetVersion()})
		addFlag(identity, "node_info", "The node's name, role and release.", true)
		if certificate := getCertificate(); certificate != nil {
			addGauge(scrape, "certificate_expiry_timestamp_seconds",
				"When the node's certificate expires.", certificate.Leaf.NotAfter.Unix())
		}
	}
}
