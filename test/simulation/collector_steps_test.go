package simulation

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/test/simulation/virtual"
)

// collectorSteps report whether they had an effect. The first operationStepCount are the workload, and the rest faults.
var collectorSteps = []action[func(*collectorRun) bool]{
	{"create", 2, func(r *collectorRun) bool { return r.commitUpload(r.uploadPatch(nil)) }},
	{"patch", 16, func(r *collectorRun) bool { return r.commitUpload(r.uploadPatch(r.pickVersion())) }},
	{"upload, to commit later", 3, func(r *collectorRun) bool { return r.uploadPatch(r.pickVersion()) != nil }},
	{"commit an earlier upload", 4, func(r *collectorRun) bool {
		return len(r.uploads) > 0 && r.commitUpload(pickRandom(r.Random, r.uploads...))
	}},
	{"clone", 8, func(r *collectorRun) bool { return r.cloneVersion(r.pickVersion()) }},
	{"patch, clone and remove the patch", 4, (*collectorRun).cloneNewVersion},
	{"clone a directory", 2, (*collectorRun).cloneDirectory},
	{"remove", 6, func(r *collectorRun) bool { return r.removePath(r.pickPath()) }},
	{"remove a directory", 1, func(r *collectorRun) bool { return r.removePath(r.pickDirectory()) }},
	{"restore", 3, (*collectorRun).restoreVersion},
	{"purge", 1, func(r *collectorRun) bool {
		response, _ := r.catalog.Purge(adminContext, &protocol.PurgeRequest{Path: r.pickPath(), Run: r.Random.Uint64()})
		return response.GetVersionCount() > 0
	}},
	{"finalize the upgrade", 2, func(r *collectorRun) bool {
		return r.database.GetLocalLevel() < feature.Level3 && r.database.RaiseLevel(adminContext, feature.Level3) == nil
	}},

	{"leader change", 2, func(r *collectorRun) bool { r.startLeader(); return true }},
	{"power loss of a server", 2, func(r *collectorRun) bool { return r.cyclePower(r.pickServer()) }},
	{"power loss of all servers", 1, func(r *collectorRun) bool { return r.cyclePower(r.servers...) }},
	{"isolated server", 2, (*collectorRun).isolateServer},
	{"loss of one method", 3, (*collectorRun).loseMethod},
	{"unreadable tree nodes", 2, func(r *collectorRun) bool {
		return r.addRule(&virtual.Rule{Refusal: errcode.Corrupt, Matches: func(packet virtual.Packet) bool {
			return packet.Method == protocol.ReadNodes.Descriptor && r.DrawBool(0.8)
		}})
	}},
	{"delay and duplication", 2, func(r *collectorRun) bool {
		return r.addRule(&virtual.Rule{
			Matches: func(virtual.Packet) bool { return true }, MaxDelay: 3 * time.Second, DuplicationProbability: 0.2,
		})
	}},
	{"requested cycle", 1, func(r *collectorRun) bool {
		request := &protocol.RunGCRequest{Full: r.DrawBool(0.2), DryRun: r.DrawBool(0.5)}
		_, err := catalogclient.Call(adminContext, r.operator, protocol.RunGC, request)
		return err == nil
	}},
	{"change of the free space", 1, func(r *collectorRun) bool { r.isNearlyFull = r.DrawBool(0.3); return true }},
}

const operationStepCount = 12

var (
	adminContext     = rpc.WithPeer(context.Background(), rpc.Peer{Name: "operator", Role: rpc.RoleAdmin})
	collectorMethods = []*rpc.Descriptor{
		protocol.PollGC.Descriptor, protocol.ScanShard.Descriptor, protocol.ReadNodes.Descriptor,
		protocol.DeliverChunk.Descriptor, protocol.GetSweepPlan.Descriptor,
	}
)

// runSteps uses a random subset of the faults, and ends them all before it returns.
func (r *collectorRun) runSteps() {
	enabled := slices.Clone(collectorSteps[:operationStepCount])
	for _, fault := range collectorSteps[operationStepCount:] {
		if r.DrawBool(0.5) {
			enabled = append(enabled, fault)
		}
	}
	maxPause := pickRandom(r.Random, time.Second, 4*time.Second)
	for range 30 + r.Random.IntN(50) {
		step := pickAction(r.Random, enabled)
		r.countEventIf(step.run(r), step.name)
		r.oracle.listLiveKeys() // It records the new versions.
		r.awaitedMethod, r.requestSignal = pickRandom(r.Random, collectorMethods...), sched.NewSignal()
		r.control.Wait(context.Background(), r.requestSignal, r.DrawDuration(50*time.Millisecond, maxPause))
	}
	for len(r.uploads) > 0 {
		r.commitUpload(r.uploads[0])
	}
	r.network.Rules, r.isNearlyFull = nil, false
	panicOnError(r.database.RaiseLevel(adminContext, feature.Level3))
}

