// The load and the checks for snapshots, reads at a past time, purges and the change log.
package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/timbrel-animation/cowstore"
)

const (
	snapshotLifetime = 16 * time.Second
	// purgedPath is never renamed, so a purge erases only the versions that are read at that path.
	purgedPath = "/hot/m1"
	loggedPath = "/hot/a0"
)

// listTree returns the descendants of directory, parents first and in name order.
func listTree(view *cowstore.View, directory string) (files []cowstore.FileInfo, err error) {
	for file, err := range view.ReadDir(background, directory) {
		var below []cowstore.FileInfo
		if err == nil && file.Type == cowstore.TypeDirectory {
			below, err = listTree(view, file.Path)
		}
		if err != nil {
			return nil, err
		}
		files = append(append(files, file), below...)
	}
	return files, nil
}

// readView completes event, a read of the whole tree at root whose interval is set, and reads one file of it.
func readView(event *Event, view *cowstore.View, root string) {
	files, err := listTree(view, root)
	if event.Outcome, event.Entries = classifyError(err), encodeEntries(files...); err != nil {
		event.Error = err.Error()
	}
	for index := range event.Entries {
		event.Entries[index].Path = strings.TrimPrefix(event.Entries[index].Path, root)
	}
	event.Number = getTime()
	logEvent(event)
	files = slices.DeleteFunc(files, func(file cowstore.FileInfo) bool { return file.Type != cowstore.TypeFile })
	if len(files) > 0 {
		if reader, err := view.Open(background, drawValue(files...).Path); err == nil {
			readContent(reader, -1)
		}
	}
}

// runSnapshot reads a snapshot up to several retention periods and GC cycles after it has taken it. The result counts
// as one read during the request that took it.
func runSnapshot() {
	event := beginEvent("snapshot", drawValue("/t", "/hot", drawDirectory(), drawDirectory()))
	created, err := clients[0].CreateSnapshot(background, event.Path, event.ID,
		cowstore.SnapshotOptions{Lifetime: snapshotLifetime})
	if err != nil {
		endEvent(event, err)
		return
	}
	event.End = getTime()
	sleepRandomly(snapshotLifetime * 3 / 4)
	// The directory may have been renamed or deleted.
	for listed, err := range clients[1].ListSnapshots(background, "/") {
		if err != nil {
			return
		}
		if listed.ID != created.ID {
			continue
		}
		if view, err := clients[1].OpenSnapshot(background, listed.Path, listed.Name); err == nil {
			defer view.Close()
			opened, _ := view.Snapshot()
			if drawChance(50) {
				_ = clients[0].RemoveSnapshot(background, opened.Path, opened.Name) // The open view must not notice.
				sleepRandomly(3 * time.Second)
			}
			readView(event, view, opened.Path)
		}
		return
	}
	event.Outcome, event.Number = "vanished", getTime()
	logEvent(event)
}

// runPastRead counts as a read that has taken no time.
func runPastRead() {
	event := beginEvent("past", drawValue("/t", "/hot", drawDirectory()))
	event.Start -= rand.Int64N(int64(4 * time.Second))
	event.End = event.Start
	view, err := clients[0].OpenAt(background, time.Unix(0, event.Start))
	if err != nil {
		event.Outcome, event.Error, event.Number = classifyError(err), err.Error(), getTime()
		logEvent(event)
		return
	}
	readView(event, view, event.Path)
}

// runPurge is refused for the clients that are no administrators.
func runPurge() {
	sleepRandomly(8 * time.Second)
	event := beginEvent("purge", purgedPath)
	logEvent(event)
	_, err := clients[0].Purge(background, event.Path)
	endEvent(event, err)
}

// runLogRead records the changes after a cursor. The event's interval is one that they must cover.
func runLogRead() {
	cursor, err := clients[0].GetCursor(background, loggedPath)
	if err != nil {
		return
	}
	event := beginEvent("log", loggedPath)
	sleepRandomly(2 * time.Second)
	event.End, event.Outcome = getTime(), "ok"
	for change, err := range clients[1].Changes(background, loggedPath, cowstore.ChangeOptions{After: cursor}) {
		if err != nil {
			return
		}
		if change.Operation == cowstore.ChangeModified {
			event.Entries = append(event.Entries, Entry{Path: change.User, Version: uint64(change.Version)})
		}
	}
	logEvent(event)
}

// matchTree consumes the entries that describe the descendants of directory, whose relative path is prefix.
func matchTree(directory *inode, prefix string, entries []Entry) (remaining []Entry, isMatch bool) {
	for _, name := range slices.Sorted(maps.Keys(directory.children)) {
		child := directory.children[name]
		if len(entries) == 0 || entries[0].Path != prefix+"/"+name || !matchEntry(child, child.newest, entries[0]) {
			return nil, false
		}
		if entries, isMatch = matchTree(child, prefix+"/"+name, entries[1:]); !isMatch {
			return nil, false
		}
	}
	return entries, true
}

// matchPast is matchState for a snapshot or a read at a time. Number is when the read has ended.
func (c *checker) matchPast(event *Event) bool {
	directory := c.findInode(event.Path)
	switch event.Outcome {
	case "ok":
		if directory == nil {
			return false
		}
		remaining, isMatch := matchTree(directory, "", event.Entries)
		return isMatch && len(remaining) == 0
	case "not_found":
		return directory == nil
	case "conflict":
		return event.Kind == "past" && (event.Start+c.Retention <= event.Number || strings.Contains(event.Error, "finalize"))
	}
	return event.Outcome == "stale" // The lease that held a removed snapshot may have ended.
}

// mayBePurged reports whether the request concerns purgedPath, and a purge has followed the end of a version at time.
func (m *model) mayBePurged(time int64) bool {
	isAtPath := func(operation Operation) bool { return operation.Path == purgedPath }
	return (m.event.Path == purgedPath || slices.ContainsFunc(m.event.Operations, isAtPath)) &&
		slices.ContainsFunc(m.purges, func(purge *Event) bool {
			return purge.Start <= m.event.End && (purge.Outcome != "ok" || time <= purge.End)
		})
}

// checkPast requires that no snapshot has ended early, and that each reading of the log has its commits once, in order.
func (c *checker) checkPast(commits []*orderedCommit) {
	for _, event := range c.events {
		if event.Outcome == "vanished" && event.Number < event.Start+int64(snapshotLifetime) {
			c.reportViolation("S1", "a snapshot has ended before its lifetime", event)
		}
		if event.Kind != "log" {
			continue
		}
		isLogged := map[uint64]bool{}
		for index, change := range event.Entries {
			isLogged[change.Version] = true
			if slices.Contains(event.Entries[:index], change) || index > 0 && change.Version < event.Entries[index-1].Version {
				c.reportViolation("S2", "the log repeats a change, or is out of order", event)
			}
		}
		for _, commit := range commits {
			operation, version := commit.Operations[0], commit.results[0].Version
			if commit.Start >= event.Start && commit.End <= event.End && operation.Kind == "write" &&
				operation.Path == loggedPath && !isLogged[version] {
				c.reportViolation("S2", fmt.Sprint("the log lacks version ", version), event)
			}
		}
	}
}
