package blockserver

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/diskqueue"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// ticketLifetime is how long a reservation without its payload occupies the disk's queue, which slow and dead clients
	// would otherwise fill. A later payload waits as long again for admission.
	ticketLifetime = time.Second
	// maxDeferralTime bounds the wait for memory, which a disk that hangs never frees.
	maxDeferralTime = 2 * time.Second
	// reservationLifetime bounds the wait for the payload, and claimTimeout that of a forwarded one for its PutBlocks.
	reservationLifetime = 5 * time.Minute
	claimTimeout        = time.Minute
	expiryInterval      = 100 * time.Millisecond
)

var admissionBackoff = sched.Backoff{Initial: 10 * time.Millisecond, Limit: 100 * time.Millisecond}

// reservation is a put that was admitted before its payload.
type reservation struct {
	putDemand
	startTime time.Duration
	// forwarded is closed once payload is set.
	forwarded chan struct{}

	// The table's mutex guards the remaining fields. ticket is nil after it has expired.
	ticket      *diskqueue.Ticket
	payload     *buffer.Buffer
	renewalTime time.Duration
	// isClaimed means that a PutBlocks call will end the reservation, and hasPayload that ticket no longer expires.
	isClaimed, hasPayload bool
}

// reservationTable holds a server's reservations under random IDs.
type reservationTable struct {
	scheduler      sched.Scheduler
	mutex          sync.Mutex
	entries        map[uint64]*reservation
	lastExpiryTime time.Duration
}

func (s *Server) reservePut(ctx context.Context, request *protocol.PutBlocksRequest) (*protocol.PutReservation, error) {
	s.reservations.expireReservations()
	put, err := s.decodePutRequest(ctx, request)
	if err != nil {
		return nil, err
	}
	if request.Reservation != 0 {
		return s.waitForMemory(ctx, request.Reservation, put.putDemand)
	}
	err = cmp.Or(put.store.Err(), put.store.CheckRoute(block.PartitionID(put.Partition), put.Generation))
	if err != nil {
		s.Repair.RequestMapUpdate()
		return nil, err
	}
	if err := put.store.CheckPutSpace(int64(put.size)); err != nil {
		return nil, err
	}
	ticket, err := put.store.GetQueue().Admit(diskqueue.Request{
		Class: diskqueue.Put, User: put.user, Cost: store.GetWriteCost(int64(put.size)),
		RefusalDelay: time.Duration(request.MaxDelayMicroseconds) * time.Microsecond, IsDeferrable: true,
	})
	if err != nil {
		return nil, err
	}
	return s.describeReservation(s.reservations.addReservation(put.putDemand, ticket), ticket), nil
}

func (s *Server) describeReservation(id uint64, ticket *diskqueue.Ticket) *protocol.PutReservation {
	description := &protocol.PutReservation{
		Id: id, Address: s.address, Signature: s.tokenKey.SignReservation(s.address, id),
		DelayMicroseconds: uint32(ticket.Delay.Microseconds()),
	}
	select {
	case <-ticket.HasMemory:
	default:
		description.IsDeferred = true
	}
	return description
}

// waitForMemory also renews a reservation that has memory, while the client waits for another member.
func (s *Server) waitForMemory(ctx context.Context, id uint64, demand putDemand) (*protocol.PutReservation, error) {
	ticket := s.reservations.renewTicket(id, demand)
	if ticket == nil {
		return nil, newExpiryError(id)
	}
	s.scheduler.Wait(ctx, ticket.HasMemory, protocol.ReservationPollTimeout)
	return s.describeReservation(id, ticket), nil
}

// renewTicket returns nil if the reservation cannot wait any longer.
func (t *reservationTable) renewTicket(id uint64, demand putDemand) *diskqueue.Ticket {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	r, now := t.entries[id], t.scheduler.Now()
	if r == nil || r.putDemand != demand || r.ticket == nil || r.hasPayload || now-r.startTime > maxDeferralTime {
		return nil
	}
	r.renewalTime = now
	return r.ticket
}

func (s *Server) releasePut(ctx context.Context, request *protocol.PutReservation) (*protocol.Empty, error) {
	user := rpc.GetPeer(ctx).GetPrincipal()
	s.reservations.endReservationIf(request.Id, func(r *reservation) bool { return r.user == user && !r.isClaimed })
	return nil, nil
}

func (t *reservationTable) addReservation(demand putDemand, ticket *diskqueue.Ticket) (id uint64) {
	added := &reservation{putDemand: demand, ticket: ticket, forwarded: make(chan struct{}), startTime: t.scheduler.Now()}
	added.renewalTime = added.startTime
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id == 0 || t.entries[id] != nil {
		id = t.scheduler.Uint64()
	}
	t.entries[id] = added
	return id
}

// expireReservations precedes each admission.
func (t *reservationTable) expireReservations() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.scheduler.Now()
	if now-t.lastExpiryTime < expiryInterval {
		return
	}
	t.lastExpiryTime = now
	for id, r := range t.entries {
		switch age := now - r.startTime; {
		case !r.isClaimed && (age >= reservationLifetime || r.hasPayload && age >= claimTimeout):
			t.removeReservation(id)
		case now-r.renewalTime >= ticketLifetime && !r.hasPayload:
			r.releaseTicket()
		}
	}
}

// removeReservation requires the mutex.
func (t *reservationTable) removeReservation(id uint64) {
	t.entries[id].releaseTicket()
	t.entries[id].payload.Release()
	delete(t.entries, id)
}

func (r *reservation) releaseTicket() {
	if r.ticket != nil {
		r.ticket.Release()
		r.ticket = nil
	}
}

func (t *reservationTable) endReservationIf(id uint64, mayEnd func(*reservation) bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if r := t.entries[id]; r != nil && mayEnd(r) {
		t.removeReservation(id)
	}
}

// newExpiryError is errcode.Overloaded, because a client repeats the put without suspecting the server.
func newExpiryError(id uint64) error {
	return errcode.Overloaded.Errorf("the put reservation id=%016x has expired or was used", id)
}

func (t *reservationTable) claimReservation(id uint64, demand putDemand) (*reservation, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	r := t.entries[id]
	if r == nil || r.isClaimed || r.putDemand != demand {
		return nil, newExpiryError(id)
	}
	r.isClaimed = true
	return r, nil
}

// admitPayload gives the reservation a ticket that does not expire. It calls onAdmitted under the mutex.
func (t *reservationTable) admitPayload(
	ctx context.Context, id uint64, payload []byte, onAdmitted func(*reservation),
) (err error) {
	admissionBackoff.Retry(ctx, t.scheduler, ticketLifetime, func() (isDone bool) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		r := t.entries[id]
		if r == nil || r.hasPayload {
			err = newExpiryError(id)
			return true
		}
		if err = r.checkPayloadSize(payload); err == nil && r.ticket == nil {
			r.ticket, err = r.store.ReservePut(r.user, int64(r.size))
		}
		if r.hasPayload = err == nil; r.hasPayload {
			onAdmitted(r)
		}
		return !errors.Is(err, errcode.Overloaded)
	})
	return err
}
