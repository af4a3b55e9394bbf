package consensus

import (
	"errors"
	"fmt"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/raftlog"
)

// StoppedReplica is a replica that Migrate may change.
type StoppedReplica struct {
	Options
	// NeedsMigration is that of core.StoppedReplica.
	NeedsMigration bool
}

// Migrate gives every replica that needs it the state that follows the highest log. migrateSource durably carries out
// the plan on its source. Each replica changes atomically, and a repeated call completes an interrupted one.
func Migrate(replicas []StoppedReplica, migrateSource func(core.Migration) error) error {
	var disks []core.StoppedReplica
	var logs []*raftlog.Log
	for _, replica := range replicas {
		log, contents, err := raftlog.Open(replica.buildLogOptions())
		if err != nil {
			return err
		}
		defer log.Close()
		logs = append(logs, log)
		disks = append(disks, core.StoppedReplica{
			Name: replica.Name, Address: replica.Address,
			Log: contents, Machine: replica.Machine, NeedsMigration: replica.NeedsMigration,
		})
	}
	plan, err := core.PlanMigration(disks)
	for index, localState := range plan.LocalStates {
		if err == nil && localState != nil {
			err = logs[index].WriteLocalState(localState)
		}
	}
	if err == nil && replicas[plan.SourceIndex].NeedsMigration {
		err = migrateSource(plan)
	}
	if err != nil {
		return err
	}
	for index, replica := range replicas {
		if index != plan.SourceIndex && replica.NeedsMigration {
			if err := copyState(replica.Machine, replicas[plan.SourceIndex].Machine); err != nil {
				return fmt.Errorf("catalog replica %s: %w", replica.Name, err)
			}
		}
	}
	return nil
}

func copyState(destination, source StateMachine) error {
	_, _, content := source.OpenSnapshot()
	if err := errors.Join(destination.StageSnapshot(content), content.Close()); err != nil {
		return err
	}
	return destination.InstallSnapshot()
}
