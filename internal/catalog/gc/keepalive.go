package gc

import (
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/catalog/state"
)

// NewWorkerCheck returns the function that answers a block server's keepalive. It reports whether the worker at address
// has no shard and knows the current directive. The keepalive then counts as a poll that repeats the worker's report.
// Any other worker must poll, so one that cannot still expires.
func (s *Service) NewWorkerCheck(reader state.Reader) func(address string) bool {
	workers, now := s.registry.Load(), s.options.Scheduler.Now()
	directive := s.buildDirective(reader, getControl(reader))
	return func(address string) bool {
		workers.mutex.Lock()
		defer workers.mutex.Unlock()
		worker := workers.workers[address]
		if worker == nil || worker.shard != nil || !proto.Equal(worker.directive, directive) {
			return false
		}
		worker.pollTime = now
		return true
	}
}
