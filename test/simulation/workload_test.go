package simulation

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/test/simulation/virtual"
)

// client is a workstation.
type client struct {
	host
	library *cowstore.Client
	// operationCount counts the operations in progress.
	operationCount int
}

// operation is one use of the client library, in one task.
type operation struct {
	*simulation
	ctx     context.Context
	process *virtual.Process
	library *cowstore.Client
	// hotPath, if set, is the file on which all operations of a burst compete.
	hotPath string
	pin     *pinRecord
	// pinnedVersions have pin among their pins until the operation ends.
	pinnedVersions []*versionRecord
}

var operations = []action[func(*operation) error]{
	{"create", 4, newCommitOperation((*commit).createFile)},
	{"replace", 2, newCommitOperation((*commit).replaceFile)},
	{"clone and patch", 4, newCommitOperation((*commit).cloneFile)},
	{"rename", 1, newCommitOperation((*commit).renameFile)},
	{"remove", 1, newCommitOperation((*commit).removeFile)},
	{"restore a version", 1, newCommitOperation((*commit).restoreVersion)},
	{"remove a directory", 3, newCommitOperation((*commit).removeDirectory)},
	{"restore a directory", 1, newCommitOperation((*commit).restoreDirectory)},
	{"multi-file commit", 3, newCommitOperation((*commit).changeSeveralFiles)},
	{"clone a directory", 1, (*operation).cloneDirectory},
	{"read a retained version", 2, (*operation).readRetainedVersion},
	{"read a hot block", 1, (*operation).readHotBlock},
	{"move a directory", 1, newCommitOperation((*commit).moveDirectory)},
	{"take a snapshot", 3, requireLevel3((*operation).createSnapshot)},
	{"remove a snapshot", 1, requireLevel3((*operation).removeSnapshot)},
	{"change a snapshot schedule", 1, requireLevel3((*operation).changeSchedule)},
	{"read a snapshot", 3, useSnapshot((*operation).readPast)},
	{"restore from a snapshot", 1, useSnapshot((*operation).restorePast)},
	{"read a past time", 1, useTime((*operation).readPast)},
	{"purge", 1, requireLevel3((*operation).purgePath)},
	{"read the log", 1, requireLevel3((*operation).readLog)},
}

// contendedOperations are the only ones in a burst with a hot path.
var contendedOperations = []action[func(*operation) error]{
	{"strict edit", 1, newCommitOperation((*commit).editStrictly)},
	{"forced edit", 1, newCommitOperation((*commit).editWithForce)},
	{"merge", 6, newCommitOperation((*commit).editWithMerge)},
	{"short patch", 6, newCommitOperation((*commit).patchWithMerge)},
	{"append", 3, newCommitOperation((*commit).appendWithMerge)},
	{"rebase", 3, newCommitOperation((*commit).editWithRebase)},
	{"rewrite as a new family", 1, newCommitOperation((*commit).rewriteAsNewFamily)},
	{"read", 4, (*operation).readCurrentVersion},
}

func (s *simulation) addClient() *client {
	added := s.startClient(fmt.Sprintf("client-%d", len(s.clients)))
	s.clients = append(s.clients, added)
	return added
}

func (s *simulation) runTemporaryClient(run func(*operation)) {
	started := s.startClient(fmt.Sprintf("client-temporary-%d", len(s.temporaryClients)))
	s.temporaryClients = append(s.temporaryClients, started)
	started.startOperation(func(o *operation) {
		run(o)
		o.releasePins()
		panicOnError(o.library.Close())
		o.process.Kill()
	})
}

func (s *simulation) startClient(name string) *client {
	added := &client{host: host{simulation: s, name: name}}
	added.boot = func() {
		options := []cowstore.Option{
			cowstore.WithRuntime(added.process, s.newWorkstationCaller(added.process)),
			cowstore.WithLogger(s.newLogger(added.process)),
			cowstore.WithCacheSize(pickRandom[int64](s.Random, 0, 0, 16*blockSize)),
		}
		// Only a short timeout makes unknown outcomes frequent.
		if timeout := pickRandom(s.Random, 0, catalogTimeout, catalogTimeout, catalogTimeout, 15*time.Minute); timeout > 0 {
			options = append(options, cowstore.WithTimeout(timeout))
		}
		config := cowstore.Config{Catalogs: catalogAddresses}
		added.library = mustSucceed(cowstore.Dial(context.Background(), config, options...))
	}
	added.startProcess()
	return added
}

