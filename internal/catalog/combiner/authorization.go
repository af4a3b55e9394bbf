package combiner

import (
	"context"
	"slices"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
)

// The log entry of a batch checks no grant, and a fold can take seconds. So the patches are authorized again just
// before the proposal, and a revocation is acknowledged only after the proposals that it has overtaken.

func authorizePatch(reader state.Reader, candidate *patch) error {
	if err := access.CheckCredentials(reader, candidate.sender); err != nil {
		return err
	}
	return namespace.AuthorizeMerge(reader, candidate.sender, candidate.request)
}

// reauthorizeFolded discards the fold if a sender has lost access. The other patches stay undecided.
func (b *batch) reauthorizeFolded() error {
	return b.options.Database.ReadLocal(func(reader state.Reader) error {
		for _, folded := range b.folded {
			if err := authorizePatch(reader, folded); err != nil {
				b.refusePatches(err, folded)
				b.folded = nil
			}
		}
		return nil
	})
}

// proposalSet has a channel for each batch between its last authorization and its result, which closes it.
type proposalSet struct {
	mutex   sync.Mutex
	pending []chan struct{}
}

func (p *proposalSet) addProposal() (finish func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	finished := make(chan struct{})
	p.pending = append(p.pending, finished)
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.pending = slices.DeleteFunc(p.pending, func(other chan struct{}) bool { return other == finished })
		close(finished)
	}
}

// WaitForProposals returns once every batch that was authorized before the call has a result, or ctx ends.
func (s *Service) WaitForProposals(ctx context.Context) {
	s.proposals.mutex.Lock()
	pending := slices.Clone(s.proposals.pending)
	s.proposals.mutex.Unlock()
	for _, finished := range pending {
		s.options.Scheduler.Wait(ctx, finished, sched.NoTimeout)
	}
}
