package simulation

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/test/simulation/virtual"
)

// maxRollbackDuration keeps a rollback within grace_period, so that every version that it restores has its blocks.
const maxRollbackDuration = 30 * time.Minute

func (s *simulation) listCatalogHosts() (hosts []*host) {
	for _, catalog := range s.catalogs {
		hosts = append(hosts, &catalog.host)
	}
	return hosts
}

func (f *fault) pickCatalogs(count int) (picked []*catalogHost) {
	for _, candidate := range f.pickHosts(f.listCatalogHosts(), count) {
		picked = append(picked, f.findCatalog(candidate.name))
	}
	return picked
}

// killCatalog ends a process without a reboot, so its restart marker stays valid.
func (f *fault) killCatalog() bool {
	return f.restartHosts(f.pickHosts(f.listCatalogHosts(), 1), (*host).killProcess, f.drawOutage())
}

func (s *simulation) transferLeadership() (hasLeader bool) {
	for _, catalog := range s.catalogs {
		if r := catalog.replica; r.servingTerm != 0 && r.process.IsRunning() {
			hasLeader = true
			r.submitInput(func() { r.engine.TransferLeadership() })
		}
	}
	return hasLeader
}

func (f *fault) slowCatalogDisks() bool {
	latency := f.DrawDuration(100*time.Millisecond, time.Minute)
	targets := f.pickCatalogs(1 + f.Random.IntN(len(f.catalogs)))
	for _, target := range targets {
		slowed := target.replica
		slowed.diskLatency += latency
		defer func() { slowed.diskLatency -= latency }()
	}
	f.holdFault(f.drawRuleDuration())
	return len(targets) > 0
}

func (s *simulation) hasCatalogDamage() bool {
	return s.isDamagingCatalog || slices.ContainsFunc(s.catalogs, (*catalogHost).isDamaged)
}

// isMinority reports whether a majority of the voters stays intact without victims, also after the pending removal.
func (s *simulation) isMinority(victims []*catalogHost) bool {
	voters := s.oracle.log.membership.ListNames(func(member *consensuspb.Member) bool {
		return member.IsVoter() && member.Name != s.leavingCatalog
	})
	return 2*countMatches(victims, (*catalogHost).isMember) < len(voters)
}

// findHighestMember returns the member that has applied the most entries, apart from excluded, or nil.
func (s *simulation) findHighestMember(excluded []*catalogHost) (highest *catalogHost) {
	for _, catalog := range s.catalogs {
		if catalog.isMember() && !slices.Contains(excluded, catalog) &&
			(highest == nil || catalog.disk.appliedIndex > highest.disk.appliedIndex) {
			highest = catalog
		}
	}
	return highest
}

// isolateCatalogs disconnects every replica but connected from all hosts.
func (f *fault) isolateCatalogs(connected []*catalogHost, duration time.Duration) {
	isIsolated := map[string]bool{}
	for _, catalog := range f.catalogs {
		isIsolated[catalog.name] = !slices.Contains(connected, catalog)
	}
	f.applyPartition(duration, func(packet virtual.Packet) bool {
		return isIsolated[packet.Source] || isIsolated[packet.Destination]
	})
}

// pickVictims returns random replicas, or those that the configuration of one replica lists.
func (f *fault) pickVictims() []*catalogHost {
	if f.DrawBool(0.5) {
		return f.pickCatalogs(1 + f.Random.IntN(len(f.catalogs)/2+1))
	}
	return f.catalogs[:len(pickRandom(f.Random, f.catalogs...).peers)]
}

// damageCatalogDisks gives any number of replicas an old or empty disk, often while the others are unreachable.
func (f *fault) damageCatalogDisks() bool {
	victims := f.pickVictims()
	if isAdmitted, _ := f.admitCatalogDamage(victims); isAdmitted && f.DrawBool(0.7) {
		f.control.Go(func() { f.isolateCatalogs(victims, f.DrawDuration(5*time.Minute, 30*time.Minute)) })
		f.holdFault(f.DrawDuration(time.Second, 10*time.Minute))
	}
	isAdmitted, mayReboot := f.admitCatalogDamage(victims)
	if !isAdmitted {
		return false
	}
	f.isDamagingCatalog, f.mayNeedOverride = true, !f.isMinority(victims)
	f.countEventIf(f.mayNeedOverride, eventMajorityDamaged)
	isRebooted, usesOldestDisks := mayReboot && f.DrawBool(0.7), f.DrawBool(0.5)
	for _, victim := range victims {
		victim.isReserved = true
		f.replaceCatalogDisk(victim, f.pickOldDisk(victim, usesOldestDisks), isRebooted)
	}
	// A reboot before a replica has stored that its marker rejected the disk would hide the rollback.
	f.control.Sleep(5 * time.Minute)
	for _, victim := range victims {
		victim.isReserved = false
	}
	f.isDamagingCatalog = false
	return true
}

