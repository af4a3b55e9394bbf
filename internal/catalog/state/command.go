package state

import (
	"cmp"
	"context"
	"fmt"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/protocodec"
)

// Command is a kind of log entry, encoded as its ID followed by the Request protobuf message. The Response is only
// handed to the proposer in the same process, so it may be any type.
type Command[Request, Response any] struct {
	id           uint8
	name         string
	isIdempotent bool
}

type result struct {
	response any
	err      error
}

// NewCommand declares a command. Its ID is part of the stored format.
func NewCommand[Request, Response any](id uint8, name string) Command[Request, Response] {
	return Command[Request, Response]{id: id, name: name}
}

// Register sets the function that applies the command. It must be deterministic. If it returns an error, its writes
// are rolled back and the proposer receives the error.
func (c Command[Request, Response]) Register(machine *Machine, apply func(*Tx, *Request) (*Response, error)) {
	c.registerGuarded(machine, func(tx *Tx, request *Request) (any, *Response, error) {
		response, err := apply(tx, request)
		return request, response, err
	})
}

// registerGuarded is Register for a function that also returns the request that the machine's guard gets.
func (c Command[Request, Response]) registerGuarded(
	machine *Machine, apply func(*Tx, *Request) (guardedRequest any, _ *Response, _ error),
) {
	if _, ok := machine.handlers[c.id]; ok {
		panic(fmt.Sprintf("register command %s: id=%d is in use", c.name, c.id))
	}
	machine.handlers[c.id] = func(tx *Tx, encoded []byte) result {
		var response *Response
		var isDuplicate bool
		call, encoded := c.cutCall(encoded)
		err := tx.Try(func() error {
			return machine.applyChecked(func() (err error) {
				if isDuplicate, err = c.recordAssignment(tx, call, encoded); isDuplicate || err != nil {
					response = new(Response)
					return err
				}
				var request any
				request, response, err = apply(tx, takeRequest[Request](&machine.prefetcher.decoded, encoded))
				if err == nil && machine.guard != nil {
					err = machine.guard(tx, request, response)
				}
				return err
			})
		})
		err = cmp.Or(machine.checkSuspension(errcode.OutcomeUnknown), err)
		if err == nil && c.isIdempotent && !isDuplicate {
			tx.RecordEvent(c.computeEventKey(encoded), 0)
		}
		return result{response, err}
	}
}

// Replay applies entry to a simulated tx, if it is an entry of this command.
func (c Command[Request, Response]) Replay(tx *Tx, entry []byte, apply func(*Tx, *Request) (*Response, error)) {
	if len(entry) > 0 && entry[0] == c.id {
		_ = tx.Try(func() error { // A refused command has no effect.
			call, encoded := c.cutCall(entry[1:])
			isDuplicate, err := c.recordAssignment(tx, call, encoded)
			if !isDuplicate && err == nil {
				_, err = apply(tx, decodeCommand[Request](encoded))
			}
			return err
		})
	}
}

// Encode returns the log entry for request.
func (c Command[Request, Response]) Encode(request *Request) ([]byte, error) {
	entry, err := protocodec.AppendMessage([]byte{c.id}, request)
	if err != nil {
		return nil, errcode.InvalidArgument.Errorf("encode %s command: %w", c.name, err)
	}
	return entry, nil
}

// Propose appends the command to the log and returns the result of applying it.
func (c Command[Request, Response]) Propose(
	ctx context.Context, database *Database, request *Request,
) (*Response, error) {
	entry, err := c.Encode(request)
	if err != nil {
		return nil, err
	}
	if isDuplicate, err := c.detectDuplicate(ctx, database, entry[1:]); err != nil {
		return nil, err
	} else if isDuplicate {
		return new(Response), nil
	}
	entry = c.insertCall(ctx, database, entry)
	if prefetch := database.machine.prefetcher.handlers[c.id]; prefetch != nil && len(entry) >= largeCommandSize {
		// Replication takes less time than this, and so the applier would do most of it.
		prefetch(entry[1:])
	}
	return repeatDeclined(ctx, database, func() (*Response, error) { return c.proposeEntry(ctx, database, entry) })
}

// proposeEntry may return a *DeclinedError.
func (c Command[Request, Response]) proposeEntry(
	ctx context.Context, database *Database, entry []byte,
) (*Response, error) {
	applied, err := database.log.Propose(ctx, entry)
	if err != nil {
		return nil, err
	}
	outcome := applied.(result)
	return outcome.response.(*Response), outcome.err
}