// runWorkload starts operations in bursts, so that they race with each other, and often with marking or sweeping.
func (s *simulation) runWorkload(context.Context) {
	for s.Now() < s.faultDeadline {
		choices, hotPath := slices.Concat(operations, contendedOperations), ""
		if s.DrawBool(0.3) {
			choices, hotPath = contendedOperations, s.pickExistingPath(workDirectory)
		}
		for range 2 + s.Random.IntN(8) {
			chosen := pickAction(s.Random, choices)
			pickRandom(s.Random, s.clients...).startOperation(func(started *operation) {
				started.hotPath = hotPath
				started.process.Sleep(s.network.DrawLatency() * time.Duration(s.Random.IntN(5)))
				err := chosen.run(started)
				s.logf("%s: %s: error=%v", started.process.Name, chosen.name, err)
				s.countEventIf(err == nil, operationPrefix+chosen.name)
				started.checkError(err)
			})
		}
		if s.DrawBool(0.1) {
			s.startLockers()
		}
		method := pickRandom(s.Random, protocol.ScanShard.Descriptor, protocol.GetSweepPlan.Descriptor,
			protocol.CopyBlocks.Descriptor)
		s.control.Sleep(s.DrawDuration(time.Second, 10*time.Minute))
		s.waitForRequest(method, s.DrawDuration(5*time.Minute, time.Hour))
	}
}

func (c *client) startOperation(run func(*operation)) {
	started := &operation{simulation: c.simulation, ctx: context.Background(), process: c.process, library: c.library}
	c.process.Go(func() {
		c.operationCount++
		started.pin = &pinRecord{user: c.name, startTime: c.Now()}
		defer func() {
			c.operationCount--
			started.releasePins()
		}()
		run(started)
	})
}

// checkError fails the run on an error that no injected fault justifies.
func (o *operation) checkError(err error) {
	switch errcode.Classify(err) {
	case 0, errcode.Conflict, errcode.NotFound, errcode.NoQuorum, errcode.OutcomeUnknown, errcode.Unavailable,
		errcode.NoSpace, errcode.Aborted, errcode.Overloaded:
	case errcode.LeaseExpired:
		if o.oracle.protection.refresh(); !o.oracle.protection.hasLostLease(o.pin) {
			o.Failf("%s has lost no lease, and got: %w", o.process.Name, err)
		}
	case errcode.Corrupt:
		if !o.oracle.storage.isExplainedByRemoval(err, o.pin.startTime) {
			o.Failf("%s got a report of data loss that no server removal explains: %w", o.process.Name, err)
		}
	default:
		o.Failf("%s got an error of class %q: %w", o.process.Name, errcode.Classify(err), err)
	}
}

func (o *operation) findVersion(version cowstore.Version) *versionRecord {
	record := o.oracle.protection.versions[uint64(version)]
	if record == nil {
		// The version was superseded within the commit that created it.
		o.oracle.protection.refresh()
		record = o.oracle.protection.versions[uint64(version)]
	}
	return record
}

// pinVersion tells the oracle that the operation has a version open, and returns its record.
func (o *operation) pinVersion(version cowstore.Version) *versionRecord {
	record := o.findVersion(version)
	record.pins, o.pinnedVersions = append(record.pins, o.pin), append(o.pinnedVersions, record)
	return record
}

func (o *operation) releasePins() {
	protection := o.oracle.protection
	protection.openFiles = slices.DeleteFunc(protection.openFiles, func(open openFile) bool { return open.pin == o.pin })
	for _, record := range o.pinnedVersions {
		record.pins = removeElement(record.pins, o.pin)
	}
}

// sleepSometimes keeps a transaction or a reader open, at times for longer than retention and a whole cycle.
func (o *operation) sleepSometimes(probability float64) {
	if o.DrawBool(probability) {
		o.sleepWithinFaultPhase(o.process, o.DrawDuration(pickRandom(o.Random, time.Second, 2*time.Hour), 16*time.Hour))
	}
}

const (
	workDirectory = "/work"
	// cloneDirectory holds the directory clones. Each has a new name, and no file is created in one.
	cloneDirectory = "/clones"
)

