// The checker. Usage: history check|plant RECORD_DIRECTORY.
//
// The audit log only proposes an order of the commits. The checker verifies that this order has
// each acknowledged commit
// once and no refused one, agrees with real time, and is legal in model.go. It then finds for each
// read and each refusal
// a position in that order, so that the whole record is linearizable.
package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"os"
	"path"
	"slices"
	"strings"
	"time"
)

type auditRecord struct {
	Sequence, Version    uint64
	Time                 time.Time
	Action, Path, Detail string
}

// orderedCommit is a commit that the audit log lists.
type orderedCommit struct {
	*Event
	results []Entry
	// snapshots has the distinct states of the source of a directory clone during its request.
	snapshots []*inode
}

type checker struct {
	model
	events        []*Event
	audit         []auditRecord
	violations    []string
	counts        map[string]int
	latestVersion uint64
	// observed has one entry for each version that any response has described: the first below /clones, if there is one.
	observed map[uint64]Entry
	// timeoutTimes has the original End of each commit that returned an unknown outcome.
	timeoutTimes map[*Event]int64
}

func (c *checker) reportViolation(promises, message string, subjects ...any) {
	text, _ := json.Marshal(subjects)
	c.violations = append(c.violations, fmt.Sprintf("%s: %s: %.2500s", promises, message, text))
}

func matchPath(requested, absolute string) bool {
	return requested == absolute || requested != "" && requested[0] != '/'
}

func matchAudit(event *Event, records []auditRecord) bool {
	for index, operation := range event.Operations {
		if index >= len(records) {
			return false
		}
		record := records[index]
		if strings.Replace(record.Action, "merge", "write", 1) != operation.Kind ||
			!matchPath(operation.Path, record.Path) || !matchPath(operation.Source, record.Detail) ||
			!record.Time.Equal(records[0].Time) || index < len(event.Entries) && event.Entries[index].Version != record.Version {
			return false
		}
	}
	return true
}

// applyResolutions replaces the unknown outcomes that Resolve has settled.
func (c *checker) applyResolutions() {
	pending := map[uint64]*Event{}
	c.timeoutTimes = map[*Event]int64{}
	for _, event := range c.events {
		if event.Kind == "commit" && (event.End == 0 || event.Outcome == "unknown") {
			c.timeoutTimes[event] = event.End
			event.Outcome, event.End, pending[event.Transaction] = "unknown", math.MaxInt64, event
		} else if commit := pending[event.Transaction]; event.Kind == "resolve" && commit != nil && event.End != 0 {
			outcome := strings.Replace(event.Outcome, "exit_5", "aborted", 1)
			if outcome != "unknown" && commit.Outcome != "unknown" && outcome != commit.Outcome {
				c.reportViolation("GO6 CL3", "Resolve contradicts an earlier Resolve", commit, event)
			} else if outcome != "unknown" {
				commit.Outcome, commit.End = outcome, min(commit.End, event.End)
				if len(event.Entries) > 0 {
					commit.Entries, commit.AppendShift = event.Entries, event.AppendShift
				}
			}
		}
	}
	for _, event := range pending {
		if event.Outcome == "unknown" && event.Transaction != 0 {
			c.reportViolation("GO6 CL3", "Resolve never settled an unknown outcome", event)
		}
	}
}

// isEarlier chooses between two commits that match one audit record. A wrong choice can only cause a false violation.
func (c *checker) isEarlier(a, b *Event) bool {
	if c.timeoutTimes[a] != 0 && c.timeoutTimes[b] != 0 {
		return c.timeoutTimes[a] < c.timeoutTimes[b]
	}
	return a.End < b.End
}