func (r *collectorRun) pickDirectory() string { return fmt.Sprint("/shot-", r.Random.IntN(3)) }

func (r *collectorRun) pickPath() string { return fmt.Sprint(r.pickDirectory(), "/", r.Random.IntN(4)) }

// pickVersion returns a current or retained version, with a preference for the newest, or nil.
func (r *collectorRun) pickVersion() *protocol.FileInfo {
	page, _ := r.catalog.ListVersions(adminContext, &protocol.ListRequest{Path: "/"})
	files := page.GetFiles()
	if len(files) == 0 {
		return nil
	} else if r.DrawBool(0.3) {
		return slices.MaxFunc(files, func(left, right *protocol.FileInfo) int {
			return cmp.Compare(left.Version, right.Version)
		})
	}
	return pickRandom(r.Random, files...)
}

// upload is a tree whose transaction may still be open.
type upload struct {
	lease block.LeaseID
	write *protocol.WriteFile
	keys  []block.Key
}

// uploadPatch changes a few blocks of base, or starts a family if base is nil.
func (r *collectorRun) uploadPatch(base *protocol.FileInfo) *upload {
	const fanout, maxBlockCount = 2, 6
	started := &upload{lease: r.openLease(), write: &protocol.WriteFile{BaseVersion: base.GetVersion()}}
	transaction, _ := started.lease.Transactions()
	root := tree.Root{Family: block.FamilyID(transaction), BlockSize: blockSize, Fanout: fanout}
	if base != nil {
		root = mustSucceed(tree.DecodeRoot(base.Root))
	}
	var blocks []store.Block
	addBlock := func(content []byte) block.Pointer {
		id := block.ID{
			Transaction: transaction, Sequence: uint32(len(blocks) + 1),
			Partition: block.PartitionID(1 + r.Random.IntN(len(r.servers))),
		}
		blocks = append(blocks, store.Block{Family: root.Family, Pointer: block.NewPointer(id, content), Data: content})
		return blocks[len(blocks)-1].Pointer
	}
	edit := tree.Edit{KeepCount: tree.KeepAll, Size: root.GetOffset(maxBlockCount)}
	for _, index := range slices.Sorted(slices.Values(r.Random.Perm(maxBlockCount)[:1+r.Random.IntN(3)])) {
		slot := tree.Slot{Pointer: addBlock(fmt.Append(nil, "block ", index))}
		edit.Changes = append(edit.Changes, tree.Entry{Index: uint64(index), Slot: slot})
	}
	root = mustSucceed(tree.Tree{Root: root, Loader: r.oracle}.Apply(adminContext, edit,
		func(node tree.Node) block.Pointer {
			pointer := addBlock(node.Bytes())
			r.oracle.nodes[pointer] = node
			return pointer
		}))
	started.write.Root = root.Encode()
	for _, added := range blocks {
		r.putBlock(added)
		started.keys = append(started.keys, block.Key{Family: added.Family, ID: added.Pointer.ID})
	}
	r.uploads = append(r.uploads, started)
	return started
}

// putBlock bypasses the network, because no repair would fill a replica that a fault had made it miss.
func (r *collectorRun) putBlock(added store.Block) {
	partition, finished := added.Pointer.ID.Partition, sched.NewSignal()
	for _, member := range r.listMembers(partition) {
		member.process.Go(func() {
			panicOnError(member.store.Put(partition, 1, []store.Block{added}))
			r.control.Notify(finished)
		})
		r.control.Wait(context.Background(), finished, sched.NoTimeout)
	}
}

func (r *collectorRun) openLease() block.LeaseID {
	return block.LeaseID(mustSucceed(r.catalog.OpenLease(adminContext, &protocol.ClientInfo{})).Lease)
}

func newAttempt(lease block.LeaseID) *protocol.Attempt {
	transaction, _ := lease.Transactions()
	return &protocol.Attempt{Transaction: uint64(transaction), Number: 1}
}

func (r *collectorRun) releaseLease(lease block.LeaseID) {
	mustSucceed(r.catalog.ReleaseLease(adminContext, &protocol.ReleaseLeaseRequest{Lease: uint64(lease)}))
}

