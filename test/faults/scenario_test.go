package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/test/faults/inject"
	"github.com/timbrel-animation/cowstore/test/faults/nemesis"
)

// waitForWholeCycle returns when a GC cycle that began after the call has been swept.
func (s *scenario) waitForWholeCycle() {
	var expected uint64
	s.NoError(s.WaitUntil(s.ctx, func(ctx context.Context) error {
		status, err := catalogclient.Call(ctx, s.Admin.Catalog, protocol.GetGCStatus, &protocol.Empty{})
		if err != nil {
			return err
		}
		if expected == 0 {
			expected = status.ReleasedCycle + uint64(len(status.PendingCycles)) + 1
		}
		if status.SweptCycle < expected {
			return fmt.Errorf("GC status is {%v}, expected swept_cycle=%d", status, expected)
		}
		return nil
	}))
}

// waitForOtherLeader returns when a replica other than former leads.
func (s *scenario) waitForOtherLeader(former string) {
	s.NoError(s.WaitUntil(s.ctx, func(context.Context) error {
		if s.listCatalogs()[0] == former {
			return fmt.Errorf("%s still leads", former)
		}
		return nil
	}))
}

// growLog appends about 1 MiB to the Raft log for each of commitCount commits, and keeps the state small.
func (s *scenario) growLog(commitCount int) {
	// Large commits are compressed.
	random := rand.NewChaCha8([32]byte{})
	for range commitCount {
		s.NoError(s.updateFiles(func(transaction *cowstore.Transaction) (err error) {
			for range 32 {
				padding := make([]byte, 32<<10)
				_, _ = random.Read(padding)
				attribute := cowstore.WithExtendedAttribute("user.padding", padding)
				err = errors.Join(err, transaction.SetAttributes(getTestPath("initial"), attribute))
			}
			return err
		}))
	}
}

// requireNoQuorum tries for longer than a recovering replica waits for silent peers.
func (s *scenario) requireNoQuorum() {
	client := s.dialClient(5 * time.Second)
	defer client.Close()
	_, err := client.Update(s.ctx, func(transaction *cowstore.Transaction) error {
		return transaction.Remove(getTestPath("initial"))
	})
	s.ErrorIs(err, cowstore.ErrNoQuorum)
}

func resetModifiedTimes(node devcluster.Node) error {
	return filepath.WalkDir(node.DataDirectory, func(path string, _ fs.DirEntry, err error) error {
		return errors.Join(err, os.Chtimes(path, time.Unix(0, 0), time.Unix(0, 0)))
	})
}

func TestScenario08ClockStepsFreeNothingAndShortenNoLease(t *testing.T) {
	runScenario(t, newTestOptions(3), func(s *scenario) {
		commitUpload := s.beginUpload("pending")
		s.NoError(s.RestartNodes(s.ctx, resetModifiedTimes, s.listBlockServers()...))
		for _, target := range []string{s.ListNames(nemesis.RoleRecorder)[0], s.listBlockServers()[0], s.listCatalogs()[0]} {
			for _, offset := range []time.Duration{48 * time.Hour, -48 * time.Hour} {
				s.runDuring(nemesis.NewCondition(inject.Process{ClockOffset: offset}), target, s.waitForWholeCycle)
			}
		}
		s.runDuring(nemesis.NewCatalogCondition(inject.Process{ClockOffset: 48 * time.Hour}), "", func() {
			s.waitForWholeCycle()
			commitUpload()
		})
		info, err := s.client.Stat(s.ctx, getTestPath("pending"))
		s.NoError(err)
		s.Greater(time.Until(info.ModifiedTime), 47*time.Hour, "the clock step must have reached the leader")
	})
}

func TestScenario14FullBlockServersRestartReadDeleteAndResume(t *testing.T) {
	options := newTestOptions(4)
	options.Capacity = 96 << 20
	runScenario(t, options, func(s *scenario) {
		servers := s.listBlockServers()
		s.runDuring(nemesis.NewCrash(nil), servers[0], func() {
			var err error
			fileCount := -1
			for ; err == nil; fileCount++ {
				err = s.tryPutFile(fmt.Sprint(fileCount + 1))
			}
			s.ErrorIs(err, cowstore.ErrNoSpace)
			s.NoError(s.RestartNodes(s.ctx, nil, servers[1:]...))
			s.requireFile(fmt.Sprint(fileCount - 1))
			for index := range fileCount / 2 {
				s.NoError(s.updateFiles(func(transaction *cowstore.Transaction) error {
					return transaction.Remove(getTestPath(fmt.Sprint(index)))
				}))
			}
			s.NoError(s.WaitUntil(s.ctx, func(context.Context) error { return s.tryPutFile("resumed") }))
		})
		s.requireFile("resumed")
	})
}

func TestScenario14LeaderWithAFullDiskIsReplaced(t *testing.T) {
	runScenario(t, newTestOptions(3), func(s *scenario) {
		leader := s.listCatalogs()[0]
		s.runDuring(nemesis.FullDisk, leader, func() {
			// This exhausts the log's reserve.
			s.growLog(20)
			s.waitForOtherLeader(leader)
			s.putFile("while-full")
		})
		s.requireFile("while-full")
	})
}

func TestScenario15LeasesSurviveALeaderWhoseDiskHangs(t *testing.T) {
	runScenario(t, newTestOptions(3), func(s *scenario) {
		commitUpload, leader := s.beginUpload("pending"), s.listCatalogs()[0]
		s.runDuring(nemesis.NewCondition(inject.Process{IsDiskStalled: true}), leader, func() {
			s.waitForOtherLeader(leader)
			s.putFile("while-stalled")
			s.requireFile("while-stalled")
			// The former leader applies no renewal, so by its state every lease has now expired.
			time.Sleep(testLeaseTTL)
		})
		s.NoError(s.WaitUntilHealthy(s.ctx))
		commitUpload()
	})
}

