// Package inspect checks that the versions under a path can be read, and measures the space that they occupy.
package inspect

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/breaker"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

const (
	concurrentVersionCount = 16
	defaultTimeout         = 30 * time.Second
)

// VerifyOptions configure Verify.
type VerifyOptions struct {
	Scheduler sched.Scheduler
	Catalog   *catalogclient.Client
	Caller    rpc.Caller
	// Path is a file or a directory, which may have been deleted.
	Path string
	// CheckData checks every member's copy of each block. Otherwise one intact copy is enough.
	CheckData bool
	// Timeout bounds a request to a block server with its retries. 0 means 30 s.
	Timeout time.Duration
}

// Damage describes what is wrong with a tree or a subtree. The zero value means that nothing is.
type Damage struct {
	// UnreadableBlockCount counts the blocks without an intact copy. Blocks below an unreadable node are unknown.
	UnreadableBlockCount int64 `json:"unreadable_blocks"`
	// DegradedBlockCount counts the readable blocks of which a member's copy is damaged, missing or unreachable.
	DegradedBlockCount int64 `json:"degraded_blocks"`
	// Reason is the error of the first unreadable block, or else of the first degraded one.
	Reason string `json:"reason"`
}

func (d *Damage) addDamage(other Damage) {
	if d.Reason == "" || d.UnreadableBlockCount == 0 && other.UnreadableBlockCount > 0 {
		d.Reason = other.Reason
	}
	d.UnreadableBlockCount += other.UnreadableBlockCount
	d.DegradedBlockCount += other.DegradedBlockCount
}

// DamagedVersion names a version that failed the check.
type DamagedVersion struct {
	Path    string `json:"path"`
	Version uint64 `json:"version"`
	// IsHeld means that only snapshots keep the version, and that Path is its last one.
	IsHeld bool `json:"in_snapshot,omitempty"`
	Damage
}

// Report is the result of a complete Verify.
type Report struct {
	VersionCount int64 `json:"versions"`
	// BlockCount counts the checked blocks, tree nodes included. Versions checked close together share a check.
	BlockCount int64 `json:"blocks"`
	// Damaged is sorted by path and version.
	Damaged []DamagedVersion `json:"damaged"`
}

// Verify checks the current and retained versions in path order, and then those that only snapshots keep. It holds no
// lease and delays no purge, so it ignores a version that expires or is renamed while it runs. An error means that the
// check did not finish.
func Verify(ctx context.Context, options VerifyOptions) (Report, error) {
	trees := &walker{
		replicas: &replicaChecker{
			options: options, servers: breaker.New(options.Scheduler, cmp.Or(options.Timeout, defaultTimeout)),
		},
		checks: map[subtreeKey]*check{},
	}
	report := Report{Damaged: []DamagedVersion{}}
	var reportMutex sync.Mutex
	group := sched.NewGroup(options.Scheduler, concurrentVersionCount)
	err := visitVersions(ctx, options.Catalog, options.Path, func(file *protocol.FileInfo, isHeld bool) error {
		report.VersionCount++
		group.Go(func() error {
			damage, err := checkVersion(ctx, options.Catalog, trees, file, isHeld)
			if damage != (Damage{}) {
				reportMutex.Lock()
				defer reportMutex.Unlock()
				report.Damaged = append(report.Damaged, DamagedVersion{file.Path, file.Version, isHeld, damage})
			}
			return err
		})
		return group.Err()
	})
	if err := cmp.Or(err, group.Wait()); err != nil {
		return Report{}, err
	}
	if report.Damaged, err = dropReleasedVersions(ctx, options, report.Damaged); err != nil {
		return Report{}, err
	}
	report.BlockCount = trees.blockCount
	slices.SortFunc(report.Damaged, func(left, right DamagedVersion) int {
		return cmp.Or(cmp.Compare(left.Path, right.Path), cmp.Compare(left.Version, right.Version))
	})
	return report, nil
}

// visitVersions accepts a path that only snapshots have.
func visitVersions(
	ctx context.Context, catalog *catalogclient.Client, path string,
	visit func(file *protocol.FileInfo, isHeld bool) error,
) error {
	var notFoundError error
	for file, err := range catalog.ListFiles(ctx, protocol.ListVersions, path) {
		if errors.Is(err, errcode.NotFound) {
			notFoundError = err
			break
		}
		if err == nil {
			err = visit(file, false)
		}
		if err != nil {
			return err
		}
	}
	err := visitHeldVersions(ctx, catalog, path, func(file *protocol.FileInfo) error {
		notFoundError = nil
		return visit(file, true)
	})
	return cmp.Or(err, notFoundError)
}

func visitHeldVersions(
	ctx context.Context, catalog *catalogclient.Client, path string, visit func(*protocol.FileInfo) error,
) error {
	for file, err := range catalog.ListFiles(ctx, protocol.ListHeldVersions, path) {
		if errors.Is(err, errcode.UnsupportedVersion) {
			return nil // A leader of v0.3.0 has no snapshots.
		}
		if err == nil {
			err = visit(file)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// dropReleasedVersions omits the held versions that may have been collected since they were listed.
func dropReleasedVersions(
	ctx context.Context, options VerifyOptions, damaged []DamagedVersion,
) ([]DamagedVersion, error) {
	isReleased := map[uint64]bool{}
	for _, version := range damaged {
		if version.IsHeld {
			isReleased[version.Version] = true
		}
	}
	if len(isReleased) == 0 {
		return damaged, nil
	}
	err := visitHeldVersions(ctx, options.Catalog, options.Path, func(file *protocol.FileInfo) error {
		delete(isReleased, file.Version)
		return nil
	})
	return slices.DeleteFunc(damaged, func(version DamagedVersion) bool { return isReleased[version.Version] }), err
}

func checkVersion(
	ctx context.Context, catalog *catalogclient.Client, trees *walker, file *protocol.FileInfo, isHeld bool,
) (Damage, error) {
	damage := trees.checkTree(ctx, file.Root)
	if err := trees.replicas.catalogError.Load(); err != nil {
		return Damage{}, *err
	}
	if damage == (Damage{}) || isHeld || strings.Count(file.Path, "/") > limits.MaxListedDepth {
		return damage, nil
	}
	// The version may have been collected since it was listed.
	_, err := catalogclient.Call(ctx, catalog, protocol.Lookup, &protocol.LookupRequest{
		Path: file.Path, Version: file.Version,
	})
	if errors.Is(err, errcode.NotFound) {
		return Damage{}, nil
	}
	return damage, err
}
