package backup

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/gc"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/placement"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// maxConcurrentPolls stays below a client's limit of connections.
const maxConcurrentPolls = 100

// Survey is what the block servers know about the catalog that was lost.
type Survey struct {
	// SeenRevision is the highest revision that a store has seen. It reveals the eras that began after the backup.
	SeenRevision uint64
	// Revocations is the union of the servers' saved lists.
	Revocations     *protocol.RevocationList
	ServerCount     int
	SilentAddresses []string
}

// SurveyServers polls the block servers at addresses.
func (c Client) SurveyServers(ctx context.Context, addresses []string) Survey {
	revisions, lists := make([]*protocol.Revision, len(addresses)), make([]*protocol.RevocationList, len(addresses))
	group := sched.NewGroup(sched.System, maxConcurrentPolls)
	for index, address := range addresses {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, c.Timeout)
			defer cancel()
			revisions[index], _ = protocol.GetSeenRevision.Call(ctx, c.Caller, address, &protocol.Empty{})
			lists[index], _ = protocol.GetSavedRevocations.Call(ctx, c.Caller, address, &protocol.Empty{})
			return nil
		})
	}
	_ = group.Wait() // A failed poll leaves its answer nil.
	survey := Survey{ServerCount: len(addresses), SilentAddresses: []string{}}
	for index, list := range lists {
		survey.SeenRevision = max(survey.SeenRevision, revisions[index].GetRevision())
		survey.Revocations = access.MergeRevocations(survey.Revocations, list)
		if revisions[index] == nil || list == nil {
			survey.SilentAddresses = append(survey.SilentAddresses, addresses[index])
		}
	}
	return survey
}

// CheckMajority returns an error unless more than half of the servers answered.
func (s Survey) CheckMajority() error {
	if silentCount := len(s.SilentAddresses); silentCount > 0 && 2*silentCount >= s.ServerCount {
		return errcode.Unreachable.Errorf("%d of the backup's %d block servers did not answer, among them %s",
			silentCount, s.ServerCount, s.SilentAddresses[0])
	}
	return nil
}

// BeginEra turns the state that Load installed into the first state of an era after those that survey has seen. It is
// deterministic, so replicas that get the same backup and survey have the same state.
func BeginEra(machine *state.Machine, survey Survey) error {
	revision, _ := machine.GetApplied()
	era := block.GetEra(max(revision, survey.SeenRevision)) + 1
	if era > block.MaxEra {
		return errcode.LimitExceeded.Errorf("this would be restore number %d of the cluster, the limit is %d",
			era, block.MaxEra)
	}
	eraCount := era - block.GetEra(revision)
	machine.Rewrite(revision+eraCount*block.RevisionStride, func(tx *state.Tx) {
		namespace.SkipEras(tx, eraCount)
		placement.SkipEras(tx, eraCount)
		access.RestoreRevocations(tx, revision, survey.Revocations)
		gc.ResetAfterRestore(tx)
		// This makes a scheduled backup of the new era due at once.
		newestTable.Delete(tx, singletonKey)
	})
	return nil
}
