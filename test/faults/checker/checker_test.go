package checker

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/cli/synthetic"
	"github.com/timbrel-animation/cowstore/test/faults/history"
)

const (
	blockSize              = 64
	fileA     history.File = 2
	fileB     history.File = 3
)

var (
	original = synthetic.Write{Seed: 1, Length: 4 * blockSize}
	patch0   = synthetic.Write{Seed: 2, Offset: 5, Length: 10}
	patch1   = synthetic.Write{Seed: 3, Offset: blockSize, Length: 10}
	patch2   = synthetic.Write{Seed: 4, Offset: 2 * blockSize, Length: 10}
	refused  = synthetic.Write{Seed: 5, Offset: 30, Length: 10}
)

// eventsByName is a record in a form that a test can change.
type eventsByName map[string]*history.Event

func newCommit(start, end time.Duration, changes ...history.Change) *history.Event {
	return &history.Event{Kind: history.KindCommit, Start: start, End: end, Changes: changes}
}

func newChange(
	file history.File, mode history.Mode, base, result history.Version, writes ...synthetic.Write,
) history.Change {
	return history.Change{File: file, Mode: mode, Base: base, Version: result, Writes: writes}
}

func newLookup(start time.Duration, file history.File, result history.Version) *history.Event {
	return &history.Event{
		Kind: history.KindLookup, Start: start, End: start + 1, File: file, Version: result, Size: original.Length,
	}
}

func newRead(opened history.Version, blockIndex, size int64, writes ...synthetic.Write) *history.Event {
	data := make([]byte, size)
	_, _ = synthetic.Content(writes).ReadAt(data, blockIndex*blockSize)
	return &history.Event{
		Kind: history.KindRead, Start: 800, End: 801, File: fileA, Version: opened,
		BlockIndex: blockIndex, Size: size, Checksum: history.ComputeChecksum(data),
	}
}

// newValidEvents creates two files, edits both, combines two merges, truncates, and deletes them.
func newValidEvents() eventsByName {
	events := eventsByName{
		"create": newCommit(0, 10, newChange(fileA, history.ModeCreate, 0, 1, original),
			newChange(fileB, history.ModeCreate, 0, 2, original)),
		"edit both": newCommit(20, 30, newChange(fileA, history.ModeStrict, 1, 3, patch0),
			newChange(fileB, history.ModeStrict, 2, 4, patch0)),
		"old lookup":    newLookup(22, fileB, 2),
		"new lookup":    newLookup(24, fileA, 3),
		"merge 1":       newCommit(40, 50, newChange(fileA, history.ModeMerge, 1, 5, patch1)),
		"merge 2":       newCommit(45, 55, newChange(fileA, history.ModeMerge, 3, 5, patch2)),
		"refused merge": newCommit(60, 70, newChange(fileA, history.ModeMerge, 5, 0, refused)),
		"truncate": newCommit(80, 90, history.Change{
			File: fileA, Mode: history.ModeMerge, Base: 5, Version: 7, TruncatedSize: 2*blockSize + 5,
		}),
		"retained": {Kind: history.KindRetainedLookup, Start: 50, End: 51, File: fileA, Version: 1},
		"expired": {
			Kind: history.KindRetainedLookup, Start: 120, End: 121, File: fileA, Version: 1, Outcome: history.NotFound,
		},
		"cycle 1":        {Kind: history.KindCollection, Start: 200, End: 201, BegunCycle: 1},
		"cycle 2":        {Kind: history.KindCollection, Start: 300, End: 301, BegunCycle: 2, SweptCycle: 2},
		"old read":       newRead(1, 0, blockSize, original),
		"merged read":    newRead(5, 1, blockSize, original, patch1),
		"truncated read": newRead(7, 2, 5, original, patch2),
		"audit": {
			Kind: history.KindAudit, Start: 810, End: 820, File: fileA, Version: 7, DataBlocks: []int64{0, 1, 2},
		},
		"remove": newCommit(900, 910, newChange(fileA, history.ModeRemove, 0, 7),
			newChange(fileB, history.ModeRemove, 0, 4)),
		"absent": {Kind: history.KindLookup, Start: 920, End: 921, File: fileA, Outcome: history.NotFound},
		"space":  {Kind: history.KindSpace, Start: 930, End: 990, Size: 100, SpaceLimit: 100},
	}
	events["refused merge"].Outcome, events["refused merge"].WasUnknown = history.Aborted, true
	return events
}

func checkEvents(events eventsByName, others ...history.Event) (result Result) {
	record := history.Record{Header: history.Header{BlockSize: blockSize, Retention: 100}, Events: others}
	for _, event := range events {
		record.Events = append(record.Events, *event)
	}
	slices.SortFunc(record.Events, func(a, b history.Event) int { return int(a.End - b.End) })
	result.AddRecord(record)
	return result
}

func TestValidRecordPassesAndItsRacesAreCounted(t *testing.T) {
	result := checkEvents(newValidEvents())
	require.Empty(t, result.Violations)
	require.Equal(t, map[Race]int{
		LookupDuringCommit: 2, LookupDuringMultiFile: 2, MergeOntoNewerVersion: 1, CombinedMerges: 1,
		ReadOfSweptVersion: 2, RetainedLookup: 1, UnknownThenRefused: 1,
	}, result.RaceCounts)
	require.Equal(t, []Race{NoQuorum}, result.ListMissingRaces([]Race{CombinedMerges, NoQuorum}))
}