func (c *checker) orderCommits() (commits []*orderedCommit) {
	var active []*Event
	next, latestStart := 0, &Event{}
	admitEvents := func(limit int64) {
		for ; next < len(c.events) && c.events[next].Start <= limit; next++ {
			if event := c.events[next]; event.Kind == "commit" && (event.Outcome == "ok" || event.Outcome == "unknown") {
				active = append(active, event)
			}
		}
	}
	for index := 0; index < len(c.audit); {
		record := c.audit[index]
		if !slices.Contains(strings.Fields("write merge clone rename remove restore make_directory set_attributes"),
			record.Action) {
			index++
			continue
		}
		admitEvents(record.Time.UnixNano())
		best := -1
		for position, event := range active {
			if matchAudit(event, c.audit[index:]) && (best < 0 || len(event.Operations) > len(active[best].Operations) ||
				len(event.Operations) == len(active[best].Operations) && c.isEarlier(event, active[best])) {
				best = position
			}
		}
		if best < 0 {
			c.reportViolation("B7 C4 C5 C8 CL2 GO3 GO4 GO6", "a refused, unsent or already applied operation took effect",
				record)
			index++
			continue
		}
		commit := &orderedCommit{Event: active[best], results: active[best].Entries}
		for _, record := range c.audit[index+len(commit.results) : index+len(commit.Operations)] {
			commit.results = append(commit.results, Entry{Version: record.Version})
		}
		if commit.End < latestStart.Start {
			c.reportViolation("B1 C7", "the order of commits contradicts real time", latestStart, commit.Event)
		} else if commit.Start > latestStart.Start {
			latestStart = commit.Event
		}
		commits, active, index = append(commits, commit), slices.Delete(active, best, best+1), index+len(commit.Operations)
	}
	sortBatches(commits)
	admitEvents(math.MaxInt64)
	for _, event := range active {
		if event.Outcome == "ok" {
			c.reportViolation("B2 C10 C11 C12 GO4 A19", "an acknowledged commit is missing", event)
		}
	}
	for index, record := range c.audit {
		if index > 0 && record.Sequence != c.audit[index-1].Sequence+1 {
			c.reportViolation("A20", "audit sequence numbers are not consecutive", record)
		}
	}
	return commits
}

// sortBatches orders the patches of one version, whose audit records are identical: those that keep
// the size come first.
func sortBatches(commits []*orderedCommit) {
	getPosition := func(commit *orderedCommit) (position int64) {
		operation := commit.Operations[0]
		for _, write := range operation.Writes {
			if position = max(position, write.Offset+write.Length); write.Length < 0 {
				position = 1 << 40
			} else if operation.MergeMode == "append" {
				position += 1<<41 + commit.AppendShift
			}
		}
		return position
	}
	for start, end := 0, 1; start < len(commits); start, end = end, end+1 {
		for end < len(commits) && commits[end].Operations[0].MergeMode != "" &&
			commits[end].results[0].Version == commits[start].results[0].Version {
			end++
		}
		slices.SortFunc(commits[start:end], func(a,
			b *orderedCommit) int {
			return cmp.Compare(getPosition(a), getPosition(b))
		})
	}
}

// reorderBatch moves a patch that the model refuses to the start of the batch with which commits begins: a patch that
// rewrites the bytes of its base may legally precede another one to the same block.
func (c *checker) reorderBatch(commits []*orderedCommit) {
	length := 1
	for length < len(commits) && commits[length].Operations[0].MergeMode != "" &&
		commits[length].results[0].Version == commits[0].results[0].Version {
		length++
	}
	for range length - 1 {
		var undoLog []func()
		refusedIndex := slices.IndexFunc(commits[:length], func(commit *orderedCommit) bool {
			outcome := c.executeCommit(commit.Event, commit.results, nil)
			undoLog = append(undoLog, c.undoLog...)
			return outcome != "ok"
		})
		c.undoLog = undoLog
		c.rollBack()
		for index := refusedIndex; index > 0; index-- {
			commits[index-1], commits[index] = commits[index], commits[index-1]
		}
	}
}

func (c *checker) matchHistory(event *Event) bool {
	remaining := event.Entries
	for found := range c.scanHistory(event.Path) {
		if len(remaining) == 0 && len(event.Entries) == 40 {
			break
		} else if len(remaining) > 0 && matchEntry(found.node, found.version, remaining[0]) {
			remaining = remaining[1:]
		} else if !c.mayBeRetired(found.time) {
			return false
		}
	}
	return len(remaining) == 0
}

func (c *checker) matchDeletedListing(event *Event) bool {
	directories := c.listInodes(event.Path)
	if event.Outcome == "not_found" || len(directories) == 0 {
		return event.Outcome == "not_found" && (len(directories) == 0 || c.mayBeRetired(directories[0].time))
	}
	for _, name := range []string{"d0", "d1", "f0", "f1", "f2"} {
		found := c.listInodes(event.Path + "/" + name)
		index := slices.IndexFunc(event.Entries, func(entry Entry) bool { return path.Base(entry.Path) == name })
		if index < 0 && len(found) > 0 && !c.mayBeRetired(found[0].time) || index >= 0 &&
			(len(found) == 0 || !matchEntry(found[0].node, found[0].node.newest, event.Entries[index]) ||
				event.Entries[index].Deleted != (found[0].time != 0)) {
			return false
		}
	}
	return true
}

