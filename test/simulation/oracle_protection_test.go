package simulation

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// protectionRefreshInterval is the precision with which the oracle knows when a protection ended.
const protectionRefreshInterval = 5 * time.Minute

// protectionOracle knows which blocks are protected, from its own copy of every uploaded block and reference counts. It
// checks that leases and versions last as long as promised, in true time and not in epochs.
type protectionOracle struct {
	*oracle
	blocks map[block.Key]*blockRecord
	// pendingBlocks were uploaded by transactions that are not known to be closed.
	pendingBlocks []*blockRecord
	// versions includes the purged ones.
	versions         map[uint64]*versionRecord
	unpurgedVersions []*versionRecord
	leases           map[block.LeaseID]*leaseRecord
	leaseCount       block.LeaseID
	// expiryTimes holds, for each user, when the expiry of a lease was last noticed.
	expiryTimes  map[string]time.Duration
	refreshIndex uint64
	openFiles    []openFile
}

// openFile is a file of an open transaction. pin applies to its current base, which a rebase replaces.
type openFile struct {
	pin  *pinRecord
	file *cowstore.File
}

type blockRecord struct {
	key     block.Key
	pointer block.Pointer
	data    []byte
	// stores have acknowledged a put.
	stores []uint64
	// referenceCount counts the unpurged versions that reach the block.
	referenceCount int
	// retainUntil is grace_period after the block was last seen protected.
	retainUntil time.Duration
}

type versionRecord struct {
	id      uint64
	root    *protocol.Root
	content fileContent
	blocks  []*blockRecord
	// retainUntil is retention after the version was last seen current.
	retainUntil time.Duration
	// seenIndex is the last log index at which the version was seen unpurged.
	seenIndex uint64
	pins      []*pinRecord
}

type leaseRecord struct {
	user        string
	sequence    uint64
	renewalTime time.Duration
}

// pinRecord is a reader or a base that a client has open.
type pinRecord struct {
	user string
	// startTime is when the call that returned the version began.
	startTime time.Duration
}

func newProtectionOracle(parent *oracle) *protectionOracle {
	return &protectionOracle{
		oracle: parent, blocks: map[block.Key]*blockRecord{}, versions: map[uint64]*versionRecord{},
		leases: map[block.LeaseID]*leaseRecord{}, expiryTimes: map[string]time.Duration{},
	}
}

func (p *protectionOracle) recordPut(request *protocol.PutBlocksRequest, payload []byte) {
	// The content of a forwarded put is in the request to the forwarder.
	isForwarded := len(payload) == 0
	p.countEventIf(isForwarded, eventPutForwarded)
	p.countEventIf(!isForwarded && request.Reservation != 0 && len(request.ForwardTo) == 0, eventReservedDirectPut)
	for _, header := range request.Blocks {
		pointer := block.ReadPointer(header.Pointer)
		key := block.Key{Family: block.FamilyID(header.Family), ID: pointer.ID}
		record := p.blocks[key]
		if record == nil {
			record = &blockRecord{key: key, pointer: pointer}
			p.blocks[key], p.pendingBlocks = record, append(p.pendingBlocks, record)
		}
		previousData := record.data
		if !isForwarded {
			record.data, payload = payload[:pointer.Length], payload[pointer.Length:]
		}
		if record.pointer != pointer || previousData != nil && !bytes.Equal(record.data, previousData) {
			p.Failf("R1: block %s was stored with two contents", key)
		}
		p.storage.putKeys[block.StoreID(request.Store)] = append(p.storage.putKeys[block.StoreID(request.Store)], key)
		record.stores = append(removeElement(record.stores, request.Store), request.Store)
	}
}

func (p *protectionOracle) openLease(user string) {
	p.leaseCount++
	p.leases[p.leaseCount] = &leaseRecord{user: user, renewalTime: p.Now()}
}

func (p *protectionOracle) renewLease(request *protocol.RenewLeaseRequest) {
	lease, current := p.leases[block.LeaseID(request.Lease)], getSettings()
	epoch := readReference(p.reference, namespace.GetEpoch)
	isRecent := request.ObservedEpoch+current.CountEpochs(current.LeaseTTL) >= epoch
	if lease == nil || request.Sequence <= lease.sequence || !isRecent {
		return
	}
	// A lease that has ended within lease_ttl fails the next refresh in any case.
	if p.Now()-lease.renewalTime < current.LeaseTTL ||
		!hasEnded(readReference(p.reference, namespace.GetFrontier), block.LeaseID(request.Lease)) {
		lease.sequence, lease.renewalTime = request.Sequence, p.Now()
	}
}

