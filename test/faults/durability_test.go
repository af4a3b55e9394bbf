package main

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/timbrel-animation/cowstore/test/faults/nemesis"
)

// With three block servers, each holds one copy of every block.
func TestVersionsSurviveTheLossOfTwoCopiesAndACatalogMinority(t *testing.T) {
	runScenario(t, newTestOptions(3), func(s *scenario) {
		commitUpload := s.beginUpload("pending")
		s.waitForWholeCycle()
		destroyed := append(s.listBlockServers()[:2], s.listCatalogs()[0])
		s.NoError(s.KillNodes(s.ctx, nemesis.EraseDisk, destroyed...))
		s.requireFile("initial")
		s.NoError(s.StartNodes(s.ctx, destroyed...))
		commitUpload()
		s.NoError(s.WaitUntilRepaired(s.ctx))
	})
}

func TestVersionsSurviveKillingAllNodesAtOnce(t *testing.T) {
	runScenario(t, newTestOptions(4), func(s *scenario) {
		crashAfterCommit := func(name string, damage nemesis.Damage) {
			s.waitForWholeCycle()
			s.putFile(name)
			s.runDuring(nemesis.NewClusterCrash(damage), "", func() {})
			s.requireFile(name)
		}
		crashAfterCommit("before-kill", nil)
		crashAfterCommit("before-reboot", nemesis.RemoveMarker)
	})
}

func TestVersionsSurviveAnEmptyAndThenAnOldDiskInEachNode(t *testing.T) {
	runScenario(t, newTestOptions(3), func(s *scenario) {
		names := slices.Concat(s.listCatalogs(), s.listBlockServers())
		for _, name := range names {
			s.NoError(s.RestartNodes(s.ctx, nemesis.EraseDisk, name))
			s.NoError(s.WaitUntilRepaired(s.ctx))
			s.runDuring(nemesis.OldDisk, name, func() { s.putFile(name) })
			s.NoError(s.WaitUntilRepaired(s.ctx))
		}
		for _, name := range names {
			s.requireFile(name)
		}
	})
}

// This is too short for every kind of fault and every race to occur; the run command requires the races.
func TestRandomFaults(t *testing.T) {
	runScenario(t, newTestOptions(4), func(s *scenario) { s.runRandomFaults(nemesis.ListKinds()) })
}

func (s *scenario) runRandomFaults(kinds []string) {
	counts, err := s.RunSchedule(s.ctx, nemesis.Schedule{
		Seed: 1, Duration: 25 * time.Second, Kinds: kinds, ScrubTime: scrubInterval,
		Logger: slog.New(slog.NewTextHandler(s.output, nil)),
	})
	s.NoError(err)
	s.NotEmpty(counts)
}
