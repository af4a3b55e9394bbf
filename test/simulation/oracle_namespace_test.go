package simulation

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// fileTable maps the path of each file to its current version.
type fileTable map[string]fileState

type fileState struct {
	// version is 0 in an expected namespace if the catalog has yet to assign it.
	version uint64
	content fileContent
}

// selectDirectory returns the files below directory, by relative path.
func (n fileTable) selectDirectory(directory string) fileTable {
	selected := fileTable{}
	for path, file := range n {
		if name, isBelow := strings.CutPrefix(path, directory+"/"); isBelow {
			selected[name] = file
		}
	}
	return selected
}

// effect applies one operation to the model. It returns an error if the operation's precondition does not hold.
type effect func(expected fileTable) error

// intent is what a client means to commit.
type intent struct {
	effects []effect
	// isCommitted is what the log says, and isRefused what the client was told.
	isCommitted, isRefused bool
	// isLost means that trust-disk has discarded the commit.
	isLost bool
}

// loggedAttempt is an attempt in a log entry.
type loggedAttempt struct {
	user    string
	attempt *protocol.Attempt
	intent  *intent
}

// namespaceOracle checks that each log entry changes the files exactly as the clients whose commits it contains
// intended. The log is the linearization order, so a read is checked against the states during its call.
type namespaceOracle struct {
	*oracle
	// history holds every state, oldest first.
	history []fileTable
	// intents is keyed by transaction. clones is keyed by destination, because CloneDirectory hides its transaction.
	intents map[uint64]*intent
	clones  map[string]*intent
	// trash holds the files that each directory had when it was last removed.
	trash   map[string]fileTable
	undoLog []undoRecord
}

// undoRecord holds the state before the entry at logIndex, and the intents that the entry committed.
type undoRecord struct {
	logIndex uint64
	files    fileTable
	trash    map[string]fileTable
	intents  []*intent
	// retentionEnds has the retainUntil of each version that is current after the entry, which may have restored it.
	retentionEnds map[*versionRecord]time.Duration
}

// rollBackHistory makes the state at retainedIndex the current one.
func (n *namespaceOracle) rollBackHistory(retainedIndex uint64) {
	files := n.getCurrent()
	for index, record := range slices.Backward(n.undoLog) {
		if record.logIndex <= retainedIndex {
			break
		}
		files, n.trash, n.undoLog = record.files, record.trash, n.undoLog[:index]
		for version, retainUntil := range record.retentionEnds {
			version.retainUntil = retainUntil
		}
		for _, lost := range record.intents {
			lost.isLost = true
		}
	}
	n.history = append(n.history, files)
}

func (n *namespaceOracle) getCurrent() fileTable { return n.history[n.getCurrentIndex()] }

func (n *namespaceOracle) getCurrentIndex() int { return len(n.history) - 1 }

func (n *namespaceOracle) extendRetention() {
	retainUntil := n.Now() + getSettings().Retention
	for _, file := range n.getCurrent() {
		n.protection.versions[file.version].retainUntil = retainUntil
	}
}

// checkEntry is called after the reference has applied an entry with attempts.
func (n *namespaceOracle) checkEntry(attempts ...loggedAttempt) {
	n.extendRetention()
	expected, actual := maps.Clone(n.getCurrent()), fileTable{}
	for _, file := range n.reference.listFiles("/") {
		actual[file.Path] = fileState{file.Version, n.protection.loadVersion(file.Version, file.Root).content}
	}
	undo := undoRecord{logIndex: n.log.lastIndex, files: n.getCurrent(), trash: maps.Clone(n.trash)}
	undo.retentionEnds = map[*versionRecord]time.Duration{}
	for _, file := range actual {
		version := n.protection.versions[file.version]
		undo.retentionEnds[version] = version.retainUntil
	}
	n.history = append(n.history, actual)
	for _, logged := range attempts {
		if n.applyAttempt(logged, expected) {
			undo.intents = append(undo.intents, logged.intent)
		}
	}
	n.undoLog = append(n.undoLog, undo)
	n.countEventIf(len(undo.intents) > 1, eventPatchesCombined)
	n.countEventIf(len(undo.intents) > 0 && n.isMarking, eventCommitDuringMark)
	if len(expected) != len(actual) {
		n.Failf("the files are %v, expected %v", slices.Sorted(maps.Keys(actual)), slices.Sorted(maps.Keys(expected)))
	}
	for path, file := range expected {
		found, exists := actual[path]
		if !exists || found.version != file.version && (file.version != 0 || !found.content.equals(file.content)) {
			n.Failf("%s has version=%d size=%d blocks=%v, which is not the expected version=%d size=%d blocks=%v", path,
				found.version, found.content.size, found.content.listIndexes(), file.version, file.content.size,
				file.content.listIndexes())
		}
	}
}

// applyAttempt applies the attempt's intent to expected, and returns true, if this entry has committed it.
func (n *namespaceOracle) applyAttempt(logged loggedAttempt, expected fileTable) bool {
	result := readReference(n.reference, func(reader state.Reader) *protocol.CommitResult {
		return namespace.GetOutcome(reader, logged.user, logged.attempt).Result
	})
	n.countEventIf(logged.intent.isCommitted, eventDuplicateAfterCommit)
	n.countEventIf(logged.intent.isRefused, eventDuplicateAfterRefusal)
	if result == nil || result.Refusal != nil || logged.intent.isCommitted {
		return false
	}
	if logged.intent.isCommitted = true; logged.intent.isRefused {
		n.Failf("promise 5: transaction %d committed after it was refused", logged.attempt.Transaction)
	}
	for _, apply := range logged.intent.effects {
		if err := apply(expected); err != nil {
			n.Failf("R6: transaction %d committed, but %w", logged.attempt.Transaction, err)
		}
	}
	return true
}

// checkOutcome compares what a client was told with the log.
func (n *namespaceOracle) checkOutcome(subject *intent, err error) {
	if errors.Is(err, cowstore.ErrOutcomeUnknown) || subject.isLost {
		return
	}
	if subject.isRefused = err != nil; subject.isRefused == subject.isCommitted {
		n.Failf("R7: a commit returned error=%v, and the log has is_committed=%t", err, subject.isCommitted)
	}
}

// checkFreshness requires that path was at version, or absent if that is 0, in a state from startIndex on.
func (n *namespaceOracle) checkFreshness(path string, version uint64, startIndex int) {
	if !slices.ContainsFunc(n.history[startIndex:], func(files fileTable) bool { return files[path].version == version }) {
		n.Failf("promise 1: a lookup of %s returned version=%d, which was not current during the call", path, version)
	}
}

// expectClone returns the effect of a directory clone that starts now: a copy of source as of one instant.
func (n *namespaceOracle) expectClone(source, destination string) effect {
	startIndex := n.getCurrentIndex()
	return func(expected fileTable) error {
		copied := n.getCurrent().selectDirectory(destination)
		for name, file := range copied {
			expected[destination+"/"+name] = file
		}
		for _, files := range n.history[startIndex:] {
			if maps.EqualFunc(files.selectDirectory(source), copied, func(a, b fileState) bool {
				return a.content.equals(b.content)
			}) {
				return nil
			}
		}
		return fmt.Errorf("%s equals no state that %s had during the call", destination, source)
	}
}