// hasEnded relies on no run using all transaction IDs of a lease.
func hasEnded(closed frontier.Set, lease block.LeaseID) bool {
	_, end := lease.Transactions()
	return closed.Contains(end - 1)
}

// hasLostLease reports whether the pin may have been without a live lease. A client can be unaware of an expiry for up
// to lease_ttl.
func (p *protectionOracle) hasLostLease(pin *pinRecord) bool {
	expiryTime, hasExpired := p.expiryTimes[pin.user]
	return hasExpired && expiryTime >= pin.startTime-getSettings().LeaseTTL
}

// refresh brings the protected set up to the last committed entry.
func (p *protectionOracle) refresh() {
	index, _ := p.reference.machine.GetApplied()
	if index == p.refreshIndex {
		return
	}
	p.refreshIndex = index
	closed := readReference(p.reference, namespace.GetFrontier)
	p.refreshLeases(closed)
	p.pendingBlocks = slices.DeleteFunc(p.pendingBlocks, func(record *blockRecord) bool {
		return closed.Contains(record.key.Transaction)
	})
	p.extendProtection(p.pendingBlocks)
	p.namespace.extendRetention()
	for _, root := range readReference(p.reference, listUnpurgedVersions) {
		version := p.loadVersion(root.Version, root.Root)
		version.seenIndex = index
		p.countEventIf(p.Now() > version.retainUntil+2*time.Hour && p.snapshots.findHolder(version.id) != 0,
			eventSnapshotOutlastsRetention)
		p.extendProtection(version.blocks)
	}
	p.unpurgedVersions = slices.DeleteFunc(p.unpurgedVersions, func(version *versionRecord) bool {
		if version.seenIndex != index {
			p.recordPurge(version)
		}
		return version.seenIndex != index
	})
}

// skipEras ends every lease, forgets the versions that a rollback has lost, and protects those that it has restored.
func (p *protectionOracle) skipEras(eraCount uint64) {
	for _, lease := range p.leases {
		p.expiryTimes[lease.user] = p.Now()
	}
	clear(p.leases)
	p.leaseCount += block.LeaseID(eraCount * block.CounterStride)
	for _, record := range p.blocks {
		record.referenceCount = 0
	}
	p.unpurgedVersions = nil
	for _, root := range readReference(p.reference, listUnpurgedVersions) {
		version := p.versions[root.Version]
		p.unpurgedVersions = append(p.unpurgedVersions, version)
		for _, record := range version.blocks {
			record.referenceCount++
		}
	}
}

func (p *protectionOracle) extendProtection(records []*blockRecord) {
	retainUntil := p.Now() + getSettings().GracePeriod
	for _, record := range records {
		record.retainUntil = retainUntil
	}
}

func (p *protectionOracle) refreshLeases(closed frontier.Set) {
	for _, id := range slices.Sorted(maps.Keys(p.leases)) {
		if lease := p.leases[id]; hasEnded(closed, id) {
			if age := p.Now() - lease.renewalTime; age < getSettings().LeaseTTL {
				p.Failf("promise 3: lease %d expired %s after its renewal, before lease_ttl", id, age)
			}
			delete(p.leases, id)
			p.expiryTimes[lease.user] = p.Now()
			p.countEvent(eventLeaseExpired)
		}
	}
}

func (p *protectionOracle) listPins(version *versionRecord) []*pinRecord {
	pins := slices.Clone(version.pins)
	for _, open := range p.openFiles {
		if base, _ := open.file.Base(); uint64(base.Version) == version.id {
			pins = append(pins, open.pin)
		}
	}
	return pins
}

func (p *protectionOracle) recordPurge(version *versionRecord) {
	if p.Now() < version.retainUntil {
		p.Failf("promise 4: version %d was purged before its retention ends at time=%s", version.id, version.retainUntil)
	}
	if holder := p.snapshots.findHolder(version.id); holder != 0 {
		p.Failf("promise 3: version %d was purged while snapshot %d had it", version.id, holder)
	}
	for _, pin := range p.listPins(version) {
		if !p.hasLostLease(pin) {
			p.Failf("R4: version %d was purged while %s had it open under a live lease", version.id, pin.user)
		}
	}
	for _, record := range version.blocks {
		record.referenceCount--
	}
	p.countEventIf(p.isMarking && p.Now()-p.markStartTime > protectionRefreshInterval, eventPurgeDuringMark)
}

