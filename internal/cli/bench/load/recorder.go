package load

import (
	"errors"
	"io"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/timbrel-animation/cowstore/internal/cli/synthetic"
	"github.com/timbrel-animation/cowstore/internal/network/transport"
)

const (
	maximumLatency      = time.Hour
	maximumErrorSamples = 10
	// One write for each operation, under the mutex, would limit the rate of an open loop.
	logFlushInterval = 10 * time.Millisecond
)

// Report is the result of a run. Publish and read latencies cover successful operations.
type Report struct {
	PublishesPerSecond float64 `json:"publishes_per_s"`
	ReadsPerSecond     float64 `json:"reads_per_s"`
	// BytesPerSecond counts the bytes that the workload wrote or read, before replication.
	BytesPerSecond float64 `json:"bytes_per_s"`
	// UploadedBytes and DownloadedBytes are counted at the sockets of the process's cowstore clients.
	UploadedBytes          uint64  `json:"uploaded_bytes"`
	DownloadedBytes        uint64  `json:"downloaded_bytes"`
	PublishP50Milliseconds float64 `json:"publish_p50_ms"`
	PublishP99Milliseconds float64 `json:"publish_p99_ms"`
	PublishMaxMilliseconds float64 `json:"publish_max_ms"`
	ReadP50Milliseconds    float64 `json:"read_p50_ms"`
	ReadP99Milliseconds    float64 `json:"read_p99_ms"`
	// MaxGapMilliseconds is the longest time with no successful commit, or 0 if the workload does not commit.
	MaxGapMilliseconds float64  `json:"max_gap_ms"`
	DurationSeconds    float64  `json:"duration_s"`
	ErrorCount         int64    `json:"error_count"`
	MismatchCount      int64    `json:"mismatch_count"`
	ErrorSamples       []string `json:"error_samples,omitempty"`
	// ErrorP99Milliseconds is the latency of the operations that failed.
	ErrorP99Milliseconds float64 `json:"error_p99_ms,omitempty"`
	// PublishesBySecond counts the successful commits in each second of the run.
	PublishesBySecond []int `json:"publishes_by_second,omitempty"`
	Details
}

// AddFailure counts err as a wrong answer or as an error.
func (r *Report) AddFailure(err error) {
	count := &r.ErrorCount
	if errors.Is(err, synthetic.ErrMismatch) {
		count = &r.MismatchCount
	}
	*count++
	if *count <= maximumErrorSamples {
		r.ErrorSamples = append(r.ErrorSamples, err.Error())
	}
}

type recorder struct {
	start                                  time.Time
	initialSentBytes, initialReceivedBytes uint64

	mutex        sync.Mutex
	latencyLog   io.Writer
	logLines     []byte
	logFlushTime time.Time
	// latencies are in microseconds.
	latencies      [kindCount]*hdrhistogram.Histogram
	errorLatencies *hdrhistogram.Histogram
	byteCount      int64
	lastPublish    time.Duration
	longestGap     time.Duration
	report         Report
}

func newRecorder(options Options) *recorder {
	newHistogram := func() *hdrhistogram.Histogram { return hdrhistogram.New(1, maximumLatency.Microseconds(), 3) }
	r := &recorder{start: time.Now(), latencyLog: options.LatencyLog, errorLatencies: newHistogram()}
	r.report.Details = NewDetails(options.HasTimeline, options.HasBreakdown)
	r.initialSentBytes = transport.ClientTraffic.SentBytes.Load()
	r.initialReceivedBytes = transport.ClientTraffic.ReceivedBytes.Load()
	for kind := range r.latencies {
		r.latencies[kind] = newHistogram()
	}
	return r
}

func (r *recorder) recordOperation(kind operationKind, scheduled time.Time, byteCount int64, calls Calls, err error) {
	end := time.Now()
	latency := min(end.Sub(scheduled), maximumLatency)
	operation := LoggedOperation{end, kindNames[kind], latency, err == nil, calls}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.AddOperation(operation)
	if r.latencyLog != nil {
		r.logLines = operation.appendLine(r.logLines)
		if time.Since(r.logFlushTime) >= logFlushInterval {
			r.flushLatencyLog()
		}
	}
	if err == nil {
		err = r.latencies[kind].RecordValue(latency.Microseconds())
	}
	if err != nil {
		r.report.AddFailure(errors.Join(err, r.errorLatencies.RecordValue(latency.Microseconds())))
		return
	}
	r.byteCount += byteCount
	if kind == kindPublish {
		elapsed := time.Since(r.start)
		r.longestGap, r.lastPublish = max(r.longestGap, elapsed-r.lastPublish), elapsed
		for len(r.report.PublishesBySecond) <= int(elapsed/time.Second) {
			r.report.PublishesBySecond = append(r.report.PublishesBySecond, 0)
		}
		r.report.PublishesBySecond[elapsed/time.Second]++
	}
}

func (r *recorder) recordFailure(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.AddFailure(err)
}

func (r *recorder) flushLatencyLog() {
	if len(r.logLines) == 0 {
		return
	}
	if _, err := r.latencyLog.Write(r.logLines); err != nil {
		r.report.AddFailure(err)
	}
	r.logLines, r.logFlushTime = r.logLines[:0], time.Now()
}

func (r *recorder) buildReport(hasPublishes bool) Report {
	r.flushLatencyLog()
	elapsed := time.Since(r.start)
	getMilliseconds := func(latencies *hdrhistogram.Histogram, percentile float64) float64 {
		return float64(latencies.ValueAtQuantile(percentile)) / 1000
	}
	report := r.report
	report.UpdateMeans()
	report.DurationSeconds = elapsed.Seconds()
	report.PublishesPerSecond = float64(r.latencies[kindPublish].TotalCount()) / elapsed.Seconds()
	report.ReadsPerSecond = float64(r.latencies[kindRead].TotalCount()) / elapsed.Seconds()
	report.BytesPerSecond = float64(r.byteCount) / elapsed.Seconds()
	report.UploadedBytes = transport.ClientTraffic.SentBytes.Load() - r.initialSentBytes
	report.DownloadedBytes = transport.ClientTraffic.ReceivedBytes.Load() - r.initialReceivedBytes
	report.PublishP50Milliseconds = getMilliseconds(r.latencies[kindPublish], 50)
	report.PublishP99Milliseconds = getMilliseconds(r.latencies[kindPublish], 99)
	report.PublishMaxMilliseconds = getMilliseconds(r.latencies[kindPublish], 100)
	report.ReadP50Milliseconds = getMilliseconds(r.latencies[kindRead], 50)
	report.ReadP99Milliseconds = getMilliseconds(r.latencies[kindRead], 99)
	report.ErrorP99Milliseconds = getMilliseconds(r.errorLatencies, 99)
	if hasPublishes {
		report.MaxGapMilliseconds = float64(max(r.longestGap, elapsed-r.lastPublish).Microseconds()) / 1000
	}
	return report
}
