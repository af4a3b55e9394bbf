package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
)

// getKnownGeneration returns the generation of subject in the next envelope that r sends.
func (r *replica) getKnownGeneration(subject *replica) *consensuspb.Generation {
	header := r.awaitHeader(func(*consensuspb.Header) bool { return true })
	return consensuspb.Generations(header.Generations).Find(subject.name)
}

func (r *replica) awaitHeader(matches func(*consensuspb.Header) bool) (header *consensuspb.Header) {
	w := r.world
	w.network.observe = func(p packet) {
		if p.from == r && p.Header != nil && matches(p.Header) {
			header, w.network.observe = p.Header, nil
		}
	}
	w.runUntil(livenessTimeout, r.name+" sends an envelope", func() bool { return header != nil })
	return header
}

// startWithReplacedMachine replaces the machine of b, which keeps running. Only a and the spare have the last entry.
func startWithReplacedMachine(t *testing.T, isSpareEmpty bool) (w *world, a, spare, c *replica) {
	w, a, b, c := startThree(t, disableRejoin)
	image := b.copyImage()
	if isSpareEmpty {
		image = b.newEmptyImage()
	}
	spare = b.replaceMachine(image)
	w.requireProgress(a, spare, c)
	w.commitOnlyOn(a, spare)
	return w, a, spare, c
}

func TestReplacedMachineRecoversBeforeItVotes(t *testing.T) {
	for _, isSpareEmpty := range []bool{true, false} {
		w, a, spare, c := startWithReplacedMachine(t, isSpareEmpty)
		b := spare.moveAddress()
		w.connectOnly(b, c)
		c.dropUnsyncedWrites()
		c.start()
		b.requireWait("without an answer from a")
		w.blockPackets(nil)
		w.requireProgress(a, b, c)
	}
}

func TestErasedReplicaDoesNotRecoverFromAReplacedMachine(t *testing.T) {
	for _, hearsOtherReplica := range []bool{true, false} {
		w, a, spare, c := startWithReplacedMachine(t, true)
		b := spare.moveAddress()
		w.blockPackets(func(p packet) bool { return !hearsOtherReplica && p.isWithin(b, c) })
		c.sendDelay = 10 * time.Millisecond
		a.restartErased()
		a.requireWait(noIntactMajority + ": a, b")
	}
}

// The replaced machine never hears that it is outdated, so the others must refuse what it sends.
func TestEnvelopesOfAReplacedMachineAreRefused(t *testing.T) {
	w, _, spare, c := startWithReplacedMachine(t, true)
	b := spare.moveAddress()
	w.connectOnly(b, c)
	w.network.observe = func(p packet) {
		if p.to == b && p.Header != nil {
			p.Header.Generations = nil
		}
	}
	w.runFor(3 * time.Second)
	w.requireNoService(3 * time.Second)
}

func TestEveryEnvelopeCarriesEveryGeneration(t *testing.T) {
	w, a, spare, c := startWithReplacedMachine(t, true)
	w.blockPackets(nil)
	w.network.observe = func(p packet) {
		if p.Header != nil {
			require.NotNil(t, consensuspb.Generations(p.Header.Generations).Find(spare.name), "header={%v}", p.Header)
		}
	}
	w.restartAfterPowerLoss()
	w.requireProgress(a, spare, c)
}

func TestEveryRecoveryDrawsAHigherGenerationBeforeItSends(t *testing.T) {
	w, a, b, c := startThree(t)
	var previous *consensuspb.Generation
	for range 3 {
		w.restartAfterPowerLoss()
		drawn := b.getKnownGeneration(b)
		require.Equal(t, previous.GetCounter()+1, drawn.GetCounter())
		w.requireProgress(a, b, c)
		previous = drawn
	}
}

func TestTwoMachinesThatStartFromOneDiskGetDifferentGenerations(t *testing.T) {
	w, _, b, _ := startThree(t)
	w.connectOnly()
	image := b.copyImage()
	b.rebootWithDisk(image)
	first := b.getKnownGeneration(b)
	second := b.replaceMachine(image).getKnownGeneration(b)
	require.True(t, first.IsBelow(second) || second.IsBelow(first))
}

// Another machine may have recovered under the Raft ID that this one requested.
func TestFencedMachineRequestsAnotherRaftID(t *testing.T) {
	w, a, b, c, _, _ := startFive(t)
	isRejoinRequest := func(header *consensuspb.Header) bool { return header.GetPoll().GetNewRaftId() != 0 }
	w.blockPackets(func(p packet) bool { return isRejoinRequest(p.Header) || p.isWithin(b, c) })
	b.reboot()
	b.start()
	firstID := b.awaitHeader(isRejoinRequest).GetPoll().NewRaftId
	spare := b.replaceMachine(b.copyImage())
	w.requireProgress(a, spare, c)
	spare.moveAddress()
	w.runFor(time.Second)
	require.NotEqual(t, firstID, b.awaitHeader(isRejoinRequest).GetPoll().NewRaftId)
}

func TestTwoReachableMachinesRaiseAnAlert(t *testing.T) {
	w, a, machine, c := startWithReplacedMachine(t, true)
	w.blockPackets(nil)
	for range 3 {
		machine = machine.moveAddress()
		w.requireProgress(a, machine, c)
	}
	w.runFor(time.Second)
	require.Contains(t, a.requireAlert("catalog_replica_duplicated").Message, "replica b")
}
