package simulation

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
)

// maxSnapshotLifetime exceeds the retention, and lets every snapshot's space return before the reclamation deadline.
const maxSnapshotLifetime = 10 * time.Hour

// requireLevel3 returns an operation that does nothing before `upgrade finalize`.
func requireLevel3(run func(*operation) error) func(*operation) error {
	return func(o *operation) error {
		if o.oracle.reference.database.GetLocalLevel() < feature.Level3 {
			return errcode.NotFound
		}
		return run(o)
	}
}

func (o *operation) pickShot() string { return path.Dir(o.pickWorkPath()) }

// moveDirectory moves one shot into the other, or back.
func (c *commit) moveDirectory() error {
	index := c.Random.IntN(2)
	source := fmt.Sprintf("%s/shot-%d", workDirectory, index)
	destination := fmt.Sprintf("%s/shot-%d/nested", workDirectory, 1-index)
	if len(c.oracle.namespace.getCurrent().selectDirectory(destination)) > 0 {
		source, destination = destination, source
	}
	c.expectEffect(func(files fileTable) error {
		if len(files.selectDirectory(destination)) > 0 {
			return fmt.Errorf("%s existed", destination)
		}
		for name, file := range files.selectDirectory(source) {
			delete(files, source+"/"+name)
			files[destination+"/"+name] = file
		}
		return nil
	})
	return c.transaction.Rename(source, destination)
}

func (o *operation) createSnapshot() error {
	lifetime := pickRandom(o.Random, o.DrawDuration(time.Minute, maxSnapshotLifetime), maxSnapshotLifetime)
	options := cowstore.SnapshotOptions{Lifetime: min(lifetime, max(o.faultDeadline-o.Now(), 0)+time.Hour)}
	directory := pickRandom(o.Random, workDirectory, o.pickShot(), o.pickShot(), o.pickClone())
	created, err := o.library.CreateSnapshot(o.ctx, directory, fmt.Sprint(o.Random.Uint64()), options)
	if err == nil && o.oracle.snapshots.records[created.ID] == nil {
		o.Failf("promise 1: snapshot %d was acknowledged, and is not in the log", created.ID)
	}
	return err
}

// pickSnapshot also requires that the listing has every snapshot which must exist during the whole call.
func (o *operation) pickSnapshot() (cowstore.Snapshot, error) {
	records := o.oracle.snapshots.records
	missing := maps.Clone(records)
	var listed []cowstore.Snapshot
	for snapshot, err := range o.library.ListSnapshots(o.ctx, "/") {
		if err != nil {
			return snapshot, err
		}
		listed = append(listed, snapshot)
		delete(missing, snapshot.ID)
	}
	for id, record := range missing {
		if o.Now() < record.retainUntil {
			o.Failf("snapshot %d is not listed before its lifetime ends at time=%s", id, record.retainUntil)
		}
	}
	if len(listed) == 0 {
		return cowstore.Snapshot{}, errcode.NotFound
	}
	return pickRandom(o.Random, listed...), nil
}

func (o *operation) removeSnapshot() error {
	snapshot, err := o.pickSnapshot()
	if err != nil {
		return err
	}
	return o.library.RemoveSnapshot(o.ctx, snapshot.Path, snapshot.Name)
}

// pastTree is an open view, and the files that it must have below root.
type pastTree struct {
	*cowstore.View
	root  string
	files fileTable
}

// useSnapshot tells the oracle that an open snapshot protects each of its versions.
func useSnapshot(use func(*operation, pastTree) error) func(*operation) error {
	return requireLevel3(func(o *operation) error {
		picked, err := o.pickSnapshot()
		if err != nil {
			return err
		}
		view, err := o.library.OpenSnapshot(o.ctx, picked.Path, picked.Name)
		if err != nil {
			return err
		}
		defer view.Close()
		defer o.releasePins()
		opened, _ := view.Snapshot()
		record := o.oracle.snapshots.records[opened.ID]
		for _, name := range slices.Sorted(maps.Keys(record.files)) {
			o.pinVersion(cowstore.Version(record.files[name].version))
		}
		o.sleepSometimes(0.4)
		if err = use(o, pastTree{view, opened.Path, record.files}); errors.Is(err, cowstore.ErrStale) {
			return cowstore.ErrLeaseExpired // checkError requires that a lease was lost.
		}
		o.countEventIf(err == nil && o.Now()-2*time.Hour > record.retainUntil, eventRemovedSnapshotRead)
		return err
	})
}

// useTime opens a time whose state the view's cursor identifies, because clocks may have stepped.
func useTime(use func(*operation, pastTree) error) func(*operation) error {
	return requireLevel3(func(o *operation) error {
		view, err := o.library.OpenAt(o.ctx, o.process.WallTime().Add(-o.DrawDuration(time.Second, 7*time.Hour)))
		if errors.Is(err, errcode.InvalidArgument) {
			return errcode.NotFound // The client's clock is ahead.
		} else if err != nil {
			return err
		}
		defer view.Close()
		files := o.oracle.namespace.findState(parseCursor(view.Cursor())).selectDirectory(workDirectory)
		return use(o, pastTree{view, workDirectory, files})
	})
}

func parseCursor(cursor cowstore.Cursor) uint64 {
	return mustSucceed(strconv.ParseUint(string(cursor), 16, 64))
}

