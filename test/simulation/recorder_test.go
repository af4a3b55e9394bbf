package simulation

import (
	"encoding/binary"
	"fmt"
	"hash"
	"hash/fnv"
	"io"
	"log/slog"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/test/simulation/virtual"
)

// recorder is a World with the trace, the event counts and the log of its run.
type recorder struct {
	*virtual.World
	trace       hash.Hash64
	eventCounts map[string]int
	logOutput   io.Writer
	// requestCounts is indexed by process name, and covers the minute that ends at countsEndTime.
	requestCounts map[string]int
	countsEndTime time.Duration
	// convergenceTime is how long after the last fault all garbage was gone.
	convergenceTime time.Duration
}

func newRecorder(seed uint64, logOutput io.Writer) *recorder {
	return &recorder{
		World: virtual.NewWorld(seed), trace: fnv.New64a(), eventCounts: map[string]int{}, logOutput: logOutput,
	}
}

// countEvent records that a fault, an operation or a race has occurred.
func (r *recorder) countEvent(name string) {
	r.eventCounts[name]++
	r.logf("event: %s", name)
}

func (r *recorder) countEventIf(condition bool, name string) {
	if condition {
		r.countEvent(name)
	}
}

// checkRequestRate fails the run if a process retries without a backoff.
func (r *recorder) checkRequestRate(request virtual.Packet) {
	const maxRequestsPerMinute = 60_000
	if r.Now() >= r.countsEndTime {
		r.requestCounts, r.countsEndTime = map[string]int{}, r.Now()+time.Minute
	}
	if r.requestCounts[request.Source]++; r.requestCounts[request.Source] == maxRequestsPerMinute {
		r.Failf("%s has sent %d requests in a minute, the last a %s",
			request.Source, maxRequestsPerMinute, request.Method.Name)
	}
}

// traceExchange hashes only the length of a response, because protobuf encodes maps in random order.
func (r *recorder) traceExchange(exchange virtual.Exchange) {
	header := make([]byte, 0, 64)
	for _, number := range []int{
		int(r.Now()), int(exchange.Method.ID), len(exchange.ResponseBody), int(errcode.Classify(exchange.Err)),
	} {
		header = binary.AppendVarint(header, int64(number))
	}
	r.trace.Write(append(header, exchange.Destination...))
	r.trace.Write(exchange.Body)
	if r.logOutput != nil {
		r.logf("%s -> %s %s error=%v trace=%016x",
			exchange.Source, exchange.Destination, exchange.Method.Name, exchange.Err, r.trace.Sum64())
	}
}

func (r *recorder) logf(format string, arguments ...any) {
	if r.logOutput != nil {
		fmt.Fprintf(r.logOutput, "%s %s\n", r.Now(), fmt.Sprintf(format, arguments...))
	}
}

// newLogger returns the logger of a process, which prints the virtual time.
func (r *recorder) newLogger(process *virtual.Process) *slog.Logger {
	if r.logOutput == nil {
		return slog.New(slog.DiscardHandler)
	}
	replaceTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Duration(slog.TimeKey, r.Now())
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(r.logOutput, &slog.HandlerOptions{ReplaceAttr: replaceTime})).With(
		"process", process.Name)
}