func TestInvalidRecordsAreRejected(t *testing.T) {
	for _, test := range []struct {
		name     string
		expected Property
		change   func(eventsByName)
	}{
		{"stale lookup", Linearizable, func(e eventsByName) { e["added"] = newLookup(32, fileA, 1) }},
		{"lookup goes back during a commit", Linearizable, func(e eventsByName) { e["added"] = newLookup(27, fileA, 1) }},
		{"half of a multi-file commit", Linearizable, func(e eventsByName) { e["added"] = newLookup(27, fileB, 2) }},
		{"version before its commit", Linearizable, func(e eventsByName) { e["added"] = newLookup(12, fileA, 3) }},
		{"file disappears", Linearizable, func(e eventsByName) { e["absent"].Start, e["absent"].End = 500, 501 }},
		{"deleted file returns", Linearizable, func(e eventsByName) { e["added"] = newLookup(950, fileB, 4) }},
		{"acknowledged commit is lost", Linearizable, func(e eventsByName) { e["remove"].Changes[1].Version = 2 }},
		{"version ID is reused", Linearizable, func(e eventsByName) {
			e["added"] = newCommit(95, 96, newChange(fileB, history.ModeStrict, 4, 7))
		}},
		{"merge joins an earlier version", Linearizable, func(e eventsByName) { e["merge 2"].Start = 52 }},
		{"block of another version", WholeVersion, func(e eventsByName) {
			e["old read"] = newRead(1, 0, blockSize, original, patch0)
		}},
		{"acknowledged merge is missing", WholeVersion, func(e eventsByName) {
			e["merged read"] = newRead(5, 1, blockSize, original)
		}},
		{"refused merge is included", WholeVersion, func(e eventsByName) {
			e["added"] = newRead(7, 0, blockSize, original, patch0, refused)
		}},
		{"read past the truncation", WholeVersion, func(e eventsByName) {
			e["added"] = newRead(7, 2, blockSize, original, patch2)
		}},
		{"wrong size", WholeVersion, func(e eventsByName) { e["new lookup"].Size++ }},
		{"data became a hole", WholeVersion, func(e eventsByName) { e["audit"].DataBlocks = []int64{0, 2} }},
		{"strict commit on a stale base", NoLostUpdate, func(e eventsByName) {
			e["truncate"].Changes[0] = newChange(fileA, history.ModeStrict, 3, 7)
		}},
		{"merge over a newer block", NoLostUpdate, func(e eventsByName) {
			e["merge 1"].Changes[0].Writes = synthetic.Content{refused}
		}},
		{"combined merges overlap", NoLostUpdate, func(e eventsByName) {
			e["merge 2"].Changes[0].Writes[0].Offset = blockSize + 20
		}},
		{"truncation removes a newer block", NoLostUpdate, func(e eventsByName) { e["truncate"].Changes[0].Base = 3 }},
		{"block of an open version is gone", NotFreedEarly, func(e eventsByName) {
			e["old read"].Outcome = history.Unreadable
		}},
		{"pinned base is purged", NotFreedEarly, func(e eventsByName) { e["refused merge"].Outcome = history.NotFound }},
		{"retention is cut short", NotFreedEarly, func(e eventsByName) { e["retained"].Outcome = history.NotFound }},
		{"version of a refused commit", RefusalInvisible, func(e eventsByName) { e["added"] = newLookup(75, fileA, 6) }},
		{"space does not return", SpaceReturned, func(e eventsByName) { e["space"].Size++ }},
		{"one block leaks", SpaceReturned, func(e eventsByName) { e["space"].BlockCount = 1 }},
		{"outcome stays unknown", OutcomeResolved, func(e eventsByName) { e["refused merge"].Outcome = history.Unknown }},
		{"undocumented error", DocumentedError, func(e eventsByName) { e["old read"].Outcome = history.Unexpected }},
		{"record ends early", RecordComplete, func(e eventsByName) { delete(e, "remove") }},
	} {
		t.Run(test.name, func(t *testing.T) {
			events := newValidEvents()
			test.change(events)
			var properties []Property
			for _, violation := range checkEvents(events).Violations {
				properties = append(properties, violation.Property)
			}
			require.Contains(t, properties, test.expected)
		})
	}
}

func TestMovedAppendMustStartAtTheEndOfTheFile(t *testing.T) {
	first := synthetic.Write{Seed: 6, Offset: original.Length, Length: 10}
	checkAppends := func(shift int64, allowsGrowth bool) Result {
		moved := synthetic.Write{Seed: 7, Offset: original.Length + shift, Length: 20, Shift: shift}
		events := newValidEvents()
		events["append"] = newCommit(100, 115, newChange(fileB, history.ModeMerge, 4, 8, first))
		events["moved append"] = newCommit(100, 110, newChange(fileB, history.ModeMerge, 4, 8, moved))
		events["moved append"].Changes[0].AllowsGrowth = allowsGrowth
		events["remove"].Changes[1].Version = 8
		return checkEvents(events)
	}
	valid := checkAppends(first.Length, true)
	require.Empty(t, valid.Violations)
	require.Equal(t, 1, valid.RaceCounts[MovedAppend])
	for _, invalid := range []Result{
		checkAppends(first.Length-1, true), checkAppends(first.Length+1, true), checkAppends(first.Length, false),
	} {
		require.Len(t, invalid.Violations, 1)
		require.Equal(t, NoLostUpdate, invalid.Violations[0].Property)
	}
}

// An outage makes all waiting calls concurrent. A search that backtracked over them would reach its timeout.
func TestThousandsOfConcurrentLookupsAreOrdered(t *testing.T) {
	var lookups []history.Event
	for index := range 3000 {
		lookup := newLookup(21, fileA, []history.Version{5, 3, 1}[index%3])
		lookup.End = 500
		lookups = append(lookups, *lookup)
	}
	require.Empty(t, checkEvents(newValidEvents(), lookups...).Violations)
}
