package workload

import (
	"context"
	"errors"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/test/faults/history"
)

const (
	probeInterval = 50 * time.Millisecond
	// probeClient is the Event.Client of probeReplica.
	probeClient = -1
)

// probeReplica sends a lookup to one catalog replica, and records it if the replica answers. The library soon leaves a
// follower or a deposed leader, so it would rarely see their stale state.
func (w *workload) probeReplica(ctx context.Context, caller rpc.Caller, address string, worker *load.Worker) {
	ctx, cancel := context.WithTimeout(ctx, w.RequestTimeout)
	defer cancel()
	event := history.Event{Kind: history.KindLookup, Client: probeClient, File: w.population.pickPopularFile(worker)}
	event.Start = w.record.GetTime()
	response, err := protocol.Lookup.Call(ctx, caller, address, &protocol.LookupRequest{Path: w.formatPath(event.File)})
	if err == nil || errors.Is(err, errcode.NotFound) {
		event.Outcome = classifyError(err)
		event.Version, event.Size = history.Version(response.GetFile().GetVersion()), int64(
			response.GetFile().GetRoot().GetSize())
		w.record.AppendEvent(event)
	}
}

// recordCollection records the collector's progress, from which the checker learns which calls raced with a cycle.
func (w *workload) recordCollection(ctx context.Context, catalog *catalogclient.Client) {
	event := history.Event{Kind: history.KindCollection, Start: w.record.GetTime()}
	status, err := catalogclient.Call(ctx, catalog, protocol.GetGCStatus, &protocol.Empty{})
	if err != nil {
		return
	}
	event.BegunCycle, event.SweptCycle = status.ReleasedCycle, status.SweptCycle
	for _, pending := range status.PendingCycles {
		event.BegunCycle = max(event.BegunCycle, pending.Number)
	}
	w.record.AppendEvent(event)
}
