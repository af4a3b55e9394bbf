package backup

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// SurveyLateServers runs on the leader until ctx ends. After a restore or trust-disk, it adopts the revocations and the
// feature level of each block server, because the survey at that time may have lacked it.
func (c Cluster) SurveyLateServers(ctx context.Context, database *state.Database, interval time.Duration) {
	index, _ := c.Machine.GetApplied()
	if block.GetEra(index) == 0 {
		return
	}
	isAdopted := map[string]bool{}
	for isRunning := true; isRunning; isRunning = sched.Sleep(ctx, c.Scheduler, interval) == nil {
		level, servers, err := c.ListBlockServers()
		survey := &Survey{
			scheduler: c.Scheduler, client: c.Client, level: level, isPolled: maps.Clone(isAdopted),
			witnessStates: map[string]*protocol.WitnessState{},
		}
		if err != nil || survey.pollServers(ctx, listAddresses(servers)) == 0 {
			continue
		}
		// The state has every restriction of its own era.
		survey.Revocations.Restrictions = slices.DeleteFunc(survey.Revocations.Restrictions,
			func(saved *protocol.Restriction) bool { return block.GetEra(saved.Revision) >= block.GetEra(index) })
		err = access.AdoptRevocations(ctx, database, survey.Revocations)
		if err == nil && survey.level > level && survey.level.IsSupported() {
			err = database.RaiseLevel(ctx, survey.level)
		}
		if err == nil { // Otherwise the next round repeats it.
			isAdopted = survey.isPolled
			for _, address := range survey.SilentAddresses {
				delete(isAdopted, address)
			}
		}
	}
}

func listAddresses(servers []core.BlockServer) (addresses []string) {
	for _, server := range servers {
		addresses = append(addresses, server.Address)
	}
	return addresses
}
