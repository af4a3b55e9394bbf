// Package harness performs one fault run: it starts a cluster and recorders, lets a script cause faults, waits for the
// repair and for the space to return, and checks the records.
package harness

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/test/faults/checker"
	"github.com/timbrel-animation/cowstore/test/faults/history"
	"github.com/timbrel-animation/cowstore/test/faults/nemesis"
)

const (
	// idleStoreSize is the most that a store without blocks may occupy.
	idleStoreSize    = 16 << 20
	failedRunTimeout = 30 * time.Second
)

// startMutex keeps concurrent runs from choosing the same free port.
var startMutex sync.Mutex

// Options configure Run.
type Options struct {
	// Directory is created, and receives the cluster, its logs and the records.
	Directory     string
	Cluster       nemesis.Options
	RecorderCount int
	// RecorderArguments are flags of the record command.
	RecorderArguments []string
	Seed              uint64
	// SpaceDeadline is promise 4, scaled to the cluster's settings.
	SpaceDeadline time.Duration
	// EndFaults, if not nil, lets the script leave conditions in effect. It runs last, after the space has returned on
	// the block servers that have none.
	EndFaults Script
}

// Script causes faults while the recorders run, and ends them all before it returns.
type Script func(context.Context, *nemesis.Cluster) error

// Report describes a run.
type Report struct {
	checker.Result
	// Loads has one element for each recorder.
	Loads []load.Report `json:"loads"`
	// SpaceReturnSeconds is the time from the deletion of the last file until the stores were empty.
	SpaceReturnSeconds float64 `json:"space_return_s"`
	// Records are those of the recorders, then that of the space check.
	Records []history.Record `json:"-"`
}

// Run returns an error if the run could not be completed, for example because the cluster did not recover. It does not
// judge the Report. The current executable must be the fault tool.
func Run(ctx context.Context, options Options, script Script) (report Report, err error) {
	executable, err := os.Executable()
	if err != nil {
		return report, err
	}
	startMutex.Lock()
	cluster, err := nemesis.Start(ctx, options.Directory, executable, options.Cluster)
	startMutex.Unlock()
	if err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	// The end of ctx kills the recorders.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	recorders, err := startRecorders(ctx, cluster, executable, options)
	if err != nil {
		return report, err
	}
	if err = script(ctx, cluster); err == nil && options.EndFaults == nil {
		err = cluster.WaitUntilRepaired(ctx)
	}
	if err != nil {
		// The records may explain the failure, but a broken cluster may never let the recorders complete them.
		defer time.AfterFunc(failedRunTimeout, cancel).Stop()
	}
	if err := errors.Join(err, stopRecorders(recorders)); err != nil {
		err = errors.Join(err, report.addRecorders(recorders))
		return report, err
	}
	spacePath := filepath.Join(options.Directory, "space"+recordSuffix)
	deletionTime := time.Now()
	err = recordSpace(ctx, cluster, spacePath, options.SpaceDeadline)
	report.SpaceReturnSeconds = time.Since(deletionTime).Seconds()
	if options.EndFaults != nil {
		err = errors.Join(err, options.EndFaults(ctx, cluster))
	}
	err = errors.Join(err, report.addRecorders(recorders), report.addRecordFile(spacePath))
	return report, err
}

func (r *Report) addRecorders(recorders []*recorder) (err error) {
	for _, stopped := range recorders {
		r.Loads = append(r.Loads, stopped.load)
		err = errors.Join(err, r.addRecordFile(stopped.recordPath))
	}
	return err
}

func (r *Report) addRecordFile(path string) error {
	record, err := history.Load(path)
	if err == nil {
		r.Records = append(r.Records, record)
		r.AddRecord(record)
	}
	return err
}

// recordSpace records the state of the stores once they are empty, or else at the deadline.
func recordSpace(ctx context.Context, cluster *nemesis.Cluster, path string, deadline time.Duration) error {
	record, err := history.Create(path, history.Header{StartTime: time.Now()})
	if err != nil {
		return err
	}
	servers := slices.DeleteFunc(cluster.ListNames(devcluster.RoleBlockServer), cluster.HasConditions)
	event := history.Event{Kind: history.KindSpace, SpaceLimit: int64(len(servers)) * idleStoreSize}
	for isDone := false; !isDone && err == nil; {
		sleepError := nemesis.Sleep(ctx, 200*time.Millisecond)
		blockCount, metricError := cluster.SumMetric(ctx, "cowstore_store_blocks", servers...)
		allocatedBytes, measureError := cluster.MeasureStores(servers...)
		event.Size, event.BlockCount, err = allocatedBytes, int64(blockCount), errors.Join(sleepError,
			metricError, measureError)
		isDone = blockCount == 0 && allocatedBytes <= event.SpaceLimit || record.GetTime() >= deadline
	}
	record.AppendEvent(event)
	return errors.Join(err, record.Close())
}
