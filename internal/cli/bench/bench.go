// Package bench runs the standard workloads against a cluster through the public client library. Every byte that a
// workload reads is checked. docs/internals/performance.md describes the workloads.
package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
)

// Options configure a run.
type Options struct {
	load.Options
	Workload string
	// FileCount and FileSize override the workload's defaults if nonzero.
	FileCount int
	FileSize  int64
	// ClientCount is the number of independent clients, each with its own lease, connections and node cache.
	ClientCount int
	// Strict makes hot-file use compare-and-swap with retries instead of merge mode.
	Strict bool
	// Aged makes studio start from files whose every block has been patched several times, and never replace them.
	Aged bool
	// IsColdStart makes the clients of studio connect in the timed part.
	IsColdStart bool
	// SharedPath is the file of farm, or the directory of hot-file's files. They are created if absent, and never removed.
	SharedPath string
	// ProcessIndex selects the blocks of hot-file's shared files that this one of ProcessCount processes writes.
	ProcessIndex, ProcessCount int
	// ParentDirectory contains the workload's directory. The default is the root.
	ParentDirectory string
	// KeepFiles leaves the workload's directory in the cluster.
	KeepFiles bool
	// StartTime is the earliest start of the timed part.
	StartTime time.Time
	// Dial returns a new client without a data cache.
	Dial func(context.Context) (*cowstore.Client, error)
	// OnLoadStarted is called when the files are ready and the timed part begins.
	OnLoadStarted func()
}

type definition struct {
	prepare   func(context.Context, *run) (load.Workload, error)
	fileCount int
	fileSize  int64
}

var definitions = map[string]definition{
	"studio":   {prepareStudio, 1000, 2 << 30},
	"publish":  {preparePublish, 16, 64 << 20},
	"read":     {prepareRead, 16, 64 << 20},
	"mix":      {prepareMix, 16, 64 << 20},
	"hot-file": {prepareHotFile, 1, 64 << 20},
	"clone":    {prepareClone, 16, 64 << 20},
	"put":      {preparePut, 16, 64 << 20},
	"catalog":  {prepareCatalog, 280_000, 0},
	"commit":   {prepareCommit, 280_000, 0},
	"lookup":   {prepareLookup, 280_000, 0},
	"save":     {prepareSave, 16, 64 << 20},
	"render":   {prepareRender, 16, 64 << 20},
	"farm":     {prepareFarm, 1, 64 << 20},
	"get":      {prepareGet, 16, 64 << 20},
	"follow":   {prepareFollow, 16, 0},

	"large-commit": {prepareLargeCommit, limits.MaxOperationsPerCommit, 4 << 10},
}

// ListWorkloads returns the names of the workloads.
func ListWorkloads() []string { return slices.Sorted(maps.Keys(definitions)) }

// Run creates the workload's files in a new directory, measures the workload and removes the directory.
func Run(ctx context.Context, options Options) (report load.Report, err error) {
	workload, ok := definitions[options.Workload]
	if !ok {
		return report, errcode.InvalidArgument.Errorf("workload %q is not one of %v", options.Workload, ListWorkloads())
	}
	options.FileCount = cmp.Or(options.FileCount, workload.fileCount)
	options.FileSize = cmp.Or(options.FileSize, workload.fileSize)
	options.ProcessCount = cmp.Or(options.ProcessCount, 1)
	if options.Duration <= 0 || options.Rate < 0 || min(options.Concurrency, options.ClientCount, options.FileCount) <= 0 {
		return report, errcode.InvalidArgument.Errorf(
			"duration=%s, concurrency=%d, clients=%d and files=%d must be positive, "+
				"and rate=%g must not be negative", options.Duration, options.Concurrency, options.ClientCount,
			options.FileCount, options.Rate)
	}
	if options.RatePath != "" && options.Rate == 0 {
		return report, errcode.InvalidArgument.Errorf("rate-file=%q needs a positive rate as its maximum", options.RatePath)
	}
	if options.ProcessIndex < 0 || options.ProcessIndex >= options.ProcessCount {
		return report, errcode.InvalidArgument.Errorf("process-index=%d must be at least 0 and below process-count=%d",
			options.ProcessIndex, options.ProcessCount)
	}
	current := &run{Options: options, directory: path.Join("/", options.ParentDirectory, "bench-"+rand.Text()[:10])}
	defer current.closeClients()
	if err := current.dialClients(ctx); err != nil {
		return report, err
	}
	if !options.KeepFiles {
		defer func() { err = errors.Join(err, current.removeDirectory(context.WithoutCancel(ctx))) }()
	}

	operations, err := workload.prepare(ctx, current)
	if err != nil {
		return report, fmt.Errorf("create the files of workload %s: %w", options.Workload, err)
	}
	if err := sched.Sleep(ctx, sched.System, time.Until(options.StartTime)); err != nil {
		return report, err
	}
	options.OnLoadStarted()
	report = load.Run(ctx, operations, options.Options)
	for _, check := range current.finalChecks {
		if err := check(ctx, current.clients[0]); err != nil {
			report.AddFailure(err)
		}
	}
	return report, ctx.Err()
}