// commitOperation releases lease. It returns the operation's file with its path, or nil after a refusal.
func (r *collectorRun) commitOperation(lease block.LeaseID, operation *protocol.Operation) *protocol.FileInfo {
	defer r.releaseLease(lease)
	operation.Precondition = &protocol.Precondition{Force: true}
	result, err := r.catalog.Commit(adminContext,
		&protocol.CommitRequest{Attempt: newAttempt(lease), Operations: []*protocol.Operation{operation}})
	if r.logf("commit %v: %v error=%v", operation, result, err); err != nil || result.Refusal != nil {
		return nil
	}
	r.oracle.listLiveKeys() // It records the new versions.
	return &protocol.FileInfo{Path: operation.Path, Version: append(result.Files, nil)[0].GetVersion()}
}

func (r *collectorRun) commitWrite(finished *upload) *protocol.FileInfo {
	r.uploads = removeElement(r.uploads, finished)
	return r.commitOperation(finished.lease,
		&protocol.Operation{Path: r.pickPath(), Kind: &protocol.Operation_Write{Write: finished.write}})
}

func (r *collectorRun) commitUpload(finished *upload) bool { return r.commitWrite(finished) != nil }

func (r *collectorRun) cloneVersion(source *protocol.FileInfo) bool {
	return source != nil && r.commitOperation(r.openLease(), &protocol.Operation{
		Path: r.pickPath(),
		Kind: &protocol.Operation_Clone{Clone: &protocol.CloneFile{SourcePath: source.Path, SourceVersion: source.Version}},
	}) != nil
}

// cloneNewVersion leaves the blocks of a newly closed transaction to a version that no write has created.
func (r *collectorRun) cloneNewVersion() bool {
	patched := r.commitWrite(r.uploadPatch(r.pickVersion()))
	return r.cloneVersion(patched) && r.removePath(patched.Path)
}

func (r *collectorRun) cloneDirectory() bool {
	destination := r.pickDirectory()
	r.removePath(destination)
	lease := r.openLease()
	defer r.releaseLease(lease)
	result, err := r.catalog.CloneDirectory(adminContext,
		&protocol.CloneDirectoryRequest{Attempt: newAttempt(lease), SourcePath: r.pickDirectory(), Path: destination})
	return err == nil && result.Refusal == nil
}

func (r *collectorRun) removePath(path string) bool {
	remove := &protocol.Operation_Remove{Remove: &protocol.Remove{Recursive: true}}
	return r.commitOperation(r.openLease(), &protocol.Operation{Path: path, Kind: remove}) != nil
}

func (r *collectorRun) restoreVersion() bool {
	file := r.pickVersion()
	return file != nil && r.commitOperation(r.openLease(), &protocol.Operation{
		Path: file.Path, Kind: &protocol.Operation_Restore{Restore: &protocol.Restore{Version: file.Version}},
	}) != nil
}

func (r *collectorRun) pickServer() *collectorServer { return pickRandom(r.Random, r.servers...) }

func (r *collectorRun) cyclePower(servers ...*collectorServer) bool {
	for _, server := range servers {
		server.disk = server.disk.Crash(r.Random)
		server.process.Kill()
		r.startServer(server)
	}
	return true
}

// addRule removes rule after up to 5 cycles.
func (r *collectorRun) addRule(rule *virtual.Rule) bool {
	r.network.Rules = append(r.network.Rules, rule)
	duration := r.DrawDuration(time.Second, 20*time.Second)
	r.Schedule(duration, func() { r.network.Rules = removeElement(r.network.Rules, rule) })
	return true
}

func (r *collectorRun) isolateServer() bool {
	name := r.pickServer().name
	return r.addRule(&virtual.Rule{LossProbability: 1, Matches: func(packet virtual.Packet) bool {
		return packet.Source == name || packet.Destination == name
	}})
}

// loseMethod makes replicas miss cycles and so hold back S.
func (r *collectorRun) loseMethod() bool {
	method, name := pickRandom(r.Random, collectorMethods...), pickRandom(r.Random, "", r.pickServer().name)
	rule := &virtual.Rule{LossProbability: pickRandom(r.Random, 0.5, 1), Matches: func(packet virtual.Packet) bool {
		return packet.Method == method && (name == "" || packet.Source == name || packet.Destination == name)
	}}
	if r.DrawBool(0.5) {
		rule.Refusal = errcode.Unreachable
	}
	return r.addRule(rule)
}

func (r *collectorRun) readState(read func(state.Reader)) {
	panicOnError(r.database.ReadLocal(func(reader state.Reader) error {
		read(reader)
		return nil
	}))
}
