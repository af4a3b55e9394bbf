package state

import (
	"github.com/klauspost/compress/snappy"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/state/statepb"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// stagedSlices is keyed by slot and index.
var stagedSlices = NewTable[statepb.Slice](231)

// StagedCommand is a command of feature level 3 whose request is too large for one log entry, or takes too long for
// the applier. It has three kinds of entries:
//
//  1. Slices store the request.
//  2. A prepare entry has no effect on the state. Each replica then executes the command's body beside the applier.
//  3. The link is the command's only effect, and its revision. It copies the body's writes, and finishes the command.
//
// Rows contain their revision and new IDs, so the prepare entry reserves both for the link.
type StagedCommand[Request, Response any] struct {
	sliceCommand   Command[statepb.Slice, protocol.Empty]
	prepareCommand Command[statepb.Prepare, statepb.Link]
	linkCommand    Command[statepb.Link, Response]
	// ids is the counter from which the body allocates. The link may skip numbers.
	ids Counter
}

// A LinkFunc finishes a staged command in the Tx of its link. It calls copyWrites to keep the writes of the body, and
// has written no row before then that the body reads or writes.
type LinkFunc[Response any] func(tx *Tx, copyWrites func()) (*Response, error)

// NewStagedCommand declares a command with the IDs from firstID to firstID+2, which are part of the stored format.
func NewStagedCommand[Request, Response any](firstID uint8, name string, ids Counter) StagedCommand[Request, Response] {
	return StagedCommand[Request, Response]{
		sliceCommand:   NewCommand[statepb.Slice, protocol.Empty](firstID, "Stage"+name),
		prepareCommand: NewCommand[statepb.Prepare, statepb.Link](firstID+1, "Prepare"+name),
		linkCommand:    NewCommand[statepb.Link, Response](firstID+2, "Link"+name),
		ids:            ids,
	}
}

type stagedBody[Request, Response any] struct {
	request *Request
	finish  LinkFunc[Response]
}

// Register sets the function that executes the command's body. That depends on nothing but its arguments, has no effect
// other than on them, and uses no ReferenceIndex or RangeScanner. If it reads a row that changes before the link, the
// applier executes it again, so it leaves frequently written rows to its LinkFunc.
func (c StagedCommand[Request, Response]) Register(machine *Machine, runBody func(*Tx, *Request) LinkFunc[Response]) {
	bindBody := func(staged []*statepb.Slice) func(*Tx) any {
		return func(tx *Tx) any {
			request := decodeSlices[Request](staged)
			return stagedBody[Request, Response]{request, runBody(tx, request)}
		}
	}
	c.sliceCommand.Register(machine, applySlice)
	c.prepareCommand.Register(machine, func(tx *Tx, prepare *statepb.Prepare) (*statepb.Link, error) {
		staged, err := loadSlices(tx, prepare.Request)
		if err != nil {
			return nil, err
		}
		link := &statepb.Link{
			Request:       prepare.Request,
			ReservedIndex: tx.revision + prepare.IndexDistance, LastId: c.ids.Get(tx) + prepare.IdDistance,
		}
		machine.staging.requested = machine.staging.newPreparation(link, c.ids, bindBody(staged))
		return link, nil
	})
	machine.staging.isLink[c.linkCommand.id] = true
	c.linkCommand.registerGuarded(machine, func(tx *Tx, link *statepb.Link) (any, *Response, error) {
		staged, err := loadSlices(tx, link.Request)
		if err != nil {
			return nil, nil, err
		}
		prepared := machine.takePreparation(tx, link, c.ids, bindBody(staged))
		body := prepared.body.(stagedBody[Request, Response])
		response, err := body.finish(tx, func() { prepared.copyWrites(tx) })
		// An interrupted request may have had more slices.
		for index := uint64(0); stagedSlices.Has(tx, NewKey(uint64(link.Request.Slot), index)); index++ {
			stagedSlices.Delete(tx, NewKey(uint64(link.Request.Slot), index))
		}
		return body.request, response, err
	})
}

func applySlice(tx *Tx, slice *statepb.Slice) (*protocol.Empty, error) {
	stagedSlices.Put(tx, NewKey(uint64(slice.Request.Slot), uint64(slice.Index)), slice)
	return &protocol.Empty{}, tx.level.Require(feature.Level3, "a staged command")
}

func loadSlices(reader Reader, request *statepb.StagedRequest) ([]*statepb.Slice, error) {
	staged := make([]*statepb.Slice, request.SliceCount)
	for index := range staged {
		staged[index] = stagedSlices.Get(reader, NewKey(uint64(request.Slot), uint64(index)))
		if staged[index].GetRequest().GetId() != request.Id {
			return nil, errcode.Unavailable.Errorf("another leader has overwritten slice %d of the request in slot=%d",
				index, request.Slot)
		}
	}
	return staged, nil
}

func decodeSlices[Request any](staged []*statepb.Slice) *Request {
	var compressed []byte
	for _, slice := range staged {
		compressed = append(compressed, slice.Content...)
	}
	encoded, err := snappy.Decode(nil, compressed)
	checkStorage(err)
	return decodeCommand[Request](encoded)
}