// matchState reports whether the model's current state explains the answer to a read or a refusal.
func (c *checker) matchState(event *Event) bool {
	c.event = event
	node, isAbsent := c.findInode(event.Path), event.Outcome == "not_found"
	switch event.Kind {
	case "commit":
		defer c.rollBack()
		outcome := c.executeCommit(event, nil, nil)
		first := event.Operations[0]
		// A directory clone is measured in one state and linked in another. `patch` looks up its path before it commits.
		return outcome == event.Outcome || slices.Contains(c.permittedRefusals, event.Outcome) ||
			first.Kind == "clone" && first.IsRecursive && event.Outcome == "quota" ||
			// Adopt after a lost lease
			event.Number > 0 && strings.Contains(event.Error, "base version") &&
				!strings.Contains(event.Error, "since the base") ||
			event.IsCLI && isAbsent && first.Kind == "write" && c.findInode(first.Path) == nil
	case "snapshot", "past":
		return c.matchPast(event)
	case "history":
		return c.matchHistory(event)
	case "list_deleted":
		return c.matchDeletedListing(event)
	case "quota":
		remaining := int64(math.MaxInt64)
		for quotaPath, limit := range c.Quotas {
			if strings.HasPrefix(event.Path, quotaPath+"/") {
				remaining = min(remaining, max(0, limit-c.findInode(quotaPath).sumSizes()))
			}
		}
		return event.Number == remaining
	case "list":
		return isAbsent == (node == nil) && (isAbsent ||
			slices.EqualFunc(slices.Sorted(maps.Keys(node.children)), event.Entries,
				func(name string, entry Entry) bool {
					return name == path.Base(entry.Path) && matchEntry(node.children[name], node.children[name].newest, entry)
				}))
	}
	if event.Path[0] != '/' {
		c.permittedRefusals = nil
		absolute := c.expandPath(event.Path)
		if event.Outcome != "ok" {
			return event.Outcome == "stale" && (absolute == "" || len(c.permittedRefusals) > 0)
		} else if node = c.findInode(absolute); absolute != event.Entries[0].Path {
			return false
		}
	}
	if event.Version != 0 {
		found, exists := c.findVersion(event.Path, event.Version)
		return isAbsent && (!exists || c.mayBeRetired(found.time)) ||
			!isAbsent && exists && matchEntry(found.node, found.version, event.Entries[0])
	}
	return isAbsent == (node == nil) && (isAbsent ||
		matchEntry(node, node.newest, event.Entries[0]) && (event.Number == 0 || uint64(event.Number) >= c.latestVersion))
}

func isSameTree(a, b *inode) bool {
	if a.isFile() || b.isFile() {
		return a.isFile() && b.isFile() && a.newest.content == b.newest.content && a.mode == b.mode
	}
	return maps.EqualFunc(a.children, b.children, isSameTree)
}

func isInClone(absolute string) bool { return strings.HasPrefix(absolute, "/clones/") }

// selectSnapshot returns the state of a cloned directory that agrees with the files that clients
// later saw in the clone,
// and gives these files their versions. No response names those, but they are the unaccounted
// numbers between the clone's
// inode and version, in breadth-first order. A wrong choice can only cause a false violation.
func (c *checker) selectSnapshot(commit *orderedCommit) *inode {
	var best *inode
	bestScore := math.MinInt
	result := commit.results[0]
	if result.Inode == 0 {
		result.Inode = cmp.Or(c.observed[result.Version].Inode, result.Version-min(result.Version, 300))
	}
	for _, snapshot := range commit.snapshots {
		score, number := 0, result.Inode
		paths := map[*inode]string{snapshot: commit.Operations[0].Path}
		for queue := []*inode{snapshot}; len(queue) > 0; queue = queue[1:] {
			for _, name := range slices.Sorted(maps.Keys(queue[0].children)) {
				child := queue[0].children[name]
				paths[child] = paths[queue[0]] + "/" + name
				score--
				for next := number + 1; next < result.Version; next++ {
					if entry := c.observed[next]; entry.Path == paths[child] && (!child.isFile() ||
						entry.Size == child.newest.content.size && cmp.Or(child.mode, entry.Mode) == entry.Mode &&
							c.matchContentReads(next, child.newest.content)) {
						if number, score = next, score+3; child.isFile() {
							child.newest.number, child.number = next, next
						}
						break
					}
				}
				queue = append(queue, child)
			}
		}
		if score > bestScore {
			best, bestScore = snapshot, score
		}
	}
	for queue := []*inode{best}; best != nil && len(queue) > 0; queue = queue[1:] {
		if queue = slices.AppendSeq(queue, maps.Values(queue[0].children)); queue[0].isFile() {
			c.contents[queue[0].number], c.inodes[queue[0].number] = queue[0].newest.content, queue[0]
		}
	}
	return best
}

