// Package checker tests a record against the five promises. It uses nothing but the record.
package checker

import (
	"fmt"
	"slices"

	"github.com/timbrel-animation/cowstore/test/faults/history"
)

// Property names what a Violation contradicts.
type Property string

// The properties. docs/internals/testing.md relates them to the promises.
const (
	Linearizable     Property = "linearizable"
	WholeVersion     Property = "whole_version"
	NoLostUpdate     Property = "no_lost_update"
	NotFreedEarly    Property = "not_freed_early"
	SpaceReturned    Property = "space_returned"
	RefusalInvisible Property = "refusal_invisible"
	OutcomeResolved  Property = "outcome_resolved"
	DocumentedError  Property = "documented_error"
	HealthAccurate   Property = "health_accurate"
	RecordComplete   Property = "record_complete"
)

// Violation is one contradiction between the record and a promise.
type Violation struct {
	Property Property `json:"property"`
	Message  string   `json:"message"`
}

// Result describes one or more records.
type Result struct {
	EventCount int         `json:"event_count"`
	Violations []Violation `json:"violations"`
	// RaceCounts says how often each Race occurred.
	RaceCounts map[Race]int `json:"race_counts"`
}

// ListMissingRaces returns those of required that never occurred.
func (r *Result) ListMissingRaces(required []Race) []Race {
	return slices.DeleteFunc(slices.Clone(required), func(race Race) bool { return r.RaceCounts[race] > 0 })
}

// AddRecord checks record, and adds the findings to r.
func (r *Result) AddRecord(record history.Record) {
	if r.RaceCounts == nil {
		r.RaceCounts = map[Race]int{}
	}
	r.EventCount += len(record.Events)
	c := &checker{Record: record, result: r}
	c.buildVersions()
	for index := range record.Events {
		c.checkEvent(&record.Events[index])
	}
	c.checkLinearizability()
	c.checkHealth()
	c.countRaces()
}

type checker struct {
	history.Record
	result      *Result
	versions    map[history.Version]*version
	transitions []*transition
}

func (c *checker) addViolation(property Property, format string, arguments ...any) {
	c.result.Violations = append(c.result.Violations, Violation{property, fmt.Sprintf(format, arguments...)})
}

func (c *checker) rejectEvent(property Property, event *history.Event, format string, arguments ...any) {
	c.addViolation(property, "kind=%d client=%d file=%d version=%d start=%s end=%s: %s", event.Kind,
		event.Client, event.File, event.Version, event.Start, event.End, fmt.Sprintf(format, arguments...))
}

func (c *checker) checkEvent(event *history.Event) {
	c.checkOutcome(event)
	if event.Kind == history.KindSpace && (event.Size > event.SpaceLimit || event.BlockCount > 0) {
		c.addViolation(SpaceReturned,
			"%s after every file was deleted, allocated_bytes=%d and block_count=%d, expected at most %d and 0",
			event.End-event.Start, event.Size, event.BlockCount, event.SpaceLimit)
	}
	if event.Version == 0 {
		return
	}
	observed := c.versions[event.Version]
	switch {
	case observed == nil || observed.file != event.File:
		c.rejectEvent(RefusalInvisible, event, "no successful commit wrote this version")
	case event.Kind == history.KindRetainedLookup:
		c.checkRetention(event, observed)
	case event.Outcome != history.OK:
	case event.Kind == history.KindLookup && event.Size != observed.content.size:
		c.rejectEvent(WholeVersion, event, "size=%d, expected %d", event.Size, observed.content.size)
	case event.Kind == history.KindRead:
		c.checkRead(event, observed.content)
	case event.Kind == history.KindAudit:
		c.checkAudit(event, observed.content)
	}
}

// checkOutcome rejects the errors that no fault justifies while one copy of each block survives.
func (c *checker) checkOutcome(event *history.Event) {
	isBlockAccess := event.Kind == history.KindRead || event.Kind == history.KindAudit
	switch {
	case event.Outcome == history.Unreadable, event.Outcome == history.NotFound && isBlockAccess:
		c.rejectEvent(NotFreedEarly, event, "a block of a version that is open under a valid lease is gone: %s", event.Error)
	case event.Outcome == history.NotFound && event.Kind == history.KindCommit:
		c.rejectEvent(NotFreedEarly, event, "a pinned base or a file that nobody removed is gone: %s", event.Error)
	case event.Outcome == history.Unknown:
		c.rejectEvent(OutcomeResolved, event, "%s", event.Error)
	case event.Outcome == history.Unexpected:
		c.rejectEvent(DocumentedError, event, "%s", event.Error)
	}
}

func (c *checker) checkRetention(event *history.Event, requested *version) {
	if event.Outcome != history.NotFound {
		return
	}
	if requested.successor == nil || event.End < requested.successor.start+c.Retention {
		c.rejectEvent(NotFreedEarly, event, "the version is gone before retention=%s has passed", c.Retention)
	}
}

func (c *checker) checkRead(event *history.Event, expected *content) {
	if size, checksum := expected.computeChecksum(event.BlockIndex); size != event.Size || checksum != event.Checksum {
		c.rejectEvent(WholeVersion, event, "block_index=%d has size=%d checksum=%08x, expected size=%d checksum=%08x",
			event.BlockIndex, event.Size, event.Checksum, size, checksum)
	}
}

func (c *checker) checkAudit(event *history.Event, expected *content) {
	for _, blockIndex := range expected.listDataBlocks() {
		if !slices.Contains(event.DataBlocks, blockIndex) {
			c.rejectEvent(WholeVersion, event, "block_index=%d is a hole, expected data", blockIndex)
		}
	}
}
