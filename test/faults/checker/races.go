package checker

import (
	"sort"
	"time"

	"github.com/timbrel-animation/cowstore/test/faults/history"
)

// Race names an interleaving in which a promise is at risk. A run without it says nothing about that risk.
type Race = string

// The races. docs/internals/testing.md describes each one.
const (
	LookupDuringCommit     Race = "lookup_during_commit"
	LookupDuringMultiFile  Race = "lookup_during_multi_file_commit"
	CommitConflict         Race = "commit_conflict"
	MergeOntoNewerVersion  Race = "merge_onto_newer_version"
	CombinedMerges         Race = "combined_merges"
	CloneOfSweptSource     Race = "clone_of_swept_source"
	UploadPendingOverSweep Race = "upload_pending_over_sweep"
	ReadOfSweptVersion     Race = "read_of_swept_version"
	RetainedLookup         Race = "retained_lookup"
	LeaseExpiry            Race = "lease_expiry"
	NoQuorum               Race = "no_quorum"
	UnknownThenCommitted   Race = "unknown_then_committed"
	UnknownThenRefused     Race = "unknown_then_refused"
	MovedAppend            Race = "moved_append"
	Overload               Race = "overload"
)

// RequiredRaces are those that a run of random faults must produce. MovedAppend and Overload are only counted.
var RequiredRaces = []Race{
	LookupDuringCommit, LookupDuringMultiFile, CommitConflict, MergeOntoNewerVersion, CombinedMerges, CloneOfSweptSource,
	UploadPendingOverSweep, ReadOfSweptVersion, RetainedLookup, LeaseExpiry, NoQuorum, UnknownThenCommitted,
	UnknownThenRefused,
}

// collections are the KindCollection events of a record. One goroutine makes them, so they are in order of time.
type collections []*history.Event

// hasWholeCycle reports whether some GC cycle certainly began after start and was swept before end.
func (events collections) hasWholeCycle(start, end time.Duration) bool {
	first := sort.Search(len(events), func(index int) bool { return events[index].Start >= start })
	last := sort.Search(len(events), func(index int) bool { return events[index].End > end }) - 1
	return first < last && events[last].SweptCycle > events[first].BegunCycle
}

type raceCounter struct {
	*checker
	collections collections
}

func (c *checker) countRaces() {
	counter := raceCounter{checker: c}
	for index := range c.Events {
		if event := &c.Events[index]; event.Kind == history.KindCollection {
			counter.collections = append(counter.collections, event)
		}
	}
	for index := range c.Events {
		counter.countEvent(&c.Events[index])
	}
	for _, written := range c.versions {
		counter.countIf(CombinedMerges, len(written.changes) > 1)
	}
}

func (c raceCounter) countIf(race Race, hasOccurred bool) {
	if hasOccurred {
		c.result.RaceCounts[race]++
	}
}

func (c raceCounter) countEvent(event *history.Event) {
	c.countIf(CommitConflict, event.Outcome == history.Conflict)
	c.countIf(LeaseExpiry, event.Outcome == history.LeaseExpired)
	c.countIf(NoQuorum, event.Outcome == history.NoQuorum)
	c.countIf(Overload, event.Outcome == history.Overloaded)
	c.countIf(UnknownThenCommitted, event.WasUnknown && event.Outcome == history.OK)
	c.countIf(UnknownThenRefused, event.WasUnknown && event.Outcome == history.Aborted)
	if event.Outcome != history.OK {
		return
	}
	observed := c.versions[event.Version]
	switch {
	case event.Kind == history.KindCommit:
		c.countCommit(event)
	case observed == nil || observed.successor == nil:
	case event.Kind == history.KindRead:
		c.countIf(ReadOfSweptVersion, c.isProtectedOnlyByPin(observed, event.Start))
	case event.Kind == history.KindRetainedLookup:
		c.countIf(RetainedLookup, observed.successor.end < event.Start)
	case event.Kind == history.KindLookup:
		for _, commit := range []*transition{observed.creator, observed.successor} {
			isConcurrent := commit.start < event.End && event.Start < commit.end
			c.countIf(LookupDuringCommit, isConcurrent)
			c.countIf(LookupDuringMultiFile, isConcurrent && len(commit.changes) > 1)
		}
	}
}

func (c raceCounter) countCommit(event *history.Event) {
	c.countIf(UploadPendingOverSweep, event.UploadEnd > 0 && c.collections.hasWholeCycle(event.UploadEnd, event.Start))
	for _, change := range event.Changes {
		c.countIf(MergeOntoNewerVersion,
			change.Mode == history.ModeMerge && c.versions[change.Version].previous != change.Base)
		c.countIf(MovedAppend, len(change.Writes) > 0 && change.Writes[0].Shift != 0)
		c.countIf(CloneOfSweptSource,
			change.Mode == history.ModeCreate && c.isProtectedOnlyByPin(c.versions[change.Base], event.Start))
	}
}

// isProtectedOnlyByPin reports whether a whole GC cycle ran between the end of the version's retention and useTime.
func (c raceCounter) isProtectedOnlyByPin(used *version, useTime time.Duration) bool {
	return used != nil && used.successor != nil && c.collections.hasWholeCycle(used.successor.end+c.Retention, useTime)
}