// loadVersion returns the record of an unpurged version. The first call walks its tree and checks its durability.
func (p *protectionOracle) loadVersion(id uint64, root *protocol.Root) *versionRecord {
	if known := p.versions[id]; known != nil {
		return known
	}
	version := &versionRecord{id: id, root: root, content: fileContent{int64(root.Size), map[int64]string{}}}
	p.versions[id], p.unpurgedVersions = version, append(p.unpurgedVersions, version)
	p.walkTree(version, root, mustSucceed(block.DecodePointer(root.Pointer)), root.Height, 0)
	p.extendProtection(version.blocks)
	p.checkReferencedBytes(version)
	p.countEventIf(root.Height >= 3, eventDeepTree)
	p.countEventIf(root.Height == 1 && root.Size <= blockSize, eventLeafOfOneSlot)
	return version
}

// checkSources requires that the versions after the first knownCount, which request has created, reference only blocks
// that the commit itself protects. Any other block would be there by chance.
func (p *protectionOracle) checkSources(knownCount int, request *protocol.CommitRequest, patches []*catalogpb.Patch) {
	transactions := []uint64{request.GetAttempt().GetTransaction()}
	for _, patch := range patches {
		if patch.Refusal == nil {
			transactions = append(transactions, patch.Attempt.Transaction)
		}
	}
	for _, version := range p.unpurgedVersions[knownCount:] {
		for _, operation := range request.GetOperations() {
			if write := operation.GetWrite(); proto.Equal(write.GetRoot(), version.root) {
				p.checkInheritance(version, cmp.Or(p.versions[write.BaseVersion], &versionRecord{}), transactions)
			}
		}
	}
}

func (p *protectionOracle) checkInheritance(version, base *versionRecord, transactions []uint64) {
	for _, record := range version.blocks {
		if !slices.Contains(transactions, uint64(record.key.Transaction)) && !slices.Contains(base.blocks, record) {
			p.Failf("R6: version %d references block %s, which its base %d does not", version.id, record.key, base.id)
		}
	}
}

func (p *protectionOracle) checkReferencedBytes(version *versionRecord) {
	isCounted, size := map[*blockRecord]bool{}, version.content.size
	var byteCount int64
	for _, record := range version.blocks {
		if !isCounted[record] {
			isCounted[record], byteCount = true, byteCount+int64(len(record.data))
		}
	}
	if byteCount > size+size/20+blockSize {
		p.Failf("promise 4: version %d of size=%d references %d bytes", version.id, size, byteCount)
	}
}

// walkTree adds a subtree to version. index is the subtree's position among those of its level.
func (p *protectionOracle) walkTree(
	version *versionRecord, root *protocol.Root, pointer block.Pointer, level uint32, index int64,
) {
	if pointer.IsHole() {
		return
	}
	data := p.referenceBlock(version, root, pointer.ID)
	if level == 0 || data == nil {
		version.content.setBlock(index, data)
		return
	}
	node := mustSucceed(tree.DecodeNode(data))
	for slot := range node.Len() {
		if child, childIndex := node.Slot(slot), index*int64(root.Fanout)+int64(slot); child.IsSliced() {
			version.content.setBlock(childIndex, p.walkSlices(version, root, child))
		} else {
			p.walkTree(version, root, child.Pointer, level-1, childIndex)
		}
	}
}

// walkSlices adds the blocks of a slot to version, and returns its content.
func (p *protectionOracle) walkSlices(version *versionRecord, root *protocol.Root, slot tree.Slot) []byte {
	p.countEventIf(len(tree.GroupByBlock(slot.Slices)) == 4, eventSlotOfManyBlocks)
	content := make([]byte, slot.GetLength())
	for _, slice := range slot.Slices {
		data := p.referenceBlock(version, root, slice.ID)
		if slice.Range != block.NewPointer(slice.ID, data).DeriveRange(slice.Span) {
			p.Failf("version %d has a slice of block %s without the capability of exactly its bytes", version.id, slice.ID)
			return nil
		}
		copy(content[slice.Position:], data[slice.Offset:slice.End()])
	}
	return content
}

// referenceBlock adds a block to version, and returns its content.
func (p *protectionOracle) referenceBlock(version *versionRecord, root *protocol.Root, id block.ID) []byte {
	key := block.Key{Family: block.FamilyID(root.Family), ID: id}
	record := p.blocks[key]
	if record == nil || len(record.stores) < block.ReplicaCount {
		p.Failf("R2, R5: version %d references block %s, which three stores have not acknowledged", version.id, key)
		return nil
	}
	version.blocks = append(version.blocks, record)
	if record.referenceCount++; record.referenceCount == 1 {
		p.storage.checkDurability(key)
	}
	return record.data
}
