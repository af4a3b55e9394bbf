// Package keepalive tells the catalog leader, through two proxies, that a block server is running, and learns whether
// the leader has anything new for it. docs/internals/liveness.md has the protocol.
package keepalive

import (
	"context"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A server whose heartbeat loop has made no progress for maxStallFactor liveness timeouts stops its keepalives.
const maxStallFactor = 20

// Options are the dependencies of a Sender.
type Options struct {
	Scheduler  sched.Scheduler
	Caller     rpc.Caller
	Directory  Directory
	Name, Rack string
	// ObserveAnswer receives each answer of the leader, with the time at which its keepalive was sent. It must not block.
	ObserveAnswer func(answer *protocol.KeepaliveAnswer, sendTime time.Duration)
}

// Session is what the latest heartbeat's response has told the server.
type Session struct {
	Token, MapVersion, ViewVersion uint64
	Interval                       time.Duration
}

// Sender sends a keepalive in each heartbeat interval, alternately to two proxies. The leader's timeout tolerates the
// loss of every second one, so this costs half as much as sending each to both.
type Sender struct {
	options Options
	renewed sched.Signal

	mutex sync.Mutex
	// session is nil while no keepalive may be sent. The leader knew the server's state at renewalTime.
	session     *Session
	renewalTime time.Duration
	proxies     proxySelector
}

// NewSender returns a Sender, which sends nothing until Renew.
func NewSender(options Options) *Sender {
	return &Sender{options: options, renewed: sched.NewSignal(), proxies: newProxySelector(options)}
}

// Renew states that the leader knows the server's current state. It is due in each interval.
func (s *Sender) Renew(session Session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.session == nil {
		s.renewed.Notify()
	}
	s.session, s.renewalTime = &session, s.options.Scheduler.Now()
}

// Suspend stops the keepalives until Renew, so that a server that cannot report counts as down.
func (s *Sender) Suspend() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.session = nil
}

// RecordDirectAnswer notes that the leader answers the server itself. A proxy that has no answer is then at fault.
func (s *Sender) RecordDirectAnswer(sendTime time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.proxies.recordLeaderAnswer(sendTime)
}

// RegisterHandlers adds the leader's probe to mux.
func (s *Sender) RegisterHandlers(mux *rpc.Mux) {
	rpc.Handle(mux, protocol.GetKeepalive, func(context.Context, *protocol.Empty) (*protocol.Keepalive, error) {
		if keepalive, _ := s.buildKeepalive(); keepalive != nil {
			return keepalive, nil
		}
		return nil, errcode.Unavailable.Errorf("block server %q has no session with the leader", s.options.Name)
	})
}

// buildKeepalive returns nil if none may be sent.
func (s *Sender) buildKeepalive() (keepalive *protocol.Keepalive, interval time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.session == nil {
		return nil, sched.NoTimeout
	}
	age, timeout := s.options.Scheduler.Now()-s.renewalTime, protocol.ComputeLivenessTimeout(s.session.Interval)
	if age > maxStallFactor*timeout {
		return nil, s.session.Interval
	}
	return &protocol.Keepalive{
		Name: s.options.Name, Session: s.session.Token, MapVersion: s.session.MapVersion, ViewVersion: s.session.ViewVersion,
		HasOverdueHeartbeat: age > timeout,
	}, s.session.Interval
}

// Run sends keepalives until ctx ends.
func (s *Sender) Run(ctx context.Context) {
	ctx = rpc.WithPriority(ctx, flow.PriorityHigh)
	calls := sched.NewGroup(s.options.Scheduler, 0)
	for sequence := 0; ctx.Err() == nil; sequence++ {
		keepalive, interval := s.buildKeepalive()
		if keepalive == nil {
			s.options.Scheduler.Wait(ctx, s.renewed, interval)
			continue
		}
		calls.Go(func() error {
			s.sendKeepalive(ctx, keepalive, sequence, protocol.ComputeLivenessTimeout(interval))
			return nil
		})
		s.options.Scheduler.Wait(ctx, nil, interval)
	}
	_ = calls.Wait() // No call returns an error.
}

func (s *Sender) sendKeepalive(
	ctx context.Context, keepalive *protocol.Keepalive, sequence int, livenessTimeout time.Duration,
) {
	scheduler := s.options.Scheduler
	sendTime := scheduler.Now()
	s.mutex.Lock()
	address := s.proxies.chooseAddress(sequence, sendTime)
	s.mutex.Unlock()

	// The proxy answers within one liveness timeout.
	ctx, cancel := scheduler.WithTimeout(ctx, 2*livenessTimeout)
	defer cancel()
	answer, err := protocol.SendKeepalive.Call(ctx, s.options.Caller, address, keepalive)
	isAnswered := answer.GetStatus() != protocol.KeepaliveAnswer_UNANSWERED

	s.mutex.Lock()
	isCurrentSession := s.session != nil && s.session.Token == keepalive.Session
	if isAnswered {
		s.proxies.recordLeaderAnswer(sendTime)
	} else if err != nil || s.proxies.hasLeaderAnswerSince(sendTime) {
		s.proxies.suspendAddress(address, scheduler.Now()+suspensionFactor*livenessTimeout)
	}
	s.mutex.Unlock()
	if isAnswered && isCurrentSession {
		s.options.ObserveAnswer(answer, sendTime)
	}
}