// pickWorkPath returns one of a few paths, which may not exist.
func (s *simulation) pickWorkPath() string {
	return fmt.Sprintf("%s/shot-%d/file-%d", workDirectory, s.Random.IntN(2), s.Random.IntN(4))
}

// pickExistingPath returns a file whose path starts with prefix, if there is one.
func (s *simulation) pickExistingPath(prefix string) string {
	paths := slices.Sorted(maps.Keys(s.oracle.namespace.getCurrent()))
	paths = slices.DeleteFunc(paths, func(path string) bool { return !strings.HasPrefix(path, prefix) })
	if len(paths) == 0 {
		return s.pickWorkPath()
	}
	return pickRandom(s.Random, paths...)
}

func (o *operation) pickPath(prefix string) string {
	return cmp.Or(o.hotPath, o.pickExistingPath(prefix))
}

// pickEarlierVersion returns a path and the version that it had at some time, which is 0 if it was absent.
func (o *operation) pickEarlierVersion() (string, cowstore.Version) {
	path := o.pickWorkPath()
	return path, cowstore.Version(pickRandom(o.Random, o.oracle.namespace.history...)[path].version)
}

func (o *operation) readCurrentVersion() error { return o.readFile(o.pickPath("/"), 0) }

func (o *operation) readRetainedVersion() error { return o.readFile(o.pickEarlierVersion()) }

func (o *operation) readFile(path string, version cowstore.Version) error {
	startIndex := o.oracle.namespace.getCurrentIndex()
	reader, err := o.library.OpenVersion(o.ctx, path, version)
	if version == 0 && errors.Is(err, errcode.NotFound) {
		o.oracle.namespace.checkFreshness(path, 0, startIndex)
	}
	if err != nil {
		return err
	}
	defer reader.Close()
	if opened := reader.Info().Version; version == 0 {
		o.oracle.namespace.checkFreshness(path, uint64(opened), startIndex)
	} else if opened != version {
		o.Failf("OpenVersion of %s returned version=%d, expected %d", path, opened, version)
	}
	return o.verifyReader(reader)
}

// verifyReader reads every block with data, and one random block, perhaps hours after the version was opened.
func (o *operation) verifyReader(reader *cowstore.Reader) error {
	version := o.pinVersion(reader.Info().Version)
	o.sleepSometimes(0.4)
	return o.verifyBlocks(reader, version, append(version.content.listIndexes(), drawOffset(o.Random, 2)/blockSize))
}

// readHotBlock downloads one block so often that its server redirects to relays.
func (o *operation) readHotBlock() (err error) {
	o.hotPath = o.pickPath("/")
	for count := 0; count < 12 && err == nil; count++ {
		err = o.readFirstBlock()
	}
	return err
}

func (o *operation) readFirstBlock() error {
	reader, err := o.library.Open(o.ctx, o.hotPath)
	if err != nil {
		return err
	}
	defer reader.Close()
	defer o.releasePins()
	version := o.pinVersion(reader.Info().Version)
	return o.verifyBlocks(reader, version, append(version.content.listIndexes(), 0)[:1])
}

func (o *operation) verifyBlocks(reader *cowstore.Reader, version *versionRecord, indexes []int64) error {
	data := make([]byte, blockSize)
	for _, index := range indexes {
		count, err := reader.ReadAt(data, index*blockSize)
		if err != nil && !errors.Is(err, io.EOF) {
			o.countEventIf(errors.Is(err, cowstore.ErrLeaseExpired), eventReaderLostVersion)
			return err
		}
		if reader.Size() != version.content.size || !bytes.Equal(data[:count], version.content.readBlock(index)) {
			o.Failf("promise 2: block index=%d of version %d was read with other content", index, version.id)
		}
	}
	o.countEventIf(o.Now() > version.retainUntil+4*time.Hour, eventPinnedRead)
	return nil
}

func (o *operation) cloneDirectory() error {
	model := o.oracle.namespace
	source := pickRandom(o.Random, workDirectory, path.Dir(o.pickWorkPath()))
	destination := fmt.Sprintf("%s/%d", cloneDirectory, len(model.clones))
	clone := &intent{effects: []effect{model.expectClone(source, destination)}}
	model.clones[destination] = clone
	_, err := o.library.CloneDirectory(o.ctx, source, destination)
	model.checkOutcome(clone, err)
	return err
}
