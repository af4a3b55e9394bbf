package virtual

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// defaultCallTimeout applies to a call whose context has no deadline.
const defaultCallTimeout = time.Minute

// Packet describes a request or a response. An address is the name of a process.
type Packet struct {
	Source, Destination string
	// Origin is the host for which the request was forwarded, or else its sender. It is empty for SendMessage.
	Origin string
	// Method is nil for SendMessage.
	Method     *rpc.Descriptor
	IsResponse bool
	// Size is that of the body and the payload, or 0 for SendMessage.
	Size int
}

// Rule degrades the packets that it matches.
type Rule struct {
	Matches func(Packet) bool
	// A lost packet either resets the connection or leaves the caller to time out.
	LossProbability float64
	// A duplicate repeats a request that has succeeded. rpc.Caller promises that a refused request has no effect, so
	// those are not repeated.
	DuplicationProbability float64
	// MaxDelay bounds an additional random delay, which reorders packets.
	MaxDelay time.Duration
	// Refusal, if set, is the error of every request that matches, which is not sent.
	Refusal error
	// HitCount counts the packets that the rule has affected.
	HitCount int
}

// Exchange is a request that a server has executed.
type Exchange struct {
	Packet
	Body, Payload, ResponseBody []byte
	Err                         error
}

// Network carries RPCs between processes.
type Network struct {
	Rules []*Rule
	// ExemptHost, if set, names a host whose packets no rule affects.
	ExemptHost string

	world      *World
	maxLatency time.Duration
	observe    func(Exchange)
	listeners  map[string]listener
}

type listener struct {
	process *Process
	mux     *rpc.Mux
}

// NewNetwork returns a Network that passes each Exchange to observe, before it sends the response.
func NewNetwork(world *World, maxLatency time.Duration, observe func(Exchange)) *Network {
	return &Network{world: world, maxLatency: maxLatency, observe: observe, listeners: map[string]listener{}}
}

// Listen serves mux at the name of process until that is killed.
func (n *Network) Listen(process *Process, mux *rpc.Mux) {
	n.listeners[process.Name] = listener{process, mux}
}

// NewCaller returns a Caller for the tasks of process.
func (n *Network) NewCaller(process *Process, identity rpc.Peer) rpc.Caller {
	return &caller{n, process, identity}
}

// DrawLatency returns the one-way latency of a packet that matches no rule.
func (n *Network) DrawLatency() time.Duration {
	return n.maxLatency - time.Duration(n.world.Random.Int64N(int64(n.maxLatency*9/10)))
}

// SendMessage runs deliver in a task of destination, unless a rule loses the message. A rule may also repeat it.
func (n *Network) SendMessage(source, destination *Process, deliver func()) {
	packet, startTask := Packet{Source: source.Name, Destination: destination.Name}, func() { destination.Go(deliver) }
	if n.schedulePacket(packet, startTask) {
		n.scheduleDuplicates(packet, startTask)
	}
}

func (n *Network) isAffected(rule *Rule, packet Packet) bool {
	isExempt := n.ExemptHost != "" && (packet.Source == n.ExemptHost || packet.Destination == n.ExemptHost)
	return !isExempt && rule.Matches(packet)
}

// schedulePacket returns false if a rule loses the packet.
func (n *Network) schedulePacket(packet Packet, deliver func()) bool {
	delay := n.DrawLatency()
	for _, rule := range n.Rules {
		if !n.isAffected(rule, packet) {
			continue
		}
		if n.world.DrawBool(rule.LossProbability) {
			rule.HitCount++
			return false
		}
		if rule.MaxDelay > 0 {
			rule.HitCount++
			delay += n.world.DrawDuration(time.Millisecond, rule.MaxDelay)
		}
	}
	n.world.Schedule(delay, deliver)
	return true
}

func (n *Network) findRefusal(request Packet) error {
	for _, rule := range n.Rules {
		if rule.Refusal != nil && n.isAffected(rule, request) {
			rule.HitCount++
			return rule.Refusal
		}
	}
	return nil
}

