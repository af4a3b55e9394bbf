package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"testing"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/test/faults/inject"
	"github.com/timbrel-animation/cowstore/test/faults/nemesis"
)

func newProxyOptions() nemesis.Options {
	options := newTestOptions(4)
	options.ProxyCount = 2
	return options
}

// waitForProxiedCommit returns when every proxy serves its metrics, and one has answered another commit.
func (s *scenario) waitForProxiedCommit() {
	initialCount := math.Inf(1)
	s.NoError(s.WaitUntil(s.ctx, func(ctx context.Context) error {
		count, err := s.CountRequests(ctx, "Commit", s.ListNames(devcluster.RoleProxy)...)
		if err != nil || count > initialCount {
			return err
		}
		initialCount = count
		return errors.New("no commit has passed through a proxy")
	}))
}

// Each fault affects every proxy. A client that knows them and a new one must publish and read meanwhile.
func TestLosingAllProxiesCostsOnlyTime(t *testing.T) {
	newPartition := func(role string) func(*scenario) nemesis.Fault {
		return func(s *scenario) nemesis.Fault { return nemesis.NewPartition(s.ListNames(role)) }
	}
	for name, newFault := range map[string]func(*scenario) nemesis.Fault{
		"killed":                func(*scenario) nemesis.Fault { return nemesis.NewCrash(nil) },
		"paused":                func(*scenario) nemesis.Fault { return nemesis.Pause },
		"without catalog":       newPartition(devcluster.RoleCatalog),
		"without block servers": newPartition(devcluster.RoleBlockServer),
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newProxyOptions(), func(s *scenario) {
				s.waitForProxiedCommit()
				commitUpload := s.beginUpload("pending")
				s.runDuring(newFault(s).ApplyToRole(devcluster.RoleProxy), "", func() {
					commitUpload()
					s.putFile("by-old-client")
					newcomer := *s
					newcomer.client = s.dialClient(testTimeout)
					defer newcomer.client.Close()
					newcomer.putFile("by-new-client")
					newcomer.requireFile("by-old-client")
					s.waitForWholeCycle()
				})
				s.requireFile("by-new-client")
				s.waitForProxiedCommit()
			})
		})
	}
}

// The catalog's disks hold a commit while every proxy dies, so the commit takes effect without an answer (R7).
func TestCommitWhoseProxyDiesIsNeverReportedAsRefused(t *testing.T) {
	runScenario(t, newProxyOptions(), func(s *scenario) {
		for _, client := range []*cowstore.Client{s.client, s.dialClient(requestTimeout)} {
			s.waitForProxiedCommit()
			name := fmt.Sprint("held-", client == s.client)
			transaction, err := client.Begin(s.ctx)
			s.NoError(err)
			s.NoError(s.uploadFile(transaction, name))
			outcomes := make(chan error, 1)
			s.runDuring(nemesis.NewCatalogCondition(inject.Process{IsDiskStalled: true}), "", func() {
				go func() {
					_, err := transaction.Commit(s.ctx)
					outcomes <- err
				}()
				s.NoError(nemesis.Sleep(s.ctx, requestTimeout/4))
				s.NoError(nemesis.NewCrash(nil).ApplyToRole(devcluster.RoleProxy).RunFor(s.ctx, s.Cluster, "", requestTimeout))
			})
			outcome := <-outcomes
			s.NoError(s.WaitUntilHealthy(s.ctx))
			if unknown, isUnknown := errors.AsType[*cowstore.OutcomeUnknownError](outcome); isUnknown {
				_, outcome = s.client.Resolve(s.ctx, unknown.Transaction)
				s.NotErrorIs(outcome, cowstore.ErrOutcomeUnknown)
			}
			if outcome == nil {
				s.requireFile(name)
			} else {
				_, err := s.client.Stat(s.ctx, getTestPath(name))
				s.ErrorIs(err, fs.ErrNotExist, "the commit was refused with: %v", outcome)
			}
			if client != s.client {
				s.NoError(client.Close())
			}
		}
	})
}

func TestRandomFaultsOfProxies(t *testing.T) {
	runScenario(t, newProxyOptions(), func(s *scenario) {
		s.waitForProxiedCommit()
		s.runRandomFaults([]string{
			"kill", "pause", "partition", "one-way-partition", "delayed-partition", "stalled-catalog", "overload",
			"kill-proxies", "pause-proxies", "delayed-proxy-kill",
		})
	})
}
