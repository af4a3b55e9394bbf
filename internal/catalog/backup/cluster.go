package backup

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
	"github.com/timbrel-animation/cowstore/internal/catalog/placement"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

// Cluster implements core.Cluster on a replica's state.
type Cluster struct {
	Scheduler sched.Scheduler
	Machine   *state.Machine
	Client    Client
}

// ListBlockServers implements core.Cluster.
func (c Cluster) ListBlockServers() (feature.Level, []core.BlockServer, error) {
	return c.listServers(false)
}

func (c Cluster) listServers(includesRemoved bool) (level feature.Level, servers []core.BlockServer, err error) {
	err = state.NewDatabase(c.Machine, nil).ReadLocal(func(reader state.Reader) error {
		level = state.GetLevel(reader)
		for _, server := range placement.ListServersWithStores(reader) {
			if includesRemoved || !placement.IsServerRemoved(reader, server.Name) {
				servers = append(servers, core.BlockServer{Name: server.Name, Address: server.Address, Rack: server.Rack})
			}
		}
		return nil
	})
	return level, servers, err
}

// PlanEra implements core.Cluster.
func (c Cluster) PlanEra(isForced bool) (core.EraPlan, error) {
	survey, err := c.SurveyServers(context.Background(), isForced)
	if err != nil {
		return core.EraPlan{}, err
	}
	apply := func(commands [][]byte, index uint64, metadata []byte) {
		survey.skipEras(c.Machine, commands, index, metadata)
	}
	return core.EraPlan{SeenRevision: survey.SeenRevision, Apply: apply}, nil
}