// hasEraBegun reports whether trust-disk may have discarded the entry of cursor.
func (o *operation) hasEraBegun(cursor cowstore.Cursor) bool {
	return block.GetEra(o.oracle.log.lastIndex) != block.GetEra(parseCursor(cursor))
}

// readPast compares the whole listing, and the content of one file.
func (o *operation) readPast(past pastTree) error {
	entries := map[string]cowstore.ViewEntry{}
	for directories := []string{past.root}; len(directories) > 0; directories = directories[1:] {
		page, err := past.ListPage(o.ctx, directories[0], nil)
		if err != nil && (!errors.Is(err, errcode.NotFound) || len(past.files) == 0) {
			return err
		}
		for _, entry := range page.Entries {
			if entry.Type == cowstore.TypeDirectory {
				directories = append(directories, entry.Path)
			} else {
				entries[entry.Path[len(past.root)+1:]] = entry
			}
		}
	}
	_, isSnapshot := past.Snapshot()
	if !isSnapshot && o.hasEraBegun(past.Cursor()) || len(past.files)+len(entries) == 0 {
		return nil
	}
	if !maps.EqualFunc(entries, past.files, func(entry cowstore.ViewEntry, file fileState) bool {
		return uint64(entry.Version) == file.version
	}) {
		o.Failf("%s at cursor %s has the files %v, expected other versions or the files %v", past.root, past.Cursor(),
			slices.Sorted(maps.Keys(entries)), slices.Sorted(maps.Keys(past.files)))
		return nil
	}
	reader, err := entries[pickRandom(o.Random, slices.Sorted(maps.Keys(entries))...)].Open(o.ctx)
	if err != nil {
		return err
	}
	defer reader.Close()
	return o.verifyReader(reader)
}

// restorePast rolls back a directory below workDirectory, or restores one file.
func (o *operation) restorePast(past pastTree) error {
	if len(past.files) == 0 || !limits.ContainsPath(workDirectory, past.root) {
		return errcode.NotFound
	}
	name := pickRandom(o.Random, slices.Sorted(maps.Keys(past.files))...)
	file := past.root + "/" + name
	target := pickRandom(o.Random, file, path.Dir(file), path.Dir(file))
	c, err := o.beginCommit()
	if err != nil {
		return err
	}
	defer c.transaction.Abort()
	c.expectEffect(func(files fileTable) error {
		maps.DeleteFunc(files, func(path string, _ fileState) bool { return limits.ContainsPath(target, path) })
		for name, file := range past.files {
			if path := past.root + "/" + name; limits.ContainsPath(target, path) {
				files[path] = fileState{content: file.content}
			}
		}
		return nil
	})
	_, err = c.transaction.CommitViewClone(o.ctx, past.View, target, target, cowstore.Force(), cowstore.Recursive())
	if o.oracle.namespace.checkOutcome(&c.intent, err); errors.Is(err, cowstore.ErrLocked) {
		return errcode.Conflict
	}
	return err
}

func (o *operation) purgePath() error {
	_, err := o.library.Purge(o.ctx, pickRandom(o.Random, o.pickShot(), o.pickWorkPath()))
	return err
}

// readLog requires that the log has, once and in order, each entry that has changed a file since a cursor.
func (o *operation) readLog() error {
	start, err := o.library.GetCursor(o.ctx, workDirectory)
	if err != nil {
		return err
	}
	o.sleepWithinFaultPhase(o.process, o.DrawDuration(time.Second, 8*time.Hour))
	endIndex, previous := o.oracle.log.lastIndex, cowstore.Change{Cursor: start, EndsCommit: true}
	changesByIndex := map[uint64][]cowstore.Change{}
	for change, err := range o.library.Changes(o.ctx, workDirectory, cowstore.ChangeOptions{After: start}) {
		if err != nil {
			return err
		}
		if change.Cursor < previous.Cursor || (change.Cursor > previous.Cursor) != previous.EndsCommit {
			o.Failf("the change %+v follows %+v", change, previous)
		}
		index := parseCursor(change.Cursor)
		changesByIndex[index], previous = append(changesByIndex[index], change), change
	}
	for _, record := range o.oracle.namespace.undoLog {
		if record.logIndex > parseCursor(start) && record.logIndex <= endIndex && !o.hasEraBegun(start) {
			o.checkLoggedEntry(record, changesByIndex[record.logIndex])
		}
	}
	return nil
}

// checkLoggedEntry requires that changes name each path whose version the entry of record has changed.
func (o *operation) checkLoggedEntry(record undoRecord, changes []cowstore.Change) {
	before, after := record.files, o.oracle.namespace.findState(record.logIndex)
	if len(record.intents) == 0 && len(changes) > 0 {
		o.Failf("the log has changes of index=%d, which committed nothing: %+v", record.logIndex, changes)
	}
	for _, path := range slices.Concat(slices.Collect(maps.Keys(before)), slices.Collect(maps.Keys(after))) {
		isNamed := slices.ContainsFunc(changes, func(change cowstore.Change) bool {
			return slices.ContainsFunc([]string{change.Path, change.OldPath}, func(changed string) bool {
				return changed == path || changed != "" && change.IsRecursive && limits.ContainsPath(changed, path)
			})
		})
		if !isNamed && before[path].version != after[path].version && limits.ContainsPath(workDirectory, path) {
			o.Failf("the log lacks the change of %s at index=%d: it has %+v", path, record.logIndex, changes)
		}
	}
}
