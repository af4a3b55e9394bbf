package core

import (
	"time"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

const (
	// maxHeldEnvelopes bounds the memory of a replica whose disk stalls while it stores its generations.
	maxHeldEnvelopes = 256
	// duplicateAlertDuration is both the longest interval between two fencings that raise an alert, and its duration.
	duplicateAlertDuration = 10 * time.Minute
)

// fence keeps a machine from acting for a replica once another machine has recovered at its address. Every recovery
// draws a higher generation, every envelope carries all that its sender knows, and only the highest is admitted.
type fence struct {
	engine *Engine
	// level is the highest that this replica has learned.
	level       feature.Level
	generations consensuspb.Generations
	// isStale is true from the discovery that the disk lacks writes until the end of the recovery.
	isStale bool
	// held waits until pendingSaveCount is 0.
	held             []heldEnvelope
	pendingSaveCount int
	// repeatDeadline is the time until which another fencing of a running replica sets alertDeadline.
	repeatDeadline, alertDeadline time.Duration
}

type heldEnvelope struct {
	address  string
	envelope Envelope
}

// sendEnvelope sends the envelope once the generations in its header are durable.
func (f *fence) sendEnvelope(address string, envelope Envelope) {
	if f.pendingSaveCount == 0 {
		f.engine.env.Send(address, envelope)
	} else if len(f.held) < maxHeldEnvelopes {
		f.held = append(f.held, heldEnvelope{address, envelope})
	}
}

// saveState queues a write of the consensuspb.LocalState.
func (f *fence) saveState() {
	f.pendingSaveCount++
	state := &consensuspb.LocalState{FeatureLevel: f.level.Encode(), Generations: f.generations, IsStale: f.isStale}
	f.engine.writer.enqueueWrite(&write{localState: consensuspb.MustMarshal(state)})
	// The log record makes the marker reject a copy of the disk from before this write.
	recovery := f.engine.recovery
	f.engine.writer.enqueueWrite(&write{mustSync: recovery == nil || recovery.isFinishing, onDurable: f.completeSave})
}

func (f *fence) completeSave() {
	if f.pendingSaveCount--; f.pendingSaveCount > 0 {
		return
	}
	for _, held := range f.held {
		f.engine.env.Send(held.address, held.envelope)
	}
	f.held = nil
}

// markStale keeps the disk from counting as intact, also after a restart.
func (f *fence) markStale() {
	f.isStale = true
	f.engine.writer.enqueueWrite(&write{invalidatesMarker: true})
	f.saveState()
}

// drawGeneration raises this replica's own generation, to at least minEra.
func (f *fence) drawGeneration(minEra uint64) {
	address := f.engine.config.Address
	own := f.generations.Find(address)
	f.generations, _ = f.generations.Merge(&consensuspb.Generation{
		Address: address, Era: max(own.GetEra(), minEra), Counter: own.GetCounter() + 1, TieBreaker: f.engine.drawID(),
	})
	f.saveState()
}

// raiseLevel restarts a recovery, whose replies were admitted at a lower level.
func (f *fence) raiseLevel(level feature.Level) {
	if level <= f.level {
		return
	}
	f.level = level
	if recovery := f.engine.recovery; recovery != nil && !recovery.isFinishing {
		f.engine.beginRecovery(recovery.reason, f.isStale)
	} else {
		f.saveState()
	}
}

// admitHeader merges the sender's generations, and reports whether both the sender and this replica are current.
func (f *fence) admitHeader(header *consensuspb.Header) bool {
	level, received := feature.Decode(header.GetFeatureLevel()), consensuspb.Generations(header.Generations)
	address := f.engine.config.Address
	f.raiseLevel(level)
	isOutdated := f.generations.Find(address).IsBelow(received.Find(address))
	isSenderCurrent := level == f.level &&
		!received.Find(header.FromAddress).IsBelow(f.generations.Find(header.FromAddress))
	var isRaised bool
	switch f.generations, isRaised = f.generations.Merge(received...); {
	case isOutdated:
		f.recordFencing()
		f.engine.beginRecovery("another machine or disk has run as this replica", true)
	case isRaised:
		f.saveState()
		f.engine.election.discardVotes()
		if recovery := f.engine.recovery; recovery != nil {
			// Each member must have stored the same generations before it answers the two rounds.
			recovery.restartRounds()
		}
	}
	return isSenderCurrent && !isOutdated
}

func (f *fence) recordFencing() {
	if now := f.engine.env.Now(); f.engine.recovery == nil {
		if now < f.repeatDeadline {
			f.alertDeadline = now + duplicateAlertDuration
		}
		f.repeatDeadline = now + duplicateAlertDuration
	}
}
