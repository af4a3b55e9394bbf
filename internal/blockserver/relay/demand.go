package relay

import (
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// maxResponseCount is the length of a block's send queue from which its member redirects readers. Unlike a request
// rate, it needs no knowledge of the link's speed.
const maxResponseCount = 4

// demand exists while a block has responses that have not been sent.
type demand struct {
	responseCount, redirectCount int
	pinnedBytes                  int64
	// relays is the result of rankRelays, from the first redirect on.
	relays []string
}

// AdmitReader returns either a ticket that redirects the reader, or a function to call once its response has been sent.
// avoidedRelay may be empty.
func (s *Service) AdmitReader(key block.Key, avoidedRelay string) (ticket *protocol.RelayTicket, finish func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current := s.demands[key]; current != nil && current.responseCount >= maxResponseCount {
		if current.redirectCount%rankingPeriod == 0 {
			current.relays = rankRelays(key, s.options.ListRelays(), s.options.Address)
		}
		if len(current.relays) > 0 {
			path := buildPath(s.options.Address, current.relays, current.redirectCount)
			if path[len(path)-1] == avoidedRelay {
				path = buildPath(s.options.Address, current.relays, current.redirectCount+groupSize)
			}
			current.redirectCount++
			s.statistics.RedirectCount++
			return &protocol.RelayTicket{Path: path, Signature: s.signPath(key, path)}, nil
		}
	}
	return nil, s.addResponse(key, 0)
}

// pinBlock counts length bytes as in use until finish is called. Requests for one block share them.
func (s *Service) pinBlock(key block.Key, length int64) (finish func(), err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current := s.demands[key]; current != nil {
		length = max(0, length-current.pinnedBytes)
	}
	if s.pinnedBytes+length > s.options.CacheSize {
		return nil, errcode.Overloaded.Errorf("the relay has no memory for block %s: pinned_bytes=%d relay_cache_size=%d",
			key.ID, s.pinnedBytes, s.options.CacheSize)
	}
	return s.addResponse(key, length), nil
}

func (s *Service) countResponses() uint32 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.responseCount
}

// addResponse requires the mutex.
func (s *Service) addResponse(key block.Key, pinnedBytes int64) (finish func()) {
	current := s.demands[key]
	if current == nil {
		current = &demand{}
		s.demands[key] = current
	}
	current.responseCount++
	s.responseCount++
	current.pinnedBytes += pinnedBytes
	s.pinnedBytes += pinnedBytes
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.responseCount--
		if current.responseCount--; current.responseCount == 0 {
			s.pinnedBytes -= current.pinnedBytes
			delete(s.demands, key)
		}
	}
}
