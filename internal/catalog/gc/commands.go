package gc

import (
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/gcpb"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// Every command checks its own preconditions, so a duplicate or a former leader's proposal is harmless. Each returns
// the updated control row.
var (
	beginCycleCommand         = state.NewCommand[gcpb.BeginCycle, gcpb.Control](64, "BeginCycle")
	planCycleCommand          = state.NewCommand[gcpb.PlanCycle, gcpb.Control](65, "PlanCycle")
	recordShardCommand        = state.NewCommand[gcpb.RecordShard, gcpb.Control](66, "RecordShard")
	releaseCyclesCommand      = state.NewCommand[protocol.Empty, gcpb.Control](67, "ReleaseCycles")
	recordFreedCommand        = state.NewCommand[gcpb.RecordFreed, gcpb.Control](68, "RecordFreed")
	configureCommand          = state.NewIdempotentCommand[protocol.ConfigureGCRequest, gcpb.Control](69, "ConfigureGC")
	requestCycleCommand       = state.NewCommand[protocol.RunGCRequest, gcpb.Control](70, "RequestCycle")
	recordVerificationCommand = state.NewCommand[protocol.Empty, gcpb.Control](71, "RecordVerification")
	abandonCycleCommand       = state.NewCommand[protocol.CycleID, gcpb.Control](72, "AbandonCycle")
)

// RegisterCommands adds the collector's commands to the catalog state machine.
func RegisterCommands(machine *state.Machine) {
	registerCommand(machine, beginCycleCommand, beginCycle)
	registerCommand(machine, planCycleCommand, planCycle)
	registerCommand(machine, recordShardCommand, recordShard)
	registerCommand(machine, releaseCyclesCommand, releaseCycles)
	registerCommand(machine, recordFreedCommand, recordFreed)
	registerCommand(machine, configureCommand, applyConfiguration)
	registerCommand(machine, requestCycleCommand, requestCycle)
	registerCommand(machine, recordVerificationCommand, recordVerification)
	registerCommand(machine, abandonCycleCommand, abandonCycle)
}

// registerCommand loads the control row before apply and stores it afterwards.
func registerCommand[Request any](
	machine *state.Machine,
	command state.Command[Request, gcpb.Control],
	apply func(*state.Tx, *gcpb.Control, *Request) error,
) {
	command.Register(machine, func(tx *state.Tx, request *Request) (*gcpb.Control, error) {
		control := getControl(tx)
		if err := apply(tx, control, request); err != nil {
			return nil, err
		}
		controlTable.Put(tx, singletonKey, control)
		return control, nil
	})
}

func applyConfiguration(tx *state.Tx, control *gcpb.Control, request *protocol.ConfigureGCRequest) error {
	if request.MarkRate != nil {
		control.MarkRate = *request.MarkRate
	}
	if request.Paused != nil {
		control.Paused = *request.Paused
	}
	if !control.Paused {
		return finishRestore(tx)
	}
	if !control.Request.GetDryRun() {
		control.Request = nil
	}
	return nil
}

func requestCycle(tx *state.Tx, control *gcpb.Control, request *protocol.RunGCRequest) error {
	if control.Paused && !request.DryRun {
		return errcode.InvalidArgument.Errorf("garbage collection is paused: run `cowstore gc resume` first")
	}
	if control.Request != nil && control.Request.DryRun != request.DryRun {
		return errcode.Conflict.Errorf("cycle=%d is already requested with dry_run=%t: retry once it has begun",
			control.RequestedCycle, control.Request.DryRun)
	}
	control.Request = &protocol.RunGCRequest{DryRun: request.DryRun, Full: request.Full || control.Request.GetFull()}
	control.RequestedCycle = namespace.GetNextCycle(tx)
	return nil
}

// recordFreed adds the growth of each worker's total, so a total that two leaders receive counts once.
func recordFreed(tx *state.Tx, control *gcpb.Control, request *gcpb.RecordFreed) error {
	for _, total := range request.Totals {
		if byteCount := countUnrecordedBytes(tx, total); byteCount > 0 {
			control.FreedBytes += byteCount
			freedTable.Put(tx, state.NewKey().AppendText(total.Address), total)
		}
	}
	return nil
}

func countUnrecordedBytes(reader state.Reader, total *gcpb.FreedTotal) uint64 {
	recorded := freedTable.Get(reader, state.NewKey().AppendText(total.Address))
	if recorded.GetIncarnation() != total.Incarnation {
		return total.FreedBytes
	}
	return total.FreedBytes - min(total.FreedBytes, recorded.GetFreedBytes())
}
