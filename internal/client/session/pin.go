package session

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// pinnedVersion is shared by the Pins of one version. It leaves Session.pins with its last reference, or when the
// catalog rejects it.
type pinnedVersion struct {
	referenceCount int
	root           *protocol.Root
}

// Pin keeps one version from being purged. It costs no round trip: it travels with the renewals made while it is held.
type Pin struct {
	// File describes the pinned version. It is immutable.
	File *protocol.FileInfo
	// IsUncontended reports that a lookup returned the version, and that the catalog saw no competing writers.
	IsUncontended bool

	session *Session
	// shared is nil after Release. Session.mutex guards it.
	shared *pinnedVersion
}

// OpenVersion pins the version that lookup returns, which must not be retired when lookup reads the catalog. It calls
// lookup again if the lease did not protect the first answer.
func (s *Session) OpenVersion(ctx context.Context, lookup func() (*protocol.LookupResponse, error)) (*Pin, error) {
	for {
		var inFlight call
		if err := s.useLease(ctx, func(held *lease) { inFlight = held.startCall() }); err != nil {
			return nil, err
		}
		response, err := lookup()
		if err != nil {
			s.endCall(inFlight)
			return nil, err
		}
		pin := s.PinVersion(response.File)
		if !s.endCall(inFlight) {
			pin.Release()
			continue
		}
		if pin.isLost() {
			return nil, errcode.LimitExceeded.Errorf(
				"version %d of %q cannot be pinned: the limit is %d open versions for each client",
				pin.File.GetVersion(), pin.File.GetPath(), limits.MaxPinsPerLease)
		}
		pin.IsUncontended = !response.File.GetIsContended()
		return pin, nil
	}
}

// PinVersion pins a version that is protected at the time of the call: by another Pin, or by the call in flight that
// returned it. Past the limit on pins, the returned Pin is lost from the start.
func (s *Session) PinVersion(file *protocol.FileInfo) *Pin {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.addPin(file, limits.MaxPinsPerLease-s.reservedPinCount)
}

// PinContainedVersion pins a version of the snapshot that p holds. It returns nil if p may no longer protect that, or
// at the limit on pins.
func (p *Pin) PinContainedVersion(file *protocol.FileInfo) *Pin {
	s := p.session
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current := s.getCurrentLease(); current == nil || s.mayHaveExpired(current) || !p.isHeld() {
		return nil
	}
	if pin := s.addPin(file, limits.MaxPinsPerLease-s.reservedPinCount); pin.isHeld() {
		return pin
	}
	return nil
}

// ReservePins guarantees pinCount calls of PinReservedVersion until release is called.
func (s *Session) ReservePins(pinCount int) (release func(), err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err = limits.Check("number of open versions", len(s.pins)+s.reservedPinCount+pinCount, limits.MaxPinsPerLease)
	if err != nil && pinCount > 0 {
		return nil, err
	}
	s.reservedPinCount += pinCount
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.reservedPinCount -= pinCount
	}, nil
}

// PinReservedVersion is PinVersion under ReservePins.
func (s *Session) PinReservedVersion(file *protocol.FileInfo) *Pin {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.addPin(file, limits.MaxPinsPerLease)
}

func (s *Session) addPin(file *protocol.FileInfo, maxPinCount int) *Pin {
	shared := s.pins[file.GetVersion()]
	if shared == nil {
		shared = &pinnedVersion{root: file.GetRoot()}
		if len(s.pins) < maxPinCount {
			s.pins[file.GetVersion()] = shared
		}
	}
	shared.referenceCount++
	return &Pin{File: file, session: s, shared: shared}
}

// SendPins renews the leases at once, so that the catalog has every pin.
func (s *Session) SendPins(ctx context.Context) error {
	if err := s.refreshing.Acquire(ctx); err != nil {
		return err
	}
	defer s.refreshing.Release()
	if s.ctx.Err() != nil {
		return errClosed
	}
	return s.refreshLeases(ctx, false)
}

func (s *Session) endCall(inFlight call) (wasProtected bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return inFlight.end()
}

// isLost reports whether the pin no longer protects its version: it was released, or the version was purged between
// the expiry of one lease and the opening of the next.
func (p *Pin) isLost() bool {
	p.session.mutex.Lock()
	defer p.session.mutex.Unlock()
	return !p.isHeld()
}

// IsPurged makes a round trip, and reports whether the catalog no longer has the version.
func (p *Pin) IsPurged(ctx context.Context) (bool, error) {
	err := p.session.SendPins(ctx)
	return p.isLost(), err
}

// Release drops the pin. It is idempotent, and accepts a nil Pin.
func (p *Pin) Release() {
	if p == nil {
		return
	}
	p.session.mutex.Lock()
	defer p.session.mutex.Unlock()
	if p.isHeld() {
		p.shared.referenceCount--
		if p.shared.referenceCount == 0 {
			delete(p.session.pins, p.File.GetVersion())
		}
	}
	p.shared = nil
}

func (p *Pin) isHeld() bool {
	return p.shared != nil && p.session.pins[p.File.GetVersion()] == p.shared
}