// The measure command has the rates of scenarios 16 and 17.
func TestScenario16SlowLeaderIsReplacedAndASlowCatalogServes(t *testing.T) {
	runScenario(t, newTestOptions(3), func(s *scenario) {
		leader, slowDisk := s.listCatalogs()[0], inject.Process{SyncDelay: 500 * time.Millisecond}
		s.runDuring(nemesis.NewCondition(slowDisk), leader, func() { s.waitForOtherLeader(leader) })
		s.runDuring(nemesis.NewCatalogCondition(slowDisk), "", func() { s.putFile("while-slow") })
		s.requireFile("while-slow")
	})
}

func TestScenario17FollowerThatStopsReadingCatchesUpFromASnapshot(t *testing.T) {
	runScenario(t, newTestOptions(3), func(s *scenario) {
		follower := s.listCatalogs()[1]
		listIndexes := func(metric string) (indexes []float64) {
			for _, name := range s.ListNames(devcluster.RoleCatalog) {
				if name != follower {
					index, err := s.SumMetric(s.ctx, metric, name)
					s.NoError(err)
					indexes = append(indexes, index)
				}
			}
			return indexes
		}
		s.runDuring(nemesis.NewCondition(inject.Process{SyncDelay: 500 * time.Millisecond}), follower, func() {
			s.growLog(5)
		})
		s.runDuring(nemesis.Pause, follower, func() {
			// This exceeds what the leader has in flight.
			s.growLog(20)
			missedIndex := slices.Max(listIndexes("cowstore_raft_commit_index"))
			// The replicas keep 64 MiB of log, but truncate it only after a sync of their state, which may be slow.
			s.growLog(100)
			for commitCount := 0; slices.Min(listIndexes("cowstore_raft_first_index")) <= missedIndex; commitCount += 10 {
				s.Less(commitCount, 600, "the log still has index=%v", missedIndex)
				s.growLog(10)
			}
		})
		s.NoError(s.WaitUntilHealthy(s.ctx))
		snapshotCount, err := s.SumMetric(s.ctx, "cowstore_raft_snapshots_total", follower)
		s.NoError(err)
		s.Positive(snapshotCount)
	})
}

// requireCommitSurvivesDamage commits on replicas a and b only, damages b, and lets b meet c while a is down.
func (s *scenario) requireCommitSurvivesDamage(a, b, c string, damage nemesis.Damage) {
	// A partition would deliver the commit to c when it heals.
	s.runDuring(nemesis.NewCrash(nil), c, func() {
		s.putFile("acknowledged")
		s.NoError(s.KillNodes(s.ctx, nil, a))
		s.NoError(s.RestartNodes(s.ctx, damage, b))
	})
	s.requireNoQuorum()
	s.NoError(s.StartNodes(s.ctx, a))
	s.requireFile("acknowledged")
}

func TestScenario19ReplicaWithAnEmptyDiskDoesNotVote(t *testing.T) {
	runScenario(t, newTestOptions(3), func(s *scenario) {
		names := s.listCatalogs()
		s.requireCommitSurvivesDamage(names[0], names[1], names[2], nemesis.EraseDisk)
	})
}

func TestScenario20ReplicaWithAnOldDiskDoesNotVote(t *testing.T) {
	for _, hasLeaderChange := range []bool{false, true} {
		t.Run(fmt.Sprint("leader_change=", hasLeaderChange), func(t *testing.T) {
			runScenario(t, newTestOptions(3), func(s *scenario) {
				names := s.listCatalogs()
				s.NoError(s.RestartNodes(s.ctx, nemesis.CopyDisk, names[1]))
				s.NoError(s.WaitUntilHealthy(s.ctx))
				if hasLeaderChange {
					// The leader becomes the replica that misses the commit.
					slices.Reverse(names)
				}
				s.requireCommitSurvivesDamage(names[0], names[1], names[2], nemesis.RestoreDisk)
			})
		})
	}
}

func TestScenario21ResumedLeaderServesNoStaleLookup(t *testing.T) {
	runScenario(t, newTestOptions(3), func(s *scenario) {
		names := s.listCatalogs()
		// The partition keeps the resumed leader from hearing of its successor.
		s.runDuring(nemesis.NewPartition(names), names[0], func() {
			s.runDuring(nemesis.Pause, names[0], func() { s.putFile("while-paused") })
			_, err := protocol.Lookup.Call(s.ctx, s.Admin.Caller, s.getAddress(names[0]), &protocol.LookupRequest{
				Path: getTestPath("while-paused"),
			})
			s.Contains([]errcode.Code{errcode.NotLeader, errcode.NoQuorum}, errcode.Classify(err), "error: %v", err)
		})
	})
}

func (s *scenario) getAddress(catalogName string) string {
	return s.Admin.Config.Catalogs[slices.Index(s.ListNames(devcluster.RoleCatalog), catalogName)]
}

func TestScenario22StateHashesMatchAfterEachReplicaIsKilledUnderLoad(t *testing.T) {
	runScenario(t, newTestOptions(3), func(s *scenario) {
		for _, name := range s.listCatalogs() {
			s.growLog(3)
			s.NoError(s.RestartNodes(s.ctx, nil, name))
		}
		s.NoError(s.WaitUntilHealthy(s.ctx))
		s.NoError(s.WaitUntil(s.ctx, func(ctx context.Context) error {
			status, err := s.Admin.GetStatus(ctx)
			for _, node := range status.GetNodes() {
				if node.Role == devcluster.RoleCatalog && node.StateCheck != "match" {
					return fmt.Errorf("%s has state_check=%q", node.Name, node.StateCheck)
				}
			}
			return err
		}))
	})
}
