package simulation

import (
	"flag"
	"fmt"
	"maps"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
)

const (
	faultDuration    = 10 * time.Second
	stepInterval     = 25 * time.Millisecond
	defaultSeedCount = 100
)

var (
	seedCount = flag.Uint64("seeds", defaultSeedCount, "the number of seeds of each random test")
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of each random test")
)

func TestRandomFaults(t *testing.T) {
	runSeeds(t, runRandomFaults, "EIO", "ENOSPC", "corruption", "disk replacement", "follower read", "leadership transfer",
		"log copy", "member added", "member removed", "proposal with unknown outcome", "read acknowledged", "reboot",
		"rejoin", "snapshot", "reserved index")
}

func runSeeds(t *testing.T, runSeed func(*testing.T, uint64) *world, expectedEvents ...string) {
	totals := map[string]uint64{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			defer func() {
				if failure := recover(); failure != nil {
					t.Fatalf("panic: %v\n%s", failure, debug.Stack())
				}
			}()
			for name, count := range runSeed(t, seed).counts {
				totals[name] += count
			}
		})
	}
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%10d %s", totals[name], name)
	}
	if *seedCount < defaultSeedCount {
		return
	}
	for _, name := range expectedEvents {
		require.Positive(t, totals[name], "no run had the event %q", name)
	}
}

func TestSeedReproducesItsRun(t *testing.T) {
	for seed := range uint64(14) {
		runSeed := []func(*testing.T, uint64) *world{runRandomFaults, runRandomDisasters}[seed/10]
		first, second := runSeed(t, seed), runSeed(t, seed)
		require.Equal(t, first.eventCount, second.eventCount)
		require.Equal(t, first.history.hashes, second.history.hashes)
		require.Equal(t, first.counts, second.counts)
	}
}

// faultInjector holds the rates of one seed. Unless noted, each is a probability per step.
type faultInjector struct {
	*world
	requestRate, partitionRate, crashRate, groupRebootRate, conditionRate, operatorRate float64
	// These are probabilities per crash.
	rebootRate, damageRate float64
	// targetedCrashRate is the probability of a crash just after a vote, a poll reply or an image transfer.
	targetedCrashRate float64
	maxDowntime       time.Duration

	images map[string][]diskImage
	// isEstablished holds the replicas that have been voters, and whose removal was never requested.
	isEstablished map[string]bool
	// catchUpProposals holds a proposal that was made after each process had finished its recovery.
	catchUpProposals map[*process]*request
}

func runRandomFaults(t *testing.T, seed uint64) *world {
	memberCount, spareCount := []int{3, 5, 3, 5, 3, 1, 4}[seed%7], []int{0, 0, 2}[seed%3]
	w := newWorld(t, seed, memberCount, spareCount)
	w.reservationInterval = []uint32{0, 5}[seed%2]
	injector := newFaultInjector(w)
	w.startReplicas()
	injector.runSteps(faultDuration)
	w.checkLiveness()
	for _, r := range w.replicas {
		r.kill()
	}
	return w
}

func newIdleInjector(w *world) *faultInjector {
	return &faultInjector{
		world: w, images: map[string][]diskImage{}, isEstablished: map[string]bool{},
		catchUpProposals: map[*process]*request{},
	}
}

func newFaultInjector(w *world) *faultInjector {
	f := newIdleInjector(w)
	f.requestRate = pickValue(w, 0.1, 0.5, 0.8)
	f.partitionRate = pickValue(w, 0, 0.02, 0.06)
	f.crashRate = pickValue(w, 0.005, 0.03, 0.1)
	f.groupRebootRate = pickValue(w, 0, 0, 0.004)
	f.conditionRate = pickValue(w, 0, 0.02, 0.08)
	f.operatorRate = pickValue(w, 0.005, 0.05)
	f.rebootRate = pickValue(w, 0.05, 0.5)
	f.damageRate = pickValue(w, 0, 0.3, 0.9)
	f.targetedCrashRate = pickValue(w, 0, 0.02, 0.2)
	f.maxDowntime = pickValue(w, 10*time.Millisecond, 300*time.Millisecond, 2*time.Second)
	w.network = network{
		lossRate: pickValue(w, 0, 0.02, 0.15), duplicateRate: pickValue(w, 0, 0.1), delayRate: pickValue(w, 0.01, 0.1, 0.3),
		voteDelayRate: pickValue(w, 0, 0.6), observe: f.observePacket,
	}
	w.template.MaxLogSize, w.template.MaxMessageSize = pickValue(w, 1<<9, 1<<12, 1<<20), pickValue[uint64](w, 1, 1<<20)
	w.template.GetCatchUpLogSize = func() int { return 8 * w.template.MaxLogSize }
	w.template.RejoinTimeout = pickValue(w, 0, 300*time.Millisecond, 3*time.Second)
	return f
}

