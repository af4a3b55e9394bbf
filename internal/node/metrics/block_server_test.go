package metrics

import (
	"syscall"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/blockserver/storeset"
)

func TestOpeningStoreIsNotReportedOffline(t *testing.T) {
	samples := make(chan prometheus.Metric, 2)
	addStores(Scrape{output: samples}, []storeset.Entry{{Directory: "opening"}, {Directory: "failed", Err: syscall.EIO}})
	require.Len(t, samples, 1)
	require.Contains(t, (<-samples).Desc().String(), `directory="failed"`)
}
