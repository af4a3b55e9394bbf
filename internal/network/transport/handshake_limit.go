package transport

import "runtime"

// handshakeSlots bounds the TLS handshakes that a server computes at once. Thousands of them would starve the open
// connections, and so depose a catalog leader. A handshake holds no slot while it waits for its peer, so a slow or dead
// one delays no other.
type handshakeSlots chan struct{}

func newHandshakeSlots() handshakeSlots { return make(handshakeSlots, max(1, runtime.GOMAXPROCS(0)/2)) }

// acceptTLS performs the server's side of the TLS handshake, if the stream has one.
func (s *stream) acceptTLS(slots handshakeSlots) error {
	if s.secure == nil {
		return nil
	}
	slots <- struct{}{}
	s.records.handshakeSlots = slots
	defer func() {
		s.records.handshakeSlots = nil
		<-slots
	}()
	return s.secure.Handshake()
}
