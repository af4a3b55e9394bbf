package server

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/gc"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/surveyclient"
)

const (
	rootCheckTimeout     = 5 * time.Second
	rootCheckConcurrency = 32
	surveyServerCount    = 4
)

// findFreedVersion is namespace.Options.FindFreedVersion. A version's root is freed by the same cycle as its other
// blocks, or an earlier one. But the loss of the catalog may have interrupted that sweep, so every block is looked up
// until `cowstore verify` has done so.
func (s *Server) findFreedVersion(ctx context.Context, versions []*protocol.VersionRoot) (uint64, error) {
	var needsSurvey bool
	err := s.Database.ReadLocal(func(reader state.Reader) error {
		needsSurvey = gc.IsRestoreUnverified(reader) && state.GetLevel(reader) >= feature.Level3
		return nil
	})
	switch {
	case err != nil:
		return 0, err
	case needsSurvey:
		return s.surveyVersions(ctx, versions)
	}
	return s.lookUpRoots(ctx, versions)
}

func newUnconfirmedBlockError() error {
	return errcode.Unavailable.Errorf("the source may have been freed before the catalog was restored, and no block " +
		"server that answers has all of its blocks: `cowstore status` names those that are down")
}

func (s *Server) surveyVersions(ctx context.Context, versions []*protocol.VersionRoot) (damaged uint64, err error) {
	pool := surveyclient.NewPool(s.scheduler, s.options.Caller, s.listNodes(), surveyServerCount)
	batcher := pool.NewBatcher(func(batch []*protocol.VersionRoot) error {
		request := &protocol.SurveyVersionsRequest{Versions: batch, Depth: protocol.CheckDepth_CHECK_DEPTH_INDEX}
		switch response, err := surveyclient.Call(ctx, pool, protocol.SurveyVersions, request); {
		case err != nil || len(response.Damaged) > 0 && response.Damaged[0].HasSilentHolder:
			return newUnconfirmedBlockError()
		case len(response.Damaged) > 0:
			damaged = response.Damaged[0].Version
			return errcode.Corrupt.Errorf("no block server has the bytes at offset=%d", response.Damaged[0].Ranges[0].Offset)
		}
		return nil
	})
	if err = batcher.AddVersions(versions); err == nil {
		err = batcher.Flush()
	}
	return damaged, err
}

func (s *Server) lookUpRoots(ctx context.Context, versions []*protocol.VersionRoot) (uint64, error) {
	checks, failures := sched.NewGroup(s.scheduler, rootCheckConcurrency), make([]error, len(versions))
	for index, version := range versions {
		if checks.Err() != nil {
			break
		}
		checks.Go(func() error {
			ctx, cancel := s.scheduler.WithTimeout(ctx, rootCheckTimeout)
			defer cancel()
			failures[index] = s.Combiner.VerifyRootBlock(ctx, version.Root)
			return failures[index]
		})
	}
	if checks.Wait() == nil {
		return 0, nil
	}
	for index, failure := range failures {
		if errors.Is(failure, errcode.Corrupt) || errors.Is(failure, errcode.NotLeader) {
			return versions[index].Version, failure
		}
	}
	return 0, cmp.Or(ctx.Err(), newUnconfirmedBlockError())
}