var contentReads map[uint64][]*Event

func (c *checker) matchContentReads(version uint64, data *content) bool {
	return !slices.ContainsFunc(contentReads[version], func(event *Event) bool {
		return data == nil || event.Checksum != data.computeChecksum(event.Offset, event.Length)
	})
}

var stateOutcomes = strings.Fields("not_found conflict quota not_empty invalid is_directory not_directory stale")

func (c *checker) replayCommits(commits []*orderedCommit) {
	var reads, active []*Event
	for _, event := range c.events {
		isRead := slices.Contains(strings.Fields("stat list list_deleted history quota snapshot past"), event.Kind)
		if isRead && event.Outcome == "ok" || (isRead || event.Kind == "commit") &&
			slices.Contains(stateOutcomes, event.Outcome) {
			reads = append(reads, event)
		}
	}
	// earliestEnds[i] is the first acknowledgement among commits[i:]. A read that starts later cannot precede them.
	earliestEnds := make([]int64, len(commits)+1)
	earliestEnds[len(commits)] = math.MaxInt64
	var clones []*orderedCommit
	for index, commit := range slices.Backward(commits) {
		earliestEnds[index] = min(earliestEnds[index+1], commit.End)
		if first := commit.Operations[0]; first.Kind == "clone" && first.IsRecursive {
			clones = append(clones, commit)
		}
	}
	for index := 0; index <= len(commits); index++ {
		for ; len(reads) > 0 && reads[0].Start <= earliestEnds[index]; reads = reads[1:] {
			active = append(active, reads[0])
		}
		isInsideBatch := index > 0 && index < len(commits) && commits[index].Operations[0].MergeMode != "" &&
			commits[index].results[0].Version == commits[index-1].results[0].Version
		limit := int64(math.MaxInt64)
		active = slices.DeleteFunc(active, func(event *Event) bool {
			// A commit's time precedes its effect, so a read at a past time has no order among the other reads.
			isPast := event.Kind == "past"
			if !isInsideBatch && (event.Start <= limit || isPast) && c.matchState(event) {
				c.counts["linearized"]++
				return true
			}
			if index == len(commits) || event.End < commits[index].Start {
				promises := map[string]string{"commit": "A16 C6 C21 G1 GO7 GO8 GO9 GO10", "history": "CL15 C20 G1",
					"list_deleted": "CL15 G1", "quota": "A15 A16 GO22", "snapshot": "S1", "past": "S3"}[event.Kind]
				c.reportViolation(cmp.Or(promises, "B1 C2 C8 CL12 G1 GO3 GO17 GO18"),
					"no state during the request explains its answer", event)
				return true
			}
			if !isPast {
				limit = min(limit, event.End)
			}
			return false
		})
		if index == len(commits) {
			break
		}
		for _, clone := range clones {
			if clone.Start > earliestEnds[index] {
				continue
			}
			if source := c.findInode(clone.Operations[0].Source); source != nil &&
				(len(clone.snapshots) == 0 || !isSameTree(source, clone.snapshots[len(clone.snapshots)-1])) {
				clone.snapshots = append(clone.snapshots, c.cloneTree(source))
			}
		}
		if !isInsideBatch {
			c.reorderBatch(commits[index:])
		}
		commit := commits[index]
		var clonedTree *inode
		if len(clones) > 0 && clones[len(clones)-1] == commit {
			clonedTree, clones = c.selectSnapshot(commit), clones[:len(clones)-1]
		}
		if outcome := c.executeCommit(commit.Event, commit.results, clonedTree); outcome != "ok" {
			c.reportViolation("A15 B8 C6 C20 C21 CL16 GO8 GO9 GO10", "a commit took effect, but the model gives "+outcome,
				commit.Event)
		}
		for position, result := range commit.results {
			if kind := commit.Operations[position].Kind; (kind == "write" || kind == "clone") &&
				result.Version <= c.latestVersion && !isInsideBatch {
				c.reportViolation("C7", "a new version does not exceed the earlier ones", commit.Event)
			}
			c.latestVersion = max(c.latestVersion, result.Version)
		}
	}
}

