package checker

import (
	"maps"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/timbrel-animation/cowstore/test/faults/history"
)

// searchTimeout bounds the search of one group. A valid history needs no backtracking,
// so only an invalid one reaches it.
const searchTimeout = 20 * time.Second

// groupState is the model's state: one register for each file of a group, so that a multi-file commit is one step.
type groupState [history.GroupSize]struct {
	version history.Version
	// observationCount is the number of observations of version that have been linearized.
	observationCount int
}

// access requires a file to be at one version and leaves it at another. It is an observation if they are equal.
type access struct {
	file          history.File
	before, after history.Version
}

// newModel returns the sequential specification. A version never recurs, so it may be replaced only after all of its
// observations. Stating that rejects no valid order, and keeps the search linear when an outage makes thousands of
// calls concurrent.
func newModel(observationCounts map[history.Version]int) porcupine.Model {
	return porcupine.Model{
		Init: func() any { return groupState{} },
		Step: func(current, input, _ any) (bool, any) {
			state := current.(groupState)
			for _, step := range input.([]access) {
				register := &state[step.file%history.GroupSize]
				switch {
				case register.version != step.before:
					return false, current
				case step.after == step.before:
					register.observationCount++
				case step.before != 0 && register.observationCount < observationCounts[step.before]:
					return false, current
				default:
					register.version, register.observationCount = step.after, 0
				}
			}
			return true, state
		},
	}
}

func (c *checker) checkLinearizability() {
	operationsByGroup := map[uint64][]porcupine.Operation{}
	addOperation := func(start, end time.Duration, accesses ...access) {
		group := accesses[0].file.Group()
		operationsByGroup[group] = append(operationsByGroup[group], porcupine.Operation{
			Input: accesses, Call: int64(start), Return: int64(end),
		})
	}
	observationCounts := map[history.Version]int{}
	for index := range c.Events {
		if event := &c.Events[index]; isObservation(event) {
			observationCounts[event.Version]++
			addOperation(event.Start, event.End, access{event.File, event.Version, event.Version})
		}
	}
	for _, next := range c.transitions {
		if next.start > next.end {
			c.addViolation(Linearizable, "version=%d was acknowledged before one of its merges was sent",
				next.changes[0].Version)
			return
		}
		for _, accesses := range c.listAccessesByGroup(next) {
			addOperation(next.start, next.end, accesses...)
		}
	}
	model := newModel(observationCounts)
	for _, group := range slices.Sorted(maps.Keys(operationsByGroup)) {
		operations := operationsByGroup[group]
		if result := porcupine.CheckOperationsTimeout(model, operations, searchTimeout); result != porcupine.Ok {
			c.addViolation(Linearizable, "no valid order was found for the %d calls on the group of file=%d (result=%s)",
				len(operations), group*history.GroupSize, result)
			// Each further invalid group could take searchTimeout.
			return
		}
	}
}

// isObservation reports whether event states the current version of its file, or that the file is absent.
func isObservation(event *history.Event) bool {
	if event.Kind == history.KindCommit {
		return event.Outcome == history.Conflict && event.File != 0
	}
	return event.Kind == history.KindLookup && (event.Outcome == history.OK || event.Outcome == history.NotFound)
}

func (c *checker) listAccessesByGroup(next *transition) map[uint64][]access {
	accesses := map[uint64][]access{}
	for _, change := range next.changes {
		step := access{file: change.File, before: change.Version}
		if change.Mode != history.ModeRemove {
			step.before, step.after = c.versions[change.Version].previous, change.Version
		}
		accesses[change.File.Group()] = append(accesses[change.File.Group()], step)
	}
	return accesses
}