func (n *Network) scheduleDuplicates(packet Packet, deliver func()) {
	for _, rule := range n.Rules {
		if n.isAffected(rule, packet) && n.world.DrawBool(rule.DuplicationProbability) {
			rule.HitCount++
			n.world.Schedule(n.world.DrawDuration(time.Millisecond, 10*time.Hour), deliver)
		}
	}
}

type caller struct {
	*Network
	process  *Process
	identity rpc.Peer
}

// call is a request in flight. Like a connection, it is bound to one process at the destination.
type call struct {
	*caller
	request       Packet
	body, payload []byte
	envelope      rpc.Envelope
	server        listener
	timeout       time.Duration

	answered sched.Signal
	response rpc.Message
	err      error
}

func (c *caller) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, payload [][]byte,
) (rpc.Message, error) {
	c.process.exitIfKilled()
	server, isKnown := c.listeners[address]
	if !isKnown || server.process.isKilled || ctx.Err() != nil {
		c.process.Wait(ctx, nil, c.DrawLatency())
		return rpc.Message{}, errcode.Unreachable
	}
	sent := &call{
		caller: c, request: Packet{Source: c.process.Name, Destination: address, Method: method}, server: server,
		body: bytes.Clone(body), payload: bytes.Join(payload, nil), timeout: defaultCallTimeout, answered: sched.NewSignal(),
		envelope: rpc.GetEnvelope(ctx),
	}
	sent.request.Origin = cmp.Or(sent.envelope.Origin, &c.identity).Name
	sent.request.Size = len(sent.body) + len(sent.payload)
	if err := c.findRefusal(sent.request); err != nil {
		c.process.Wait(ctx, nil, c.DrawLatency())
		return rpc.Message{}, err
	}
	waitTimeout := defaultCallTimeout
	if deadline, ok := ctx.Value(deadlineKey{}).(time.Duration); ok {
		sent.timeout, waitTimeout = deadline-c.world.now, sched.NoTimeout
	}
	sent.transmitPacket(sent.request, func() { server.process.Go(sent.serveRequest) })
	if !c.process.Wait(ctx, sent.answered, waitTimeout) {
		return rpc.Message{}, errcode.NoResponse.Errorf("%s to %s: %w", method.Name, address,
			cmp.Or(ctx.Err(), context.DeadlineExceeded))
	}
	return sent.response, sent.err
}

func (c *call) transmitPacket(packet Packet, deliver func()) {
	if !c.schedulePacket(packet, deliver) && c.world.DrawBool(0.3) {
		c.resetConnection()
	}
}

func (c *call) serveRequest() {
	defer func() {
		if c.server.process.isKilled {
			c.resetConnection()
		}
	}()
	response, err := c.executeRequest()
	reply := Packet{
		Source: c.request.Destination, Destination: c.request.Source, Method: c.request.Method, IsResponse: true,
		Origin: c.request.Origin, Size: len(response.Body),
	}
	if response.Payload != nil {
		reply.Size += len(response.Payload.Bytes)
	}
	c.transmitPacket(reply, func() { c.deliverAnswer(response, err) })
	if err == nil {
		c.scheduleDuplicates(c.request, func() { c.server.process.Go(func() { _, _ = c.executeRequest() }) })
	}
}

func (c *call) executeRequest() (rpc.Message, error) {
	ctx := rpc.WithResponder(c.envelope.Open(rpc.WithPeer(context.Background(), c.identity)), c)
	ctx, cancel := c.server.process.WithTimeout(ctx, c.timeout)
	defer cancel()
	response, err := c.server.mux.Dispatch(ctx, c.request.Method.ID, c.body, c.payload)
	c.server.process.exitIfKilled()
	c.observe(Exchange{Packet: c.request, Body: c.body, Payload: c.payload, ResponseBody: response.Body, Err: err})
	if err != nil {
		return rpc.Message{}, errcode.Convert(err)
	}
	return response, nil
}

func (c *call) resetConnection() {
	c.world.Schedule(c.DrawLatency(), func() { c.deliverAnswer(rpc.Message{}, errcode.NoResponse) })
}

func (c *call) deliverAnswer(response rpc.Message, err error) {
	c.response, c.err = response, err
	c.process.Notify(c.answered)
}
