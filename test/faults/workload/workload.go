// Package workload runs studio-like load through the public library, and records each call and result. It judges
// nothing: package checker does that from the record.
//
// An instance works in a directory of its own, so its record is complete and needs no clock but its own.
package workload

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/config"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
	"github.com/timbrel-animation/cowstore/test/faults/history"
)

const (
	// retryTimeout bounds the retries of a call that must succeed once the faults have ended.
	retryTimeout  = 5 * time.Minute
	retryInterval = 200 * time.Millisecond
	pollInterval  = 250 * time.Millisecond
	minGroupCount = 8
)

// Options configure Run.
type Options struct {
	load.Options
	// ConfigPath is a client configuration, and RecordPath the file to create.
	ConfigPath, RecordPath string
	// ClientCount is the number of clients, each with its own lease and connections.
	ClientCount int
	// GroupCount is the number of groups of files that exist at a time.
	GroupCount int
	// SlowClientCount is the number of long readers, and also of slow writers. HoldTime is the longest time for which
	// one keeps a version or a transaction open.
	SlowClientCount int
	HoldTime        time.Duration
	// RequestTimeout is the clients' timeout.
	RequestTimeout time.Duration
	// SpaceDeadline is the time within which a healthy cluster frees a replaced version.
	SpaceDeadline time.Duration
	// OnLoadStart is called when the files exist and the timed part begins.
	OnLoadStart func()
}

type workload struct {
	Options
	record     *history.Writer
	directory  string
	layout     layout
	clients    []*client
	population *population
}

// Run creates files, loads them until options.Duration has passed or ctx ends,
// reads each of them whole and deletes them.
func Run(ctx context.Context, options Options) (report load.Report, err error) {
	if options.ClientCount < 1 || options.GroupCount < minGroupCount || options.HoldTime <= 0 {
		return report, fmt.Errorf("clients=%d and hold=%s must be positive, and groups=%d at least %d",
			options.ClientCount, options.HoldTime, options.GroupCount, minGroupCount)
	}
	configuration, err := config.LoadClient(options.ConfigPath)
	if err != nil {
		return report, err
	}
	cluster, err := connection.Open(configuration, time.Minute)
	if err != nil {
		return report, err
	}
	defer cluster.Close()
	w, err := openWorkload(ctx, options, cluster.Catalog)
	if err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, w.close()) }()

	// The end of ctx stops the load, and interrupts no call.
	callContext := context.WithoutCancel(ctx)
	if err := w.dialClients(callContext); err != nil {
		return report, err
	}
	if err := w.createPopulation(callContext); err != nil {
		return report, fmt.Errorf("create files: %w", err)
	}
	report = w.runLoad(ctx, callContext, cluster)
	return report, errors.Join(w.auditAndRemovePopulation(callContext), w.removeProbeFiles(callContext))
}

func openWorkload(ctx context.Context, options Options, catalog *catalogclient.Client) (*workload, error) {
	encoded, err := catalogclient.Call(ctx, catalog, protocol.GetSettings, &protocol.Empty{})
	if err != nil {
		return nil, err
	}
	current := settings.Decode(encoded)
	header := history.Header{StartTime: time.Now(), BlockSize: int64(current.BlockSize), Retention: current.Retention}
	record, err := history.Create(options.RecordPath, header)
	return &workload{
		Options:    options,
		record:     record,
		directory:  "/faults-" + rand.Text()[:10],
		layout:     layout{blockSize: header.BlockSize},
		population: newPopulation(options.GroupCount),
	}, err
}

func (w *workload) dialLibrary(ctx context.Context) (*cowstore.Client, error) {
	configuration, err := cowstore.LoadConfig(w.ConfigPath)
	if err != nil {
		return nil, err
	}
	return cowstore.Dial(ctx, configuration, cowstore.WithCacheSize(0), cowstore.WithTimeout(w.RequestTimeout))
}

func (w *workload) dialClients(ctx context.Context) error {
	for index := range w.ClientCount {
		library, err := w.dialLibrary(ctx)
		if err != nil {
			return err
		}
		w.clients = append(w.clients, &client{workload: w, index: index, library: library})
	}
	return nil
}

func (w *workload) close() error {
	var tasks sync.WaitGroup
	for _, c := range w.clients {
		tasks.Go(func() { _ = c.library.Close() })
	}
	tasks.Wait()
	return w.record.Close()
}

func (w *workload) runLoad(ctx, callContext context.Context, cluster *connection.Connection) load.Report {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	repeatTask := func(interval time.Duration, task func()) {
		tasks.Go(func() {
			for sched.Sleep(ctx, sched.System, interval) == nil {
				task()
			}
		})
	}
	repeatTask(pollInterval, func() { w.recordCollection(ctx, cluster.Catalog) })
	health := &healthProber{workload: w, cluster: cluster}
	repeatTask(healthInterval, func() { health.recordHealth(callContext) })
	for index, address := range cluster.Config.Catalogs {
		prober := w.newWorker(streamProbe, index)
		repeatTask(probeInterval, func() { w.probeReplica(ctx, cluster.Caller, address, prober) })
	}
	for index := range w.SlowClientCount {
		reader, writer := w.newWorker(streamLongReader, index), w.newWorker(streamSlowWriter, index)
		repeatTask(pollInterval, func() { w.getClient(reader).readSlowly(ctx, callContext, reader) })
		repeatTask(pollInterval, func() { w.getClient(writer).publishSlowly(ctx, callContext, writer) })
	}
	burstWorker := w.newWorker(streamBurst, 0)
	repeatTask(burstInterval, func() { w.readInBurst(callContext, burstWorker) })
	w.OnLoadStart()
	return load.Run(ctx, load.Workload{
		Publish: func(_ context.Context, worker *load.Worker) (int64, error) {
			return w.getClient(worker).publishVersion(callContext, worker)
		},
		Read: func(_ context.Context, worker *load.Worker) (int64, error) {
			return w.getClient(worker).readPopularBlock(callContext, worker)
		},
	}, w.Options.Options)
}

func (w *workload) getClient(worker *load.Worker) *client {
	return w.clients[worker.Index%len(w.clients)]
}

// retryCall repeats call while it fails in a way that a fault explains.
func retryCall(call func() error) error {
	for deadline := time.Now().Add(retryTimeout); ; time.Sleep(retryInterval) {
		if err := call(); !isTransient(err) || time.Now().After(deadline) {
			return err
		}
	}
}
