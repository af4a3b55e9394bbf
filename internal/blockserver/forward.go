package blockserver

import (
	"cmp"
	"context"
	"crypto/hmac"
	"errors"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/diskqueue"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// forwardTimeout bounds the transfer of a payload between two servers. After it, the client sends each copy itself.
const forwardTimeout = 3 * time.Second

// putReserved stores the payload of a reservation. Each member answers the client itself, so forwarding changes only
// the path of the bytes, and not who is authorized or what counts as durable (R5).
func (s *Server) putReserved(ctx context.Context, put requestedPut, payload []byte) error {
	if err := s.checkDestinations(put.ForwardTo); err != nil {
		return err
	}
	reserved, err := s.reservations.claimReservation(put.Reservation, put.putDemand)
	if err != nil {
		return err
	}
	defer s.reservations.endReservationIf(put.Reservation, func(*reservation) bool { return true })
	switch {
	case len(payload) > 0:
		if err := s.reservations.admitPayload(ctx, put.Reservation, payload, func(*reservation) {}); err != nil {
			return err
		}
		return s.storeAndForward(ctx, put, reserved.ticket, payload)
	case s.scheduler.Wait(ctx, reserved.forwarded, reservationLifetime):
		return s.storePayload(ctx, put, reserved.ticket, reserved.payload.Bytes)
	}
	return cmp.Or(ctx.Err(), newExpiryError(put.Reservation))
}

func (s *Server) checkDestinations(destinations []*protocol.PutReservation) error {
	if len(destinations) >= block.ReplicaCount {
		return errcode.InvalidArgument.Errorf("forward_to has %d elements, the limit is %d",
			len(destinations), block.ReplicaCount-1)
	}
	for _, destination := range destinations {
		if !hmac.Equal(destination.Signature, s.tokenKey.SignReservation(destination.Address, destination.Id)) {
			return errcode.PermissionDenied.Errorf("no block server has signed the reservation at address=%q",
				destination.Address)
		}
	}
	return nil
}

func (s *Server) storeAndForward(
	ctx context.Context, put requestedPut, ticket *diskqueue.Ticket, payload []byte,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	group := sched.NewGroup(s.scheduler, 0)
	for _, destination := range put.ForwardTo {
		group.Go(func() error {
			if err := s.forwardPayload(ctx, destination, payload); err != nil {
				cancel(err)
			}
			return context.Cause(ctx)
		})
	}
	err := s.storePayload(ctx, put, ticket, payload)
	return cmp.Or(group.Wait(), err)
}

// forwardPayload fails with errcode.Overloaded or errcode.Unavailable.
func (s *Server) forwardPayload(ctx context.Context, destination *protocol.PutReservation, payload []byte) error {
	ctx, cancel := s.scheduler.WithTimeout(ctx, forwardTimeout)
	defer cancel()
	_, _, err := protocol.ForwardPayload.CallWithPayload(ctx, s.caller, destination.Address, destination,
		[][]byte{payload})
	if err == nil || errors.Is(err, errcode.Overloaded) {
		return err
	}
	return errcode.Unavailable.Errorf("forward the payload to %s: %s", destination.Address, err.Error())
}

// acceptForwardedPayload returns before the payload is written, so no server holds memory for another's disk.
func (s *Server) acceptForwardedPayload(
	ctx context.Context, request *protocol.PutReservation, payload []byte,
) (*protocol.Empty, *buffer.Buffer, error) {
	if len(payload) == 0 {
		return nil, nil, errcode.InvalidArgument.Errorf("the request has no payload")
	}
	return nil, nil, s.reservations.admitPayload(ctx, request.Id, payload, func(reserved *reservation) {
		reserved.payload = rpc.RetainPayload(ctx, payload)
		close(reserved.forwarded)
	})
}
