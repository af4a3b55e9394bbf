package state

import (
	"context"
	"sync"
	"time"

	"github.com/klauspost/compress/snappy"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/protocodec"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state/statepb"
)

// journal/staged-commits.md has the measurements behind these values.
const (
	// sliceSize bounds the bytes that precede another command on a link between replicas.
	sliceSize = 128 << 10
	// stagingSlotCount lets one request be staged while another is prepared.
	stagingSlotCount = 2
	// maxPreparationCount bounds the preparations of a request. If all become invalid, the applier executes it.
	maxPreparationCount = 3
	// A reservation has reservationFactor times the entries and IDs that other commands took during the last preparation.
	reservationFactor = 2
	maxIndexDistance  = 1 << 16
	// minIDsPerIndex is the least ratio of a reservation's IDs to its entries.
	minIDsPerIndex          = 8
	preparationPollInterval = 2 * time.Millisecond
)

// stagingQueue orders a leader's staged commands. One is prepared at a time, so they cannot invalidate each other.
type stagingQueue struct {
	mutex sync.Mutex // guards the next two fields
	// slotLocks are taken in turn, from nextSlot.
	slotLocks [stagingSlotCount]sharedLock
	nextSlot  uint32

	// preparationLock guards the fields below.
	preparationLock sharedLock
	// These count what other commands took during the last preparation.
	usedIndexCount, usedIDCount uint64
	// waitForFollowers is nil until SetFollowerWait is called.
	waitForFollowers func(ctx context.Context, reservedIndex uint64)
}

// SetFollowerWait sets the function that returns once the followers' WaitForPreparation has, or after a timeout. An
// applier that reaches a link sooner has to wait, and its reads with it. It precedes the first proposal.
func (d *Database) SetFollowerWait(wait func(ctx context.Context, reservedIndex uint64)) {
	d.stagingQueue.waitForFollowers = wait
}

// WaitForPreparation returns once this replica has prepared the link at reservedIndex, or ctx has ended.
func (d *Database) WaitForPreparation(ctx context.Context, scheduler sched.Scheduler, reservedIndex uint64) error {
	for {
		if p := d.machine.staging.current.Load(); p != nil && p.link.ReservedIndex == reservedIndex {
			<-p.done // As for disk I/O, no scheduler is involved. The command's own limits bound the time.
			return nil
		}
		if err := sched.Sleep(ctx, scheduler, preparationPollInterval); err != nil {
			return err
		}
	}
}

// Propose stages request and returns the result of its link. It reserves the link at least minIndexDistance entries
// ahead, and suspends the ticket of ctx once the next request may be staged.
func (c StagedCommand[Request, Response]) Propose(
	ctx context.Context, scheduler sched.Scheduler, database *Database, request *Request, minIndexDistance uint64,
) (*Response, error) {
	q := &database.stagingQueue
	q.mutex.Lock()
	slot := q.nextSlot
	q.nextSlot = (slot + 1) % stagingSlotCount
	q.mutex.Unlock()
	releaseSlot, err := q.slotLocks[slot].acquire(ctx, scheduler, true)
	if err != nil {
		return nil, err
	}
	defer releaseSlot()
	staged := &statepb.StagedRequest{Slot: slot, Id: scheduler.Uint64() | 1}
	if err := c.stageSlices(ctx, database, staged, request); err != nil {
		return nil, err
	}
	return repeatDeclined(ctx, database, func() (*Response, error) {
		unlock, err := q.preparationLock.acquire(ctx, scheduler, true)
		if err != nil {
			return nil, err
		}
		defer unlock()
		flow.GetTicket(ctx).Suspend()
		var link *statepb.Link
		for count, isValid := 0, false; count < maxPreparationCount && !isValid; count++ {
			if link, isValid, err = c.prepareLink(ctx, database, staged, minIndexDistance); err != nil {
				return nil, markUnlinked(err)
			}
		}
		entry, err := c.linkCommand.Encode(link)
		if err != nil {
			return nil, err
		}
		return c.linkCommand.proposeEntry(ctx, database, entry)
	})
}

// stageSlices sets staged.SliceCount.
func (c StagedCommand[Request, Response]) stageSlices(
	ctx context.Context, database *Database, staged *statepb.StagedRequest, request *Request,
) error {
	encoded, err := protocodec.AppendMessage(nil, request)
	if err != nil {
		return errcode.InvalidArgument.Errorf("encode %s command: %w", c.linkCommand.name, err)
	}
	compressed := snappy.Encode(nil, encoded)
	staged.SliceCount = uint32((len(compressed) + sliceSize - 1) / sliceSize)
	for index := range staged.SliceCount {
		content := compressed[index*sliceSize:]
		slice := &statepb.Slice{Request: staged, Index: index, Content: content[:min(len(content), sliceSize)]}
		if _, err := c.sliceCommand.Propose(ctx, database, slice); err != nil {
			return markUnlinked(err)
		}
	}
	return nil
}

// prepareLink requires preparationLock. isValid means that link would use the preparation if it were appended now.
func (c StagedCommand[Request, Response]) prepareLink(
	ctx context.Context, database *Database, staged *statepb.StagedRequest, minIndexDistance uint64,
) (link *statepb.Link, isValid bool, err error) {
	q := &database.stagingQueue
	prepare := &statepb.Prepare{
		Request: staged, IndexDistance: min(max(minIndexDistance, reservationFactor*q.usedIndexCount), maxIndexDistance),
	}
	prepare.IdDistance = max(minIDsPerIndex*prepare.IndexDistance, reservationFactor*q.usedIDCount)
	if link, err = c.prepareCommand.Propose(ctx, database, prepare); err != nil {
		return nil, false, err
	}
	prepared := database.machine.staging.current.Load()
	if prepared != nil {
		<-prepared.done
	}
	if q.waitForFollowers != nil {
		q.waitForFollowers(ctx, link.ReservedIndex)
	}
	err = database.ReadLocal(func(reader Reader) error {
		q.usedIndexCount = reader.Revision() - (link.ReservedIndex - prepare.IndexDistance)
		q.usedIDCount = c.ids.Get(reader) - (link.LastId - prepare.IdDistance)
		// A quarter of the reservation is left for the entries that are not applied yet.
		isValid = q.usedIndexCount <= prepare.IndexDistance*3/4 && q.usedIDCount <= prepare.IdDistance*3/4 &&
			prepared.isValid(link, reader.getView())
		return nil
	})
	return link, isValid, err
}

// markUnlinked takes the error of an entry before the link. Whatever its outcome, the command has had no effect.
func markUnlinked(err error) error {
	if errcode.Classify(err) == errcode.OutcomeUnknown {
		return errcode.Unavailable.Errorf("stage a large command: %s", err.Error())
	}
	return err
}