// admitCatalogDamage refuses a loss that only a backup could repair. mayReboot is false if entries would be lost.
func (f *fault) admitCatalogDamage(victims []*catalogHost) (isAdmitted, mayReboot bool) {
	isReserved := func(victim *catalogHost) bool { return victim.isReserved }
	log, survivor := f.oracle.log, f.findHighestMember(victims)
	switch {
	case len(victims) == 0 || slices.ContainsFunc(victims, isReserved) || f.hasCatalogDamage() || survivor == nil:
		return false, false
	case f.isMinority(victims):
		return true, true
	}
	index := survivor.disk.appliedIndex
	return index >= max(log.irrevocableIndex, log.firstWitnessIndex) &&
		log.entries[log.lastIndex].applyTime-log.entries[index].applyTime < maxRollbackDuration, index == log.lastIndex
}

// pickOldDisk returns an empty disk, or a copy of an old one.
func (f *fault) pickOldDisk(target *catalogHost, isOldest bool) *catalogDisk {
	switch {
	case len(target.oldDisks) == 0 || f.DrawBool(0.3):
		return newCatalogDisk()
	case isOldest:
		return target.oldDisks[0].copyDisk(f.Random)
	}
	return pickRandom(f.Random, target.oldDisks...).copyDisk(f.Random)
}

// replaceCatalogDisk keeps the marker if nothing else can reveal the rollback of a majority, which is R14's condition.
func (f *fault) replaceCatalogDisk(target *catalogHost, replacement *catalogDisk, isRebooted bool) {
	isWitnessed := replacement.appliedIndex+1 < f.oracle.log.witnessedIndex && len(f.oracle.storage.damages) == 0
	needsMarker := f.mayNeedOverride && !isWitnessed
	if needsMarker && !target.hasOpenedLog {
		replacement = newCatalogDisk() // The machine is powered off, so an old disk would be undetectable.
	}
	if isRebooted && !needsMarker {
		f.countEventIf(replacement.appliedIndex > 0, eventRollbackWithoutMarker)
		target.cutPower()
	} else {
		target.killProcess()
	}
	f.logf("%s gets a disk with applied_index=%d", target.name, replacement.appliedIndex)
	target.disk, target.damageIndex = replacement, f.oracle.log.lastIndex
	target.startProcess()
}

// replaceCatalogMachine gives the address of a frozen or stopped machine to a spare. The original returns later.
func (f *fault) replaceCatalogMachine() bool {
	victims := f.pickCatalogs(1)
	if len(victims) == 0 || f.hasCatalogDamage() || !f.isMinority(victims) ||
		victims[0].disk.appliedIndex < f.oracle.log.firstWitnessIndex {
		return false
	}
	target, original, isFrozen := victims[0], victims[0].catalogMachine, f.DrawBool(0.5)
	f.isDamagingCatalog, f.mayNeedOverride, target.isReserved = true, false, true
	target.setPaused(true)
	target.catalogMachine = catalogMachine{disk: f.pickOldDisk(target, false), markers: vfs.NewMem()}
	target.startProcess()
	f.holdFault(f.drawOutage())
	target.cutPower()
	target.catalogMachine, target.process, target.damageIndex = original, original.replica.process, f.oracle.log.lastIndex
	if isFrozen {
		f.network.Listen(target.process, original.replica.mux)
		target.setPaused(false)
	} else {
		target.killProcess()
		target.startProcess()
	}
	// A target that was no member may have become one of two voters.
	f.isDamagingCatalog, f.mayNeedOverride, target.isReserved = false, !f.isMinority(victims), false
	return true
}
