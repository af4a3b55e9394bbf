package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

const disasterEventCount = 30

// TestRandomFaults keeps a majority of the disks intact, and varies the timing. This test composes whole operations,
// and damages any number of disks: the catalog must lose nothing, or wait for trust-disk.
func TestRandomDisasters(t *testing.T) {
	runSeeds(t, runRandomDisasters, "address move", "disk replacement", "member added", "member removed", "new era",
		"rollback without marker", "wait for the operator", "witness erased", "witness replaced")
}

type disasterInjector struct {
	*faultInjector
	// hiddenRollbacks are the replicas that got an old disk and no marker.
	hiddenRollbacks []*replica
	// duplicated is one of the two machines of one replica, or nil.
	duplicated *replica
	// mayNeedOperator is true once half of the disks may have been damaged at one time.
	mayNeedOperator bool
	erasesWitnesses bool
}

func runRandomDisasters(t *testing.T, seed uint64) *world {
	return runDisastersAtLevel(t, seed, feature.SupportedLevel)
}

func runDisastersAtLevel(t *testing.T, seed uint64, level feature.Level) *world {
	w := newWorldAtLevel(t, seed, []int{3, 1, 3, 4}[seed%4], 2, level)
	d := &disasterInjector{faultInjector: newIdleInjector(w), erasesWitnesses: w.drawEvent(0.5)}
	d.requestRate, w.network.delayRate = 0.1, pickValue(w, 0, 0.01)
	w.template.MaxLogSize = pickValue(w, 1<<12, 1<<20)
	w.template.RejoinTimeout = pickValue(w, 300*time.Millisecond, 3*time.Second)
	w.startReplicas()
	// Each seed uses a random mix, so that some consist of only a few kinds of event.
	events := []func(*replica){(*replica).start, d.startAll, d.addMembers}
	for _, event := range []func(*replica){
		(*replica).kill, d.removeMember, d.losePower, d.eraseDisks, d.rollBackDisk, d.moveToOtherMachine, d.runOverride,
		d.disturbWitness, func(*replica) { d.changePartition() },
	} {
		events = append(events, slices.Repeat([]func(*replica){event}, pickValue(w, 0, 1, 1, 2))...)
	}
	for range disasterEventCount {
		d.runSteps(w.drawDuration(pickValue(w, 0, 300*time.Millisecond, 2*time.Second)))
		pickValue(w, events...)(d.pickReplica())
	}
	d.checkOutcome()
	return w
}

func (d *disasterInjector) startAll(*replica) {
	d.blockPackets(nil)
	d.startReplicas()
}

func (d *disasterInjector) addMembers(stopped *replica) {
	if d.drawEvent(0.5) && stopped != d.findLeader() {
		stopped.kill()
	}
	for _, r := range d.replicas {
		if leader := d.findLeader(); leader != nil && d.history.membership.FindByAddress(r.name) == nil {
			leader.callNode(func(node *core.Engine) { node.AddMember(r.name, r.name, d.countSuccess(r, "member added")) })
			d.runSteps(d.drawDuration(2 * time.Second))
		}
	}
}

func (d *disasterInjector) removeMember(r *replica) {
	if leader := d.findLeader(); leader != nil && d.admitFault(nil, r) {
		d.isEstablished[r.name] = false
		leader.callNode(func(node *core.Engine) { node.RemoveMember(r.name, d.countSuccess(r, "member removed")) })
	}
}

// admitFault refuses only what R14 cannot detect: a hidden rollback while no majority is intact.
func (d *disasterInjector) admitFault(damaged, removed *replica) bool {
	if d.isWithinFaultLimit(damaged, removed) {
		return true
	}
	if slices.ContainsFunc(d.hiddenRollbacks, func(r *replica) bool { return r.isDamaged && r.hasAddress() }) {
		return false
	}
	d.mayNeedOperator = true
	return true
}

func (d *disasterInjector) losePower(*replica) {
	for _, s := range d.servers {
		s.stop()
		d.schedule(d.drawDuration(time.Second), s.start)
	}
	for _, r := range d.replicas {
		r.reboot()
		d.schedule(d.drawDuration(time.Second), r.start)
	}
	d.runSteps(time.Second)
}