func (f *faultInjector) pickReplica() *replica {
	if leader := f.findLeader(); leader != nil && f.drawEvent(0.3) {
		return leader
	}
	return pickValue(f.world, f.replicas...)
}

func (f *faultInjector) runSteps(duration time.Duration) {
	for deadline := f.now + duration; f.now < deadline; f.runFor(stepInterval) {
		f.runStep()
	}
}

func (f *faultInjector) runStep() {
	for _, r := range f.replicas {
		// Every replica that believes that it leads gets requests, so a deposed leader does too.
		for (r.getStatistics().IsLeader || f.drawEvent(0.05)) && f.drawEvent(f.requestRate) {
			f.propose(r, nil)
			f.read(r)
		}
		if f.drawEvent(f.requestRate) {
			f.read(r)
		}
		f.trackCatchUp(r)
		if f.drawEvent(0.02) {
			f.images[r.name] = append(f.images[r.name], r.copyImage())
		}
	}
	if f.drawEvent(f.partitionRate) {
		f.changePartition()
	}
	if f.drawEvent(f.crashRate) {
		f.crashReplica(f.pickReplica())
	}
	if f.drawEvent(f.conditionRate) {
		f.changeConditions(f.pickReplica())
	}
	if leader := f.findLeader(); leader != nil && f.drawEvent(f.operatorRate) {
		leader.callNode(f.runOperatorCommand)
	}
	if f.drawEvent(f.groupRebootRate) {
		for _, r := range f.replicas {
			f.crashReplica(r)
			r.reboot()
		}
	}
}

// trackCatchUp ends a replica's damage once it is a voter that has applied a proposal made after its recovery.
func (f *faultInjector) trackCatchUp(r *replica) {
	if _, found := f.isEstablished[r.name]; !found && f.history.membership.FindByAddress(r.name).IsVoter() {
		f.isEstablished[r.name] = true
	}
	proposal, leader := f.catchUpProposals[r.process], f.findLeader()
	switch {
	case !r.isDamaged || r.process == nil || r.getStatistics().IsRecovering:
	case proposal != nil && proposal.index != 0:
		r.isDamaged = !f.hasCaughtUp(r, proposal.index)
	case leader != nil:
		f.catchUpProposals[r.process] = f.propose(leader, nil)
	}
}

func (f *faultInjector) observePacket(p packet) {
	isTarget := p.hasType(raftpb.MsgVote, raftpb.MsgVoteResp) || p.isImageTransfer() ||
		p.Header.GetPollReply().GetNonce() != 0 && f.drawEvent(0.1)
	if isTarget && f.drawEvent(f.targetedCrashRate) {
		f.schedule(f.drawDuration(3*syncLatency), func() { f.crashReplica(p.from) })
	}
}

func (f *faultInjector) crashReplica(r *replica) {
	pickValue(f.world, r.kill, r.dropUnsyncedWrites)()
	if f.drawEvent(f.rebootRate) {
		r.reboot()
	}
	if f.drawEvent(f.damageRate) && f.isWithinFaultLimit(r, nil) {
		f.damageDisk(r)
	}
	f.schedule(f.drawDuration(f.maxDowntime), r.start)
}

// isWithinFaultLimit reports whether the damaged disks stay a minority if damaged loses its disk and removed leaves.
func (f *faultInjector) isWithinFaultLimit(damaged, removed *replica) bool {
	memberCount, damagedCount := 0, 0
	for _, r := range f.replicas {
		if f.isEstablished[r.name] && r != removed {
			memberCount++
		}
		if r.isDamaged || r == damaged {
			damagedCount++
		}
	}
	return 2*damagedCount < memberCount
}