func areInConflict(a, b *Hold) bool {
	return a.Owner != b.Owner && a.Identity == b.Identity && (a.IsExclusive || b.IsExclusive) &&
		a.Offset < b.Offset+b.Length && b.Offset < a.Offset+a.Length
}

func (c *checker) checkLocks(commits []*orderedCommit) {
	var holds []*Hold
	for _, event := range c.events {
		if event.Kind == "hold" {
			holds = append(holds, event.Hold)
		}
	}
	for _, commit := range commits {
		if commit.Hold != nil { // A fenced commit proves that its lock was held until it was sent.
			hold := *commit.Hold
			hold.End, holds = commit.Start, append(holds, &hold)
		}
	}
	slices.SortFunc(holds, func(a, b *Hold) int { return cmp.Compare(a.GrantTime, b.GrantTime) })
	for index, hold := range holds {
		for _, other := range holds[index+1:] {
			if other.GrantTime > hold.End {
				break
			} else if areInConflict(hold, other) {
				c.reportViolation("L1 L2 L10", "conflicting locks were held at the same time", hold, other)
			}
		}
	}
}

func (c *checker) checkRecord() {
	c.inodes = map[uint64]*inode{}
	c.root, c.contents, c.counts, c.observed, contentReads = newDirectory(), map[uint64]*content{}, map[string]int{},
		map[uint64]Entry{}, map[uint64][]*Event{}
	for _, event := range c.events {
		if event.Outcome == "exit_5" && strings.Contains(event.Error, "quota") {
			event.Outcome = "quota"
		} else if event.IsCLI && strings.Contains(event.Error, "is not empty") {
			event.Outcome = "not_empty"
		}
		c.counts[event.Kind+" "+cmp.Or(event.Outcome, "killed")]++
		for _, entry := range event.Entries {
			if event.Kind == "snapshot" || event.Kind == "past" || event.Kind == "log" {
				break // These have no absolute paths.
			}
			// events is sorted by Start, so a slow request may come first although it saw a clone's file after its rename.
			if previous, exists := c.observed[entry.Version]; !exists || isInClone(entry.Path) && !isInClone(previous.Path) {
				c.observed[entry.Version] = entry
			}
		}
		if event.Kind == "purge" && event.Outcome != "denied" {
			c.purges = append(c.purges, event)
		}
		if event.Kind == "content" && event.Outcome == "ok" {
			contentReads[event.Version] = append(contentReads[event.Version], event)
		}
		if event.Kind == "commit" && event.Number > 0 && event.End-event.Start < 1e6 &&
			(event.Outcome == "no_quorum" || event.Outcome == "overloaded") &&
			strings.Contains(event.Error, " within ") {
			c.reportViolation("GO5", "a repeated commit reports a timeout without having waited", event)
		}
		if event.Outcome == "corrupt" {
			c.reportViolation("B2 B4 B6 G4 GO2 GO14", "a block was reported lost", event)
		} else if slices.Contains(strings.Fields("unclassified exit_1 no_space limit"), event.Outcome) ||
			event.Outcome == "denied" && event.Kind != "purge" ||
			event.Kind == "content" && slices.Contains(stateOutcomes, event.Outcome) {
			c.reportViolation("CL1 GO7", "an error has an undocumented class", event)
		}
	}
	c.applyResolutions()
	commits := c.orderCommits()
	c.replayCommits(commits)
	for version, events := range contentReads {
		if !c.matchContentReads(version, c.contents[version]) {
			c.reportViolation("B3 P2 CL13 CL16 GO2 GO9 GO10 GO11 GO12", "the bytes of a version differ from the model",
				events[0])
		}
	}
	c.checkLocks(commits)
	c.checkPast(commits)
}