// eraseDisks affects the oldest machines, which may also be cut off together from those that were added later.
func (d *disasterInjector) eraseDisks(last *replica) {
	group := d.replicas[:slices.Index(d.replicas, last)+1]
	for _, r := range group {
		if r.process != nil && d.drawEvent(0.7) && d.admitFault(r, nil) {
			r.eraseDisk()
		}
	}
	if d.drawEvent(0.6) {
		d.connectOnly(group...)
	}
	d.startReplicas()
}

func (d *disasterInjector) pickImage(r *replica) diskImage {
	images := d.images[r.name]
	if len(images) == 0 {
		return r.newEmptyImage()
	}
	return pickValue(d.world, images[0], pickValue(d.world, images...))
}

func (d *disasterInjector) rollBackDisk(r *replica) {
	switch {
	case d.isWithinFaultLimit(r, nil) && d.drawEvent(0.7):
		d.hiddenRollbacks = append(d.hiddenRollbacks, r)
		d.recordEvent(r, "rollback without marker")
		r.rebootWithDisk(d.pickImage(r))
	case !r.mayNeedRecovery && d.admitFault(r, nil):
		r.replaceDisk(d.pickImage(r))
		r.start()
		d.runSteps(time.Second) // The replica stores that the marker rejected its disk.
	}
}

// moveToOtherMachine counts as a hidden rollback, because the other machine may have rebooted.
func (d *disasterInjector) moveToOtherMachine(r *replica) {
	if d.duplicated != nil {
		r = d.getReplica(d.duplicated.name)
	}
	if !d.isWithinFaultLimit(r, nil) {
		return
	}
	if d.duplicated == nil {
		d.duplicated = r.replaceMachine(pickValue(d.world, r.newEmptyImage(), d.pickImage(r)))
	} else {
		d.duplicated = r.moveAddress()
		d.duplicated.isDamaged = true
		delete(d.catchUpProposals, d.duplicated.process)
	}
	d.hiddenRollbacks = append(d.hiddenRollbacks, d.duplicated)
}

func (d *disasterInjector) disturbWitness(*replica) {
	s := pickValue(d.world, d.servers...)
	isEmpty := func(s *server) bool { return s.getStoredIndex() == 0 }
	switch {
	case d.drawEvent(0.5):
		s.stop()
		d.schedule(d.drawDuration(4*time.Second), s.start)
	case !d.erasesWitnesses:
		s.isRemoved = true
		d.addServer("rack")
		d.counts["witness replaced"]++
	case len(d.history.membership.Witnesses) == len(d.servers) && !slices.ContainsFunc(d.servers, isEmpty):
		s.restartErased()
		d.counts["witness erased"]++
	}
}

// runOverride follows the documented procedure: the replicas that will not answer are powered off first.
func (d *disasterInjector) runOverride(r *replica) {
	if r.process == nil || d.findLeader() != nil {
		return
	}
	d.blockPackets(nil)
	for _, other := range d.replicas {
		if other.process == nil {
			other.reboot()
		}
		if other.detached != nil {
			other.detached.reboot()
		}
	}
	eraCount := d.counts["new era"]
	_ = r.trustDisk(false) // It is refused if a leader appears, or too few witnesses answer.
	d.mayNeedOperator = true
	if d.counts["new era"] > eraCount {
		clear(d.isEstablished)
		clear(d.catchUpProposals)
		for _, other := range d.replicas {
			other.isDamaged = other != r
		}
	}
}

func (d *disasterInjector) checkOutcome() {
	d.network = network{}
	d.startReplicas()
	d.runSteps(10 * time.Second)
	if !slices.ContainsFunc(d.replicas, func(r *replica) bool {
		return r.getStatistics().DurableIndex > 0 && d.history.membership.FindByAddress(r.name) != nil
	}) {
		d.requireNoService(time.Second) // Only a backup is left.
		return
	}
	for _, r := range d.replicas {
		if d.findLeader() == nil && d.mayNeedOperator && d.history.membership.FindByAddress(r.name) != nil {
			r.requireAlert("catalog_disk_unverified")
			d.recordEvent(r, "wait for the operator")
			d.runOverride(r)
			d.runSteps(time.Second)
		}
	}
	d.checkLiveness()
}