func (f *faultInjector) damageDisk(r *replica) {
	images := f.images[r.name]
	switch kind := f.random.IntN(4); {
	case kind == 0 || len(images) == 0:
		r.eraseDisk()
	case kind == 1:
		r.replaceDisk(r.diskImage)
		if names, _ := r.disk.List(""); len(names) > 0 {
			r.disk.FlipBit(pickValue(f.world, names...), f.random.IntN(1024))
			f.recordEvent(r, "corruption")
		}
	default:
		r.replaceDisk(pickValue(f.world, images[len(images)-1], pickValue(f.world, images...)))
	}
}

func (f *faultInjector) changeConditions(r *replica) {
	end := f.now + f.drawDuration(2500*time.Millisecond)
	delay := pickValue(f.world, 0, 0, 10*time.Millisecond, 50*time.Millisecond, 500*time.Millisecond)
	name := pickValue(f.world, "pause", "disk stall", "apply stall", "full disk", "slow disk", "slow link", "failing disk")
	switch name {
	case "pause":
		r.pauseEnd = end
	case "disk stall":
		r.stallEnd = end
	case "apply stall":
		r.isApplyStalled = true
		f.schedule(end-f.now, func() { r.isApplyStalled = false })
	case "full disk":
		r.fullEnd = end
	case "slow disk":
		r.syncDelay = delay
	case "slow link":
		r.sendDelay = delay / 2
	case "failing disk":
		r.operationsUntilFailure = 1 + f.random.IntN(20)
	}
	f.recordEvent(r, name)
}

// changePartition heals the network, delivers some of the blocked packets late, and may cut links in either direction.
func (f *faultInjector) changePartition() {
	type link struct{ from, to *replica }
	isCut, isolated, sides := map[link]bool{}, f.pickReplica(), f.random.Uint32()
	shape := pickValue(f.world, "none", "none", "split", "links", "isolation", "inbound", "outbound")
	for fromIndex, from := range f.replicas {
		for toIndex, to := range f.replicas {
			isCut[link{from, to}] = map[string]bool{
				"split": sides>>fromIndex&1 != sides>>toIndex&1, "links": f.drawEvent(0.25),
				"isolation": from == isolated || to == isolated, "inbound": to == isolated, "outbound": from == isolated,
			}[shape]
		}
	}
	f.recordEvent(isolated, "partition: "+shape)
	blocked := f.blockPackets(func(p packet) bool { return isCut[link{p.from, p.to}] })
	f.deliverPackets(slices.DeleteFunc(blocked, func(packet) bool { return f.drawEvent(0.7) }))
}

func (f *faultInjector) countSuccess(r *replica, eventName string) func(error) {
	return func(err error) {
		if err == nil {
			f.recordEvent(r, eventName)
		}
	}
}

func (f *faultInjector) runOperatorCommand(leader *core.Engine) {
	if f.now >= faultDuration {
		return
	}
	r := pickValue(f.world, f.replicas...)
	switch {
	case f.history.membership.FindByAddress(r.name) == nil:
		leader.AddMember(r.name, r.name, f.countSuccess(r, "member added"))
	case f.drawEvent(0.15) && f.isWithinFaultLimit(nil, r):
		f.isEstablished[r.name] = false
		leader.RemoveMember(r.name, f.countSuccess(r, "member removed"))
	default:
		leader.TransferLeadership()
	}
}

// checkLiveness ends the faults. Every member must then become a voter, and a majority must restart by itself.
func (w *world) checkLiveness() {
	w.network = network{}
	for _, r := range w.replicas {
		r.conditions = conditions{}
	}
	w.runFor(4500 * time.Millisecond) // Every delayed packet arrives, and every crashed replica starts.
	w.commitWithin(livenessTimeout)
	var members []*replica
	for _, r := range w.replicas {
		if w.history.membership.FindByAddress(r.name) != nil {
			members = append(members, r)
		}
	}
	w.requireProgress(members...)
	w.requireProgress(members...)
	majority := members[:len(members)/2+1]
	for _, r := range w.replicas {
		r.dropUnsyncedWrites()
	}
	for _, r := range majority {
		r.start()
	}
	w.requireProgress(majority...)
}