func loadChecker(directory string) *checker {
	c := &checker{events: readEvents(directory)}
	for name, target := range map[string]any{"settings.json": &c.model, "audit.json": &c.audit} {
		text, err := os.ReadFile(directory + "/" + name)
		requireNoError(err)
		requireNoError(json.Unmarshal(text, target))
	}
	for index, record := range c.audit {
		// A `put` that a quota refused keeps its upload as a deleted entry.
		if strings.HasPrefix(record.Path, "/bulk") || strings.Contains(record.Path, "recovered") {
			c.audit[index].Action = "ignored"
		}
	}
	return c
}

func runCheck(directory string) int {
	c := loadChecker(directory)
	c.checkRecord()
	fmt.Println(c.counts)
	for _, violation := range c.violations[:min(len(c.violations), getSetting("MAX_VIOLATIONS", 8))] {
		fmt.Println("VIOLATION", violation)
	}
	fmt.Println(len(c.events), "events,", len(c.violations), "violations")
	return min(len(c.violations), 1)
}

// runPlantedViolations changes a valid record in one way at a time, and requires a violation of the named promise.
func runPlantedViolations(directory string) (exitCode int) {
	var c *checker
	findEvent := func(matches func(*Event) bool) *Event {
		events := slices.DeleteFunc(slices.Clone(c.events), func(event *Event) bool { return !matches(event) })
		return events[len(events)/2]
	}
	findRead := func(kind string, entryCount int) *Event {
		return findEvent(func(e *Event) bool { return e.Kind == kind && e.Outcome == "ok" && len(e.Entries) >= entryCount })
	}
	findCommit := func(mergeMode string) *Event {
		return findEvent(func(e *Event) bool {
			return e.Kind == "commit" && e.Outcome == "ok" && len(e.Operations) == 1 && e.Operations[0].Version != 0 &&
				e.Operations[0].MergeMode == mergeMode
		})
	}
	findRecord := func(commit *Event) int {
		return slices.IndexFunc(c.audit, func(record auditRecord) bool { return record.Version == commit.Entries[0].Version })
	}
	addEvent := func(event Event, start int64) {
		event.Start, event.End = start, start+1
		c.events = append(c.events, &event)
		slices.SortFunc(c.events, func(a, b *Event) int { return cmp.Compare(a.Start, b.Start) })
	}
	// findClonedFile returns a file of a directory clone that no response describes outside that clone.
	findClonedFile := func() Entry {
		wasRenamed := map[uint64]bool{}
		for _, event := range c.events {
			for _, entry := range event.Entries {
				wasRenamed[entry.Inode] = wasRenamed[entry.Inode] || !isInClone(entry.Path)
			}
		}
		return findEvent(func(e *Event) bool {
			return e.Kind == "list" && isInClone(e.Path) && len(e.Entries) > 1 && e.Entries[0].Type == "file" &&
				!wasRenamed[e.Entries[0].Inode]
		}).Entries[0]
	}
	for _, planted := range []struct {
		promise, description string
		changeRecord         func()
	}{
		{"", "no change", func() {}},
		{"B1", "a read repeats an old answer", func() {
			addEvent(*findEvent(func(e *Event) bool {
				return e.Kind == "stat" && e.Outcome == "ok" && e.Version == 0 && e.Path == "/hot/a0"
			}), c.events[len(c.events)-1].Start)
		}},
		{"GO3", "a version is visible before its commit", func() {
			commit := findCommit("")
			addEvent(Event{Kind: "stat", Outcome: "ok", Path: commit.Entries[0].Path, Entries: commit.Entries}, commit.Start-10)
		}},
		{"B2", "an acknowledged commit is lost", func() { c.audit[findRecord(findCommit(""))].Action = "ignored" }},
		{"B7", "a commit refused without a quorum takes effect", func() { findCommit("").Outcome = "no_quorum" }},
		{"C5", "an append is applied twice", func() {
			index := findRecord(findCommit("append"))
			c.audit = slices.Insert(c.audit, index, c.audit[index])
		}},
		{"GO3", "half of a commit is applied", func() {
			c.audit[findRecord(findEvent(func(e *Event) bool {
				return e.Outcome == "ok" && len(e.Operations) > 1 && e.Operations[0].Kind == "write"
			}))].Action = "ignored"
		}},
		{"GO6", "Resolve denies a commit that took effect", func() {
			findEvent(func(e *Event) bool { return e.Kind == "resolve" && e.Outcome == "ok" }).Outcome = "aborted"
		}},
		{"B3", "a read returns other bytes", func() { findRead("content", 0).Checksum++ }},
		{"B4", "a block is missing", func() { findRead("content", 0).Outcome = "corrupt" }},
		{"C6", "a commit ignores its precondition", func() {
			findEvent(func(e *Event) bool {
				return e.Kind == "commit" && e.Outcome == "ok" && len(e.Operations) == 1 && e.Operations[0].Kind == "write" &&
					e.Operations[0].Precondition == "version" && e.Operations[0].MergeMode == ""
			}).Operations[0].Version++
		}},
		{"GO9", "a merge overwrites a concurrent change", func() {
			commit := findEvent(func(e *Event) bool { return e.Kind == "commit" && e.AppendShift > 0 })
			commit.Operations[0].MergeMode, commit.AppendShift = "merge", 0
		}},
		{"GO10", "AppendShift is wrong", func() { findCommit("append").AppendShift++ }},
		{"GO8", "a forced write gets a conflict", func() {
			addEvent(Event{Kind: "commit", Outcome: "conflict",
				Operations: []Operation{{Kind: "write", Path: "/hot/m0", Precondition: "force"}}}, findCommit("").Start)
		}},
		{"C2", "a listing omits an entry", func() {
			event := findEvent(func(e *Event) bool { return e.Kind == "list" && e.Path == "/hot" && e.Outcome == "ok" })
			event.Entries = event.Entries[1:]
		}},
		{"CL12", "a directory clone omits a file", func() {
			file := findClonedFile()
			c.events = slices.DeleteFunc(c.events, func(e *Event) bool { return e.Path == file.Path })
			for _, event := range c.events {
				event.Entries = slices.DeleteFunc(event.Entries, func(entry Entry) bool { return entry.Path == file.Path })
			}
		}},
		{"CL12", "a directory clone has other bytes than its source", func() {
			file := findClonedFile()
			addEvent(Event{Kind: "content", Outcome: "ok", Path: file.Path, Version: file.Version, Length: file.Size,
				Checksum: 1}, c.events[len(c.events)-1].Start)
		}},
		{"CL15", "a history is out of order", func() { slices.Reverse(findRead("history", 3).Entries) }},
		{"G1", "versions expire before the retention", func() { c.Retention += 10e9 }},
		{"A15", "a quota is exceeded", func() { c.Quotas["/hot"] = 1 }},
		{"GO22", "the remaining quota is wrong", func() { findRead("quota", 0).Number += 1 << 30 }},
		{"S1", "a snapshot has another name", func() { findRead("snapshot", 1).Entries[0].Path += "x" }},
		{"S2", "the log repeats a change", func() {
			event := findRead("log", 1)
			event.Entries = append(event.Entries, event.Entries[0])
		}},
		{"S2", "the log omits changes", func() { findRead("log", 10).Entries = nil }},
		{"S3", "a read at a time shows another time", func() {
			event := findEvent(func(e *Event) bool { return e.Kind == "past" && e.Path == "/hot" && e.Outcome == "ok" })
			addEvent(*event, c.events[len(c.events)-1].Start)
		}},
		{"L1", "two clients hold one exclusive lock", func() {
			event := *findRead("hold", 0)
			hold := *event.Hold
			hold.Owner, hold.IsExclusive, event.Hold = "planted", true, &hold
			addEvent(event, event.Start)
		}},
		{"L10", "a fenced commit follows another client's grant", func() {
			commit := findEvent(func(e *Event) bool { return e.Kind == "commit" && e.Outcome == "ok" && e.Hold != nil })
			hold := *commit.Hold
			hold.Owner, hold.GrantTime, hold.End = "planted", commit.Start-2, commit.Start-1
			addEvent(Event{Kind: "hold", Hold: &hold}, commit.Start)
		}},
	} {
		c = loadChecker(directory)
		planted.changeRecord()
		c.checkRecord()
		isExpected := planted.promise == "" && len(c.violations) == 0 ||
			slices.ContainsFunc(c.violations, func(text string) bool {
				return slices.Contains(strings.Fields(text[:strings.Index(text, ":")]), planted.promise)
			})
		if fmt.Printf("%-5s %-50s violations=%d as_expected=%t\n", planted.promise, planted.description,
			len(c.violations), isExpected); !isExpected {
			exitCode = 1
		}
	}
	return exitCode
}
